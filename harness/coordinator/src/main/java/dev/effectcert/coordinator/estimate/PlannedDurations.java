package dev.effectcert.coordinator.estimate;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.plan.experiment.WaitKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How long a cell takes for an item, in seconds, by the holds that it plans. journal/estimates.md has the fit. Not thread-safe. */
final class PlannedDurations {
    /** The restarts and the fault-free workflow between two items. */
    private static final double CLEANUP_SECONDS = 2;

    private static final double SECONDS_PER_STEP = 0.02;
    private static final int ROUND_SIZE = 8;
    private static final int TRACED_RUN_COUNT = 3;
    /** The share of the messages that are sent only while a gate is held. */
    private static final double HEARTBEAT_SHARE = 0.4;
    /** The share of the delayed messages upon which no successor comes. */
    private static final double UNANSWERED_DELAY_SHARE = 0.25;
    /** The share of the brief faults that cost the owner its lease, or after which it is observed for as long. */
    private static final double LOST_LEASE_SHARE = 0.75;

    private record ItemPlan(double roundSeconds, boolean isRestaged, int priority) {}

    private final HoldTimes times;
    private final double reaction;
    private final double heartbeat;
    private final double expiry;
    private final double leaseBound;
    private final double holdTimeout;
    private final double takeover;
    private final Map<String, ItemPlan> plansByItemId = new HashMap<>();

    PlannedDurations(Plan plan) {
        times = new HoldTimes(plan);
        reaction = toSeconds(times.getReactionTime());
        heartbeat = toSeconds(times.getHeartbeatTime());
        expiry = toSeconds(times.getExpiryTime());
        leaseBound = toSeconds(times.getLeaseBound());
        holdTimeout = toSeconds(times.getHoldTimeout());
        takeover = times.getTimings().takeoverTimeout() == null
                ? holdTimeout
                : Math.min(expiry, toSeconds(times.getTimings().recoveryDeadline()));
    }

    static double toSeconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }

    /** Returns the time of all cells together, since a cell may pass on the later rounds of a batch. */
    double estimateItem(WorkItem item) {
        return countRounds(item) * estimateRound(item);
    }

    /** The experiments of one round of a batch wait together. */
    double estimateRound(WorkItem item) {
        return planItem(item).roundSeconds();
    }

    static int countRounds(WorkItem item) {
        return Math.max(1, Math.ceilDiv(item.experimentCount(), ROUND_SIZE));
    }

    /** Returns whether the next job of its cell will erase {@code item}, which must then run again. */
    boolean isRestaged(WorkItem item) {
        return planItem(item).isRestaged();
    }

    int getPriority(WorkItem item) {
        return planItem(item).priority();
    }

    /** Returns how long the load and its healing wait for faults to end and for their steps to be taken over. */
    double estimateLoadWaits() {
        return 3 * expiry;
    }

    private ItemPlan planItem(WorkItem item) {
        return plansByItemId.computeIfAbsent(item.id(), _ -> {
            List<Job> jobs = item.listJobs();
            return new ItemPlan(
                    CLEANUP_SECONDS
                            + jobs.stream().mapToDouble(this::estimateJob).max().orElse(0),
                    jobs.stream()
                            .anyMatch(job -> !job.traced()
                                    && !job.runsLast()
                                    && !job.isRestaging()
                                    && SurvivedFaults.containsExperiment(job.experiment())
                                    && !SurvivedFaults.endsCell(job.experiment())),
                    item.priority());
        });
    }

    private double estimateJob(Job job) {
        Experiment experiment = job.experiment();
        if (!job.traced()) {
            return estimateExperiment(experiment);
        }
        WaitKind waitKind = experiment.workflow().waitKind();
        int heldGateCount = waitKind == null && experiment.injections().isEmpty()
                ? experiment.workflow().listTestedSteps().size()
                : waitKind == WaitKind.TICK ? 0 : 1;
        return expiry + TRACED_RUN_COUNT * (estimateExperiment(experiment) + heldGateCount * heartbeat);
    }

    private double estimateExperiment(Experiment experiment) {
        WaitKind waitKind = experiment.workflow().waitKind();
        double wait =
                toSeconds(waitKind == WaitKind.TICK ? times.getWaitTime(waitKind) : times.getLongestWait(waitKind));
        Duration setup = switch (experiment.precondition()) {
            case SETTLED_STEP -> times.getSettlementHold();
            case SECOND_WORKFLOW -> times.getLeaseBound();
            default -> Duration.ZERO;
        };
        return experiment.workflow().stepCount() * SECONDS_PER_STEP
                + toSeconds(setup)
                + (waitKind == WaitKind.TICK
                        ? 3 * wait + (experiment.injections().isEmpty() ? 0 : expiry)
                        : wait)
                + experiment.injections().stream()
                        .mapToDouble(injection -> estimateHold(injection)
                                + reaction
                                + (injection.point().kind().isMessage() ? HEARTBEAT_SHARE * heartbeat : 0))
                        .sum();
    }

    private double estimateHold(Injection injection) {
        Point.Kind point = injection.point().kind();
        return switch (injection.release()) {
            case RECOVERY_DEADLINE, LAST_RETRY ->
                (injection.action() == ActionKind.PAUSE_RECOVERED_MEMBER ? 2 : 1) * holdTimeout;
            case NEXT_POINT -> 0;
            case BELOW_STEP_TIMEOUT -> toSeconds(times.getHoldBelowStepTimeout());
            case PAST_TIMEOUTS -> point == Point.Kind.GATE ? expiry + leaseBound : leaseBound;
            case AT_ONCE ->
                point == Point.Kind.SUBMISSION || point == Point.Kind.ATTEMPT || point == Point.Kind.COMPLETION
                        ? 0
                        : LOST_LEASE_SHARE * (point == Point.Kind.GATE ? leaseBound : expiry);
            case SUCCESSOR_AT_GATE, SUCCESSOR_AT_EFFECT, NEXT_STEP_AT_GATE, COMPLETION ->
                estimateWaitForSuccessor(injection.action());
        };
    }

    private double estimateWaitForSuccessor(ActionKind action) {
        return switch (action) {
            case HOLD_STEP, STOP_HOST -> holdTimeout;
            case DELAY_MESSAGE -> takeover + UNANSWERED_DELAY_SHARE * (holdTimeout - takeover);
            default -> action.hitsMembers() ? holdTimeout : takeover;
        };
    }
}
