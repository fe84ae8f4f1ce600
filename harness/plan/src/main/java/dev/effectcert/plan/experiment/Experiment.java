package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Capability;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One workflow and the faults that it meets, in order. It runs on any cell of its engine, without a trace.
 *
 * @param repetition tells the further runs of an experiment apart, from 1; null for the first
 * @param losesPower true if each crash also drops the unsynced writes of its process, or else null
 */
public record Experiment(
        WorkflowShape workflow,
        Precondition precondition,
        List<Injection> injections,
        @Nullable Integer repetition,
        @Nullable Boolean losesPower) {
    /** The number of hosts on which an experiment runs. */
    public static final int HOST_COUNT = 3;

    private static final int ID_LENGTH = 12;

    public Experiment {
        injections = List.copyOf(injections);
    }

    public Experiment(WorkflowShape workflow, Precondition precondition, List<Injection> injections) {
        this(workflow, precondition, injections, null);
    }

    public Experiment(
            WorkflowShape workflow,
            Precondition precondition,
            List<Injection> injections,
            @Nullable Integer repetition) {
        this(workflow, precondition, injections, repetition, null);
    }

    /** Returns a digest of the content, so equal experiments have equal ids in every run. */
    public String computeId() {
        String digest = Sha256.digestBytes(Json.encode(this));
        return digest.substring(digest.length() - ID_LENGTH);
    }

    Experiment withRepetition(int number) {
        return new Experiment(workflow, precondition, injections, number == 0 ? null : number, losesPower);
    }

    public Experiment withPowerLoss() {
        return new Experiment(workflow, precondition, injections, repetition, true);
    }

    public Experiment withInjections(List<Injection> otherInjections) {
        return new Experiment(workflow, precondition, otherInjections, repetition, losesPower);
    }

    /** Returns the host that is offered the first step first. It changes with each repetition, since hosts may differ in role. */
    public int computeFirstHost() {
        return repetition == null ? 0 : repetition % HOST_COUNT;
    }

    /** Returns whether this experiment exercises retries, timers, signals, schedules or child workflows, whichever {@code capability} names. */
    public boolean usesCapability(Capability capability) {
        if (capability == Capability.CHILD_WORKFLOWS) {
            return workflow.hasChild();
        }
        WaitKind waitKind = workflow.waitKind();
        return capability == Capability.STEP_RETRIES
                ? injections.stream().anyMatch(injection -> injection.action() == ActionKind.FAIL_BODY)
                : waitKind != null && waitKind.getCapability() == capability;
    }

    public Optional<ActionKind> findClockAction() {
        return injections.stream()
                .map(Injection::action)
                .filter(action -> action.getClockMode() != ClockMode.REAL)
                .findFirst();
    }

    /** Returns whether the hosts must start as the previous build. */
    public boolean hasUpgrade() {
        return injections.stream().map(Injection::action).anyMatch(UpgradeExperiments.ACTIONS::contains);
    }

    public boolean hasPowerLoss() {
        return Boolean.TRUE.equals(losesPower);
    }

    public CellKind selectCellKind() {
        if (hasUpgrade()) {
            return CellKind.UPGRADE;
        }
        return switch (findClockAction().map(ActionKind::getClockMode).orElse(ClockMode.REAL)) {
            case REAL -> {
                if (hasPowerLoss()) {
                    yield CellKind.POWER_LOSS;
                }
                yield injections.stream()
                                .anyMatch(injection -> injection.action().hitsMembers())
                        ? CellKind.MEMBER_FAULTS
                        : CellKind.ORDINARY;
            }
            case HOST_WALL -> CellKind.HOST_WALL_CLOCK;
            case WALL -> CellKind.WALL_CLOCK;
            case WALL_AND_MONOTONIC -> CellKind.WALL_AND_MONOTONIC_CLOCK;
        };
    }

    public boolean hasClockJump() {
        return findClockAction().filter(ActionKind::isClockJump).isPresent();
    }

    /** Returns a noun phrase for the workflow and the precondition. */
    public String describeSetup() {
        return workflow.describeShape()
                + precondition.getSuffix()
                + (hasPowerLoss() ? ", where each crash is a loss of power" : "")
                + (hasUpgrade() ? ", on hosts of the previous build" : "")
                + (computeFirstHost() == 0 ? "" : ", beginning with host " + computeFirstHost());
    }

    /** Returns one sentence. */
    public String describeExperiment() {
        String faults = injections.stream().map(Injection::describeInjection).collect(Collectors.joining("; then "));
        return "In " + describeSetup() + ": " + (faults.isEmpty() ? "no fault" : faults) + ".";
    }
}
