package dev.effectcert.registry;

/** A versioned value. The first write of a key has version 1. */
public record Document(String key, long version, String value) {}
