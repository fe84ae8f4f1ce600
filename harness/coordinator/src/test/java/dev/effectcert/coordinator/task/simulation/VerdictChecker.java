package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.verdict.Outcome;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares a published run with what really happened. It uses none of the coordinator's rules. */
record VerdictChecker(Simulation simulation, ScheduledRun run) {
    private static final int ATTEMPT_LIMIT = 6;

    void checkVerdict() {
        Map<Integer, SimulatedWitness.TaskHistory> histories = simulation.witness.getHistories(run.runId());
        SimulatedEngine engine = simulation.engines.get(run.runId());
        Outcome outcome = run.outcome();
        histories.forEach(this::checkSeals);

        boolean isCovered = engine.listAllItems().stream()
                .allMatch(item -> histories.values().stream()
                        .anyMatch(history -> history.hasPassed(item) && !history.werePhasesSeparate));
        check(Property.P2, outcome != Outcome.PASS || isCovered, "lacks an item");

        boolean hasViolation = histories.values().stream().anyMatch(SimulatedWitness.TaskHistory::hasViolation);
        check(Property.VIOLATION_KEPT, !hasViolation || outcome == Outcome.FAIL, "has an acknowledged violation");
        check(
                Property.P4,
                outcome == engine.kind().outcome || outcome == Outcome.RUNNER_BLOCKED,
                "is not that of " + engine.kind());

        boolean hasCause = switch (outcome) {
            case FAIL -> hasViolation;
            case BLOCKED -> engine.kind() == SimulatedEngine.Kind.ALWAYS_FAILS;
            case RUNNER_BLOCKED -> Simulation.CANCELLATION.equals(run.abortCause()) || hasExhaustedItem();
            case PASS -> !run.isAborted();
        };
        check(Property.P5, hasCause, "has no cause");
    }

    private void checkSeals(int number, SimulatedWitness.TaskHistory history) {
        TaskRecord task = simulation.registry.getTasks(run.runId()).get(number);
        List<Long> ackCounts =
                history.streams.stream().map(stream -> (long) stream.size()).toList();
        check(
                Property.P1,
                task != null
                        && task.seals().stream()
                                .map(StreamSeal::batchCount)
                                .toList()
                                .equals(ackCounts),
                "omits acknowledged records of task " + number);
    }

    private boolean hasExhaustedItem() {
        return simulation.registry.getTasks(run.runId()).values().stream()
                .flatMap(task -> task.attempts().stream())
                .collect(Collectors.groupingBy(TaskRecord.Attempt::item, Collectors.counting()))
                .values()
                .stream()
                .anyMatch(count -> count >= ATTEMPT_LIMIT);
    }

    private void check(Property property, boolean holds, String problem) {
        simulation.world.checkProperty(property, holds, "the " + run.outcome() + " of " + run.runId(), problem);
    }
}
