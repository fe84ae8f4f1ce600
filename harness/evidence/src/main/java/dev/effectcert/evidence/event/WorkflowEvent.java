package dev.effectcert.evidence.event;

import java.util.List;

/** What the agent asked of the engine about a workflow, and what the engine answered. */
public sealed interface WorkflowEvent extends Event {

    /** Recorded before the first start request, and before each deliberate repetition of it. */
    record WorkflowSubmitted(int workflow, int host) implements WorkflowEvent {}

    /**
     * Recorded after the first status response that shows the workflow complete.
     *
     * @param abandonedSteps run-wide step indexes
     */
    record WorkflowCompleted(int workflow, List<Integer> abandonedSteps) implements WorkflowEvent {}

    /**
     * A link of the host carried its first message that contains the workflow's id, or the first after a silence of the
     * stall threshold, or one whose {@code requestAgeNs} reaches that threshold. If an engine's claims show that id,
     * none by this host began earlier than {@code requestAgeNs} before the first record. Of several records the earliest
     * bound applies. The engine's traffic can contain any text, so {@code workflow} need not exist.
     *
     * @param requestAgeNs 0 for a request; for a reply, the age of its request; for a push or an unframed reply, the
     *     time since the host's previous message on that connection
     */
    record WorkflowNamed(int workflow, Sender sender, long requestAgeNs) implements WorkflowEvent {
        /** For one sender and workflow, a further message is not recorded merely for its {@code requestAgeNs}. */
        public static final int MAX_SLOW_REPLIES = 8;
    }

    /** The agent stopped waiting for the workflow. A later {@link WorkflowCompleted} supersedes this. */
    record WorkflowTimedOut(int workflow, String lastResponse) implements WorkflowEvent {}

    /** The workflow's waiting step is due {@code delayNs} after its dependency. Recorded before the submission. */
    record TimerDeclared(int workflow, long delayNs) implements WorkflowEvent {}

    /**
     * The step at index N of this workflow is due N periods after {@code firstTickNs}. Recorded before the submission.
     *
     * @param firstTickNs on the clock of this record
     */
    record ScheduleDeclared(int workflow, long firstTickNs, long periodNs) implements WorkflowEvent {}

    /** Recorded before each request that sends the workflow its signal. */
    record SignalSent(int workflow, int host) implements WorkflowEvent {}

    /** A host has accepted the deletion of the schedule whose ticks are this workflow's steps. */
    record ScheduleDeleted(int workflow) implements WorkflowEvent {}

    int workflow();
}
