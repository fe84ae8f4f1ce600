package dev.effectcert.agent.api.task;

/** Names one deployment with its own streams, quiet window and seal. A run never uses a {@code number} twice. */
public record TaskId(String runId, int number) {}
