package dev.effectcert.registry;

/**
 * A stored value.
 *
 * @param writeId identifies the write that produced this version, so that its retry succeeds
 */
record Entry(String key, long version, String writeId, String value) {}
