package dev.effectcert.evidence.event;

/** An agent's own progress, clock and health. */
public sealed interface RunEvent extends Event {

    record PhaseStarted(Phase phase) implements RunEvent {}

    /** The agent left out the rest of {@code phase}, because the engine had stopped making progress or, before version 0.5.0, bypassed the proxy. */
    record PhaseAbandoned(Phase phase, String cause) implements RunEvent {}

    /** The agent has given up on a host or service, whose last round of starts took the {@code durationNs} before this record. */
    record StartFailed(long durationNs) implements RunEvent {}

    /** The agent starts no further work, because the run was cancelled or its evidence shows a violation. It cannot pass. */
    record RemainingWorkSkipped() implements RunEvent {}

    /** In bundle formats 1 and 2, recorded for each scenario that ran, spares included. */
    record ScenarioEnded(int scenario, ScenarioResult result) implements RunEvent {}

    /**
     * The agent's clock read {@code agentNs} while the clock of the coordinator of {@code epoch} was between {@code
     * sentNs} and {@code receivedNs}.
     */
    record ClockMarker(long epoch, long sentNs, long agentNs, long receivedNs) implements RunEvent {}

    /** The gateway, the link proxy or its tunnels stalled during the {@code durationNs} before this record. */
    record AgentStalled(long durationNs) implements RunEvent, LabStall {}

    /** A synchronous write to the disk of the engine's data has waited for the {@code durationNs} before this record. */
    record DiskStalled(long durationNs) implements RunEvent, LabStall {}

    /**
     * In the {@code durationNs} before this record, the test writes to the disk of the engine's data took {@code delayNs} in all. None
     * stalled, but a store's queue adds such delays up. This only says whose noise a wait was.
     */
    record DiskDelayed(long durationNs, long delayNs) implements RunEvent {}

    /** In the {@code durationNs} before this record, a thread that computes would have waited {@code delayNs} for a processor. */
    record SchedulingDelayed(long durationNs, long delayNs) implements RunEvent {}

    /** Only in bundles of version 0.4.0: a probe of the deployment has been unanswered for the {@code durationNs} before this record. */
    record ProbeUnanswered(String probe, long durationNs) implements RunEvent {}

    /** This agent records every {@link HostEvent.ServiceDelayed} of its hosts, so their absence is evidence. */
    record ServiceLatencyMonitored() implements RunEvent {}

    /**
     * On this agent a request does not wait while an experiment holds it or a message ahead of it. Before version 0.4.0,
     * that time was part of a {@link HostEvent.ServiceDelayed}.
     */
    record HeldRequestsExcluded() implements RunEvent {}

    /** A lane's oldest record has waited {@code durationNs} for a majority of witness nodes, and is still waiting. */
    record WitnessStalled(long durationNs) implements RunEvent, LabStall {}

    /** Ack latency of the engine's attempts since the previous sample. It is plotted and never judged. */
    record LatencySample(long attemptCount, long medianNs, long p99Ns, long maxNs) implements RunEvent {}

    /** Only in bundles of earlier releases: the coordinator had given up {@code agent}, which held only cells. */
    record AgentDropped(int agent) implements RunEvent {}

    /**
     * Every stall, wait, late ack and exit that began before {@code completeNs} has an earlier record than this one. One that is
     * still open holds that time back. An agent records this about once a second, also while idle.
     */
    record Watermark(long completeNs) implements RunEvent {}

    /** The run was aborted, and the agent seals this task without a full quiet window. */
    record TaskAborted() implements RunEvent {}

    /** The harness itself failed, which makes the run {@code runner_blocked}. */
    record HarnessFailed(String cause) implements RunEvent {}

    /**
     * The engine exceeded a resource limit of the lab. Recorded before the agent kills the engine's processes.
     *
     * @param limit its key in the lab config's {@code isolation} section
     */
    record LimitExceeded(String limit, String usage) implements RunEvent {}

    /**
     * A ready host or service had a process that executes the file at {@code path}, which is relative if the file is in
     * the build. An agent records each file once.
     */
    record ProgramStarted(String path, String digest) implements RunEvent {}

    /** Quiet had not come by the drain deadline. Recorded before the hosts are stopped. */
    record DrainDeadlinePassed() implements RunEvent {}

    /**
     * The quiet window is complete, and the agent stores nothing more until agent 0 has decided on the seal. Any later record
     * but {@link Sealed} shows that the seal was aborted.
     */
    record SealConfirmed() implements RunEvent {}

    /** The agent's last record, which has its highest sequence. Later requests get 410. */
    record Sealed() implements RunEvent {}
}
