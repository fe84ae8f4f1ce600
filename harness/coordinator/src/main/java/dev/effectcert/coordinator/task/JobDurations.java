package dev.effectcert.coordinator.task;

import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.WaitKind;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates a job from the {@link HoldTimes} of its run, which the scheduler stores because it has no plan. Every value is in seconds.
 * journal/estimates.md has the fit.
 *
 * @param takeover the time until a successor appears, or until the wait for one ends
 * @param waits the period of a schedule, and the longest wait of each other kind
 * @param quiet the time for which each cell idles after its last job
 */
public record JobDurations(
        double reaction,
        double heartbeat,
        double expiry,
        double leaseBound,
        double holdTimeout,
        double holdBelowStepTimeout,
        double settlementHold,
        double takeover,
        Map<WaitKind, Double> waits,
        double quiet) {
    /** With these, only the number of its steps distinguishes a job. */
    static final JobDurations WITHOUT_HOLDS = new JobDurations(0, 0, 0, 0, 0, 0, 0, 0, Map.of(), 0);

    private static final double SECONDS_PER_STEP = 0.02;
    private static final int TRACED_RUN_COUNT = 3;
    /** The share of the messages that are sent only while a gate is held. */
    private static final double HEARTBEAT_SHARE = 0.4;
    /** The share of the delayed messages upon which no successor comes. */
    private static final double UNANSWERED_DELAY_SHARE = 0.25;
    /** The share of the brief faults that cost the owner its lease, or after which it is observed for as long. */
    private static final double LOST_LEASE_SHARE = 0.75;

    public static JobDurations fromPlan(Plan plan) {
        HoldTimes times = new HoldTimes(plan);
        Map<WaitKind, Double> waits = new EnumMap<>(WaitKind.class);
        for (WaitKind kind : WaitKind.values()) {
            waits.put(kind, toSeconds(kind == WaitKind.TICK ? times.getWaitTime(kind) : times.getLongestWait(kind)));
        }
        double expiry = toSeconds(times.getExpiryTime());
        double holdTimeout = toSeconds(times.getHoldTimeout());
        return new JobDurations(
                toSeconds(times.getReactionTime()),
                toSeconds(times.getHeartbeatTime()),
                expiry,
                toSeconds(times.getLeaseBound()),
                holdTimeout,
                toSeconds(times.getHoldBelowStepTimeout()),
                toSeconds(times.getSettlementHold()),
                times.getTimings().takeoverTimeout() == null
                        ? holdTimeout
                        : Math.min(expiry, toSeconds(times.getTimings().recoveryDeadline())),
                waits,
                toSeconds(plan.getTotalQuiet()));
    }

    public static double toSeconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }

    public double estimateJob(Job job) {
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
        double setup = switch (experiment.precondition()) {
            case SETTLED_STEP -> settlementHold;
            case SECOND_WORKFLOW -> leaseBound;
            default -> 0;
        };
        return experiment.workflow().stepCount() * SECONDS_PER_STEP
                + setup
                + estimateWait(experiment)
                + experiment.injections().stream()
                        .mapToDouble(injection -> estimateHold(injection)
                                + reaction
                                + (injection.point().kind().isMessage() ? HEARTBEAT_SHARE * heartbeat : 0))
                        .sum();
    }

    private double estimateWait(Experiment experiment) {
        WaitKind kind = experiment.workflow().waitKind();
        double wait = kind == null ? 0 : waits.getOrDefault(kind, 0.0);
        List<Injection> injections = experiment.injections();
        boolean hasPointInWait = injections.stream()
                .map(Injection::point)
                .anyMatch(point -> point.equals(Point.WAIT) || point.equals(Point.WAIT_END));
        return switch (kind) {
            case null -> 0;
            case SIGNAL -> hasPointInWait ? wait : 2 * reaction;
            // A timer also postpones the timeout of a wait for a successor, which a stopping host keeps away.
            case SHORT_TIMER, LONG_TIMER -> hasAction(injections, ActionKind.STOP_HOST) ? 2 * wait : wait;
            case TICK -> 3 * wait + (hasPointInWait ? settlementHold : 0) + estimateFinalTicks(injections);
        };
    }

    private double estimateFinalTicks(List<Injection> injections) {
        if (hasAction(injections, ActionKind.CRASH_HOST) || hasAction(injections, ActionKind.CRASH_ALL_HOSTS)) {
            return holdTimeout;
        }
        return injections.isEmpty() ? 0 : expiry;
    }

    private static boolean hasAction(List<Injection> injections, ActionKind action) {
        return injections.stream().anyMatch(injection -> injection.action() == action);
    }

    private double estimateHold(Injection injection) {
        Point.Kind point = injection.point().kind();
        return switch (injection.release()) {
            case RECOVERY_DEADLINE, LAST_RETRY ->
                (injection.action() == ActionKind.PAUSE_RECOVERED_MEMBER ? 2 : 1) * holdTimeout;
            case NEXT_POINT -> 0;
            case BELOW_STEP_TIMEOUT -> holdBelowStepTimeout;
            case PAST_TIMEOUTS -> estimateHoldPastTimeouts(injection);
            case AT_ONCE ->
                switch (injection.action()) {
                    case EXHAUST_RETRIES, CRASH_SYNCING_SERVICES -> holdTimeout;
                    default ->
                        point == Point.Kind.SUBMISSION || point == Point.Kind.ATTEMPT || point == Point.Kind.COMPLETION
                                ? 0
                                : LOST_LEASE_SHARE * (point == Point.Kind.GATE ? leaseBound : expiry);
                };
            case SUCCESSOR_AT_GATE, SUCCESSOR_AT_EFFECT, NEXT_STEP_AT_GATE, COMPLETION ->
                estimateWaitForSuccessor(injection.action());
        };
    }

    private double estimateHoldPastTimeouts(Injection injection) {
        return switch (injection.action()) {
            case WITHHOLD_ACK, STOP_HOST_BEFORE_ACK, HOLD_RECEIVER_REQUESTS -> expiry;
            case HOLD_STEP_ON_EVERY_HOST, OCCUPY_WORKERS, SATURATE_HOST -> holdTimeout;
            case HOLD_STEP -> Math.max(leaseBound, settlementHold);
            default -> injection.point().kind() == Point.Kind.GATE ? expiry + leaseBound : leaseBound;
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
