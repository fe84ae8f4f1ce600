package dev.effectcert.plan.experiment;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the experiments of one batch have in common. Their points and workflows may differ.
 *
 * @param stages one for each injection; empty if no action is shared
 * @param hasBackground whether other workflows wait at their gates throughout
 */
public record BatchKey(List<Stage> stages, boolean hasBackground) {
    /** A longer workflow takes much longer than its siblings to reach its point. */
    private static final int MAX_STEP_COUNT = 4;

    private static final Set<ActionKind> CRASHES =
            Set.of(ActionKind.CRASH_HOST, ActionKind.CRASH_ALL_HOSTS, ActionKind.CRASH_SERVICES);

    /** How the action of one experiment relates to the others of its batch. */
    public enum Sharing {
        /** It touches only its own workflow. */
        PRIVATE,
        /** It hits the host at the point, or that host's connections, so all workflows must be at their points on one host. */
        HOST,
        /** It hits all hosts or the services. */
        CELL,
        /** It needs a cell without other work, or would not reach each workflow as it does one alone. */
        EXCLUSIVE
    }

    /**
     * One injection.
     *
     * @param action null for all private actions
     * @param release for a private action, only whether it is brief
     * @param messageKind for a delay: on one connection, a delayed request would also stop the renewals that a delayed reply permits
     */
    public record Stage(@Nullable ActionKind action, Release release, Point.@Nullable Kind messageKind) {}

    /** Returns empty if {@code experiment} must run alone. */
    public static Optional<BatchKey> findKey(Experiment experiment) {
        if (!canShareCell(experiment)) {
            return Optional.empty();
        }
        List<Injection> injections = experiment.injections();
        boolean hasSharedAction = injections.stream().anyMatch(BatchKey::isShared);
        List<Stage> stages = IntStream.range(0, hasSharedAction ? injections.size() : 0)
                .mapToObj(index -> createStage(injections.get(index), index == injections.size() - 1))
                .toList();
        return Optional.of(new BatchKey(stages, experiment.precondition() == Precondition.SECOND_WORKFLOW));
    }

    public static boolean isShared(Injection injection) {
        return classifyAction(injection.action()) != Sharing.PRIVATE;
    }

    public static Sharing classifyAction(ActionKind action) {
        return switch (action) {
            case ANSWER_UNAVAILABLE,
                    ANSWER_TOO_MANY_REQUESTS,
                    EXHAUST_RETRIES,
                    SUBMIT_AGAIN,
                    SUBMIT_TO_OTHER_HOST,
                    SEND_SIGNAL,
                    FAIL_BODY,
                    HOLD_STEP -> Sharing.PRIVATE;
            case CRASH_HOST,
                    STOP_HOST,
                    PAUSE_HOST,
                    PARTITION_HOST,
                    RESET_CONNECTIONS,
                    RESTART_OTHER_HOST,
                    DELAY_MESSAGE,
                    DROP_MESSAGE -> Sharing.HOST;
            case CRASH_SERVICES, CRASH_ALL_HOSTS, STOP_ALL_HOSTS -> Sharing.CELL;
            // A host may pipeline its effects, so these would close or block the connection of every sibling.
            case CLOSE_RECEIVER_CONNECTION, DROP_ACK, WITHHOLD_ACK, WITHHOLD_ALL_ACKS -> Sharing.EXCLUSIVE;
            // The error would also undo the writes of siblings that the transaction was still to make, but name none of
            // them.
            case REJECT_REQUEST -> Sharing.EXCLUSIVE;
            default -> Sharing.EXCLUSIVE;
        };
    }

    /** A sibling's sync would save an unsynced write from a loss of power, and only its id tells a workflow's message from a sibling's. */
    private static boolean canShareCell(Experiment experiment) {
        boolean hasSharedPrecondition = switch (experiment.precondition()) {
            case NONE, SETTLED_STEP, SECOND_WORKFLOW -> true;
            case CONTENDED, BRANCHES_AT_GATES, BURST, LATE_SUBMISSION -> false;
        };
        return hasSharedPrecondition
                && experiment.selectCellKind() == CellKind.ORDINARY
                && experiment.repetition() == null
                && experiment.workflow().stepCount() <= MAX_STEP_COUNT
                && experiment.workflow().waitKind() != WaitKind.TICK
                && !experiment.injections().isEmpty()
                && !isPromptCrash(experiment)
                && !hasSharedActionAfterDelay(experiment.injections())
                && experiment.injections().stream()
                        .allMatch(injection ->
                                classifyAction(injection.action()) != Sharing.EXCLUSIVE && canSharePoint(injection));
    }

    /**
     * The wait for siblings lets an engine store a write that it has briefly deferred, so one crash at each point comes without it. In the
     * plain workflow, that is the crash that is repeated as a loss of power.
     */
    private static boolean isPromptCrash(Experiment experiment) {
        Injection first = experiment.injections().getFirst();
        return experiment.injections().size() == 1
                && first.action() == ActionKind.CRASH_HOST
                && first.release() == Release.AT_ONCE
                && experiment.precondition() == Precondition.NONE
                && !experiment.workflow().equals(WorkflowShape.TWO_STEPS);
    }

    /** The recoveries from different delays take such different times that the workflows rarely meet again. */
    private static boolean hasSharedActionAfterDelay(List<Injection> injections) {
        return injections.stream()
                .dropWhile(injection -> injection.action() != ActionKind.DELAY_MESSAGE)
                .skip(1)
                .anyMatch(BatchKey::isShared);
    }

    private static boolean canSharePoint(Injection injection) {
        Point point = injection.point();
        return switch (point.kind()) {
            case REQUEST, REPLY, PUSH -> point.filter() == Point.Filter.NAMES_WORKFLOW;
            case GATE, EFFECT, WAIT, PREVIOUS_FAULT -> true;
            // A wait for siblings would let the engine store a completion that it has only reported.
            case COMPLETION -> !CRASHES.contains(injection.action());
            // An attempt cannot be held.
            case ATTEMPT, SUBMISSION -> !isShared(injection);
            case CLAIM, ACK, WAIT_END -> false;
        };
    }

    /**
     * A workflow waits at the gate that releases its fault, so the last faults of a batch can await different events. After an earlier
     * fault, that wait would keep the workflow from its next point.
     */
    private static Stage createStage(Injection injection, boolean isLast) {
        ActionKind action = injection.action();
        Release release = injection.release();
        if (!isShared(injection)) {
            boolean isBrief = release == Release.AT_ONCE
                    && action != ActionKind.EXHAUST_RETRIES
                    && action != ActionKind.HOLD_STEP;
            return new Stage(null, isBrief || isLast ? Release.AT_ONCE : Release.PAST_TIMEOUTS, null);
        }
        return new Stage(
                action,
                isLast && release.awaitsGateOrCompletion() ? Release.COMPLETION : release,
                action == ActionKind.DELAY_MESSAGE ? injection.point().kind() : null);
    }
}
