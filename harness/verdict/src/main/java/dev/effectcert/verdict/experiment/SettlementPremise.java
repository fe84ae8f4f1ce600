package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.model.StepSettlement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the steps which an experiment claims to have settled were so at its first point. Otherwise its fault would excuse their
 * repeats. The other guarantees forbid every repeat, and so need no settled step.
 */
final class SettlementPremise {
    private final Map<Integer, StepRecords> recordsByStep = new HashMap<>();
    /** Null if no attempt needs it. */
    private final @Nullable RunHistory history;

    SettlementPremise(CellEvidence cell, List<ExperimentAttempt> attempts) {
        boolean excusesRepeats = cell.getPlan().getManifest().guarantee() == Guarantee.EFFECTIVELY_ONCE;
        int[] steps = attempts.stream()
                .filter(attempt -> excusesRepeats && attempt.status() == ExperimentAttempt.Status.LANDED)
                .flatMapToInt(attempt -> streamClaimedSteps(new AttemptRecords(attempt)))
                .sorted()
                .toArray();
        history = steps.length == 0 ? null : RunHistory.scanEvidence(cell, cell.getPlan());
        if (history != null) {
            new StepReader(cell, history, IntStream.of(steps), Integer.MAX_VALUE)
                    .readSteps(steps.length, Function.identity(), step -> recordsByStep.put(step.getStep(), step));
        }
    }

    /** Returns a clause. {@code attempt} has landed, and is one of those of the constructor. */
    Optional<String> findProblem(ExperimentAttempt attempt) {
        AttemptRecords records = new AttemptRecords(attempt);
        return Optional.ofNullable(history)
                .flatMap(runHistory -> streamClaimedSteps(records)
                        .filter(step -> !StepSettlement.isSettledAt(
                                runHistory, Objects.requireNonNull(recordsByStep.get(step)), getFirstPoint(records)))
                        .mapToObj(step -> "step %d was not settled at the first point"
                                .formatted(step - records.getTestedWorkflow().firstStep()))
                        .findFirst());
    }

    /** A step whose effect is still in an outbox at the point has nothing to settle. */
    private static IntStream streamClaimedSteps(AttemptRecords records) {
        Experiment experiment = records.attempt().experiment();
        if (experiment.injections().isEmpty()) {
            return IntStream.empty();
        }
        Point point = experiment.injections().getFirst().point();
        boolean isInWait = point.equals(Point.WAIT) || point.equals(Point.WAIT_END);
        if (!isInWait && experiment.precondition() != Precondition.SETTLED_STEP) {
            return IntStream.empty();
        }
        long pointNs = getFirstPoint(records).timeNs();
        IntStream sentSteps = records.streamEvents(Attempt.class)
                .filter(attempt -> attempt.timeNs() <= pointNs)
                .mapToInt(attempt -> attempt.event().step())
                .filter(records::isTestedStep)
                .distinct();
        if (isInWait) {
            // A resend postpones the settlement, and the harness cannot prolong a timer for it.
            return sentSteps
                    .limit(1)
                    .filter(step -> records.streamEvents(Attempt.class)
                                    .filter(attempt -> attempt.event().step() == step && attempt.timeNs() <= pointNs)
                                    .count()
                            == 1);
        }
        PlannedWorkflow workflow = records.getTestedWorkflow();
        List<Integer> dependencies = workflow.getDependencies(workflow.firstStep() + point.computeLatestGate());
        return sentSteps.filter(step -> dependencies.contains(step - workflow.firstStep()));
    }

    private static EvidenceRecord getFirstPoint(AttemptRecords records) {
        return records.findProgress(PointReached.class, 0).orElseThrow();
    }
}
