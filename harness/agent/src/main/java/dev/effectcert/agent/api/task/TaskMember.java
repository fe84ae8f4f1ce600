package dev.effectcert.agent.api.task;

/** One agent of a task. {@code incarnation} names its process, since a restarted agent must not write the streams again. */
public record TaskMember(String agent, long incarnation) {}
