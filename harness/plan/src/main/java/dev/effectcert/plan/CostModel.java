package dev.effectcert.plan;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;

/**
 * The seconds that each part of a run adds to its duration on 4 cores, from the manifest's timings alone. The judge applies it too, so
 * a change here changes the rules. That is why it is apart from the estimates, which follow the scheduler. The constants are from
 * journal/pull-request-profile.md.
 */
final class CostModel {
    /** 4 cores run up to this many cells, whose waits overlap. */
    private static final int CELL_COUNT = 32;

    /** The processor time of an experiment, which is mostly a process start, spread over the cores. */
    private static final double EXPERIMENT_SECONDS = 0.35;
    /** The same for each process of a new cell. */
    private static final double PROCESS_START_SECONDS = 0.25;
    /** What a further experiment of a batch costs, relative to one that runs alone. */
    private static final double SIBLING_SHARE = 0.4;

    private static final double LAB_SECONDS = 20;
    private static final double HOST_SECONDS = 1;
    private static final double LOAD_STEPS_PER_SECOND = 200;
    private static final double SEQUENTIAL_STEPS_PER_SECOND = 50;
    private static final double LAST_RETRY_SECONDS = 60;
    private static final int TRACED_RUN_COUNT = 3;

    private final Profile profile;
    private final Manifest manifest;
    private final double leaseSeconds;
    private final double deadlineSeconds;
    private final double leaseBoundSeconds;
    private final double settlementSeconds;

    CostModel(Profile profile, Manifest manifest) {
        this.profile = profile;
        this.manifest = manifest;
        leaseSeconds = toSeconds(Plan.computeOverrunTime(manifest.timings())) + 1;
        deadlineSeconds = toSeconds(manifest.timings().recoveryDeadline());
        boolean hasTakeover = manifest.timings().takeoverTimeout() != null;
        leaseBoundSeconds = hasTakeover ? Math.max(leaseSeconds, deadlineSeconds) : leaseSeconds;
        settlementSeconds =
                hasTakeover || manifest.guarantee() != Guarantee.EFFECTIVELY_ONCE ? leaseSeconds : deadlineSeconds;
    }

    static double toSeconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }

    /** Returns the cost of the start, the load, the wait for the last cell, and the quiet window. */
    double computeFixedCost() {
        Timings timings = manifest.timings();
        Duration quiet =
                Thresholds.derive(profile.windows(), timings).quietWindow().plus(timings.redeliveryHorizon());
        return LAB_SECONDS
                + profile.hosts() * HOST_SECONDS
                + profile.steps() / LOAD_STEPS_PER_SECOND
                + deadlineSeconds
                + 2 * leaseSeconds
                + toSeconds(quiet);
    }

    double computeTraceCost(Experiment base) {
        return TRACED_RUN_COUNT * computeCost(base, /* hasSibling= */ false);
    }

    /** {@code hasSibling} says that another experiment already pays for the fault of its batch. */
    double computeCost(Experiment experiment, boolean hasSibling) {
        // A failover ends its cell.
        boolean needsNewCell = experiment.selectCellKind() == CellKind.MEMBER_FAULTS;
        int startCount = needsNewCell
                ? Experiment.HOST_COUNT + NodeId.listMembers(manifest).size()
                : 0;
        double cost =
                EXPERIMENT_SECONDS + startCount * PROCESS_START_SECONDS + computeDuration(experiment) / CELL_COUNT;
        return hasSibling ? SIBLING_SHARE * cost : cost;
    }

    /** Returns for how many seconds {@code experiment} occupies its cell. */
    double computeDuration(Experiment experiment) {
        WaitKind waitKind = experiment.workflow().waitKind();
        double setupSeconds = switch (experiment.precondition()) {
            case NONE -> 0;
            case SETTLED_STEP -> settlementSeconds;
            case SECOND_WORKFLOW -> leaseBoundSeconds;
            default -> leaseSeconds;
        };
        double waitSeconds = switch (waitKind) {
            case null -> 0;
            case TICK -> 4 * leaseSeconds;
            case LONG_TIMER -> Math.max(leaseBoundSeconds, settlementSeconds);
            case SHORT_TIMER, SIGNAL -> leaseSeconds;
        };
        return setupSeconds
                + waitSeconds
                + experiment.workflow().stepCount() / SEQUENTIAL_STEPS_PER_SECOND
                + experiment.injections().stream().map(this::computeHold).reduce(0.0, Double::sum);
    }

    private double computeHold(Injection injection) {
        if (injection.action().hitsMembers()) {
            return injection.action() == ActionKind.PAUSE_RECOVERED_MEMBER ? 2 * deadlineSeconds : deadlineSeconds;
        }
        return switch (injection.release()) {
            case RECOVERY_DEADLINE -> deadlineSeconds;
            case LAST_RETRY -> LAST_RETRY_SECONDS;
            case PAST_TIMEOUTS ->
                injection.action() == ActionKind.HOLD_STEP_ON_EVERY_HOST ? deadlineSeconds : leaseBoundSeconds;
            default ->
                switch (injection.action()) {
                    case EXHAUST_RETRIES, WITHHOLD_ALL_ACKS, HOLD_STEP_ON_EVERY_HOST -> deadlineSeconds;
                    // These keep the step from the event that would release them.
                    case HOLD_STEP, STOP_HOST -> injection.release().awaitsEvent() ? deadlineSeconds : leaseSeconds;
                    default -> leaseSeconds;
                };
        };
    }
}
