package dev.effectcert.lab.api;

/** The size of one copy of a team's archives. {@code limitBytes} applies to the sum of the other two. */
public record StorageUsage(String team, long buildBytes, long resultBytes, long limitBytes) {}
