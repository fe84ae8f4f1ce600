package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Point;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the required experiments at a message that the traces had only by chance. An undisturbed attempt that completes its workflow
 * without reaching its first point had no fault, so it is a further trace, and one that lacks the message.
 */
final class IntermittentMessages {
    /** A point that no attempt has reached may be one that the harness fails to recognize. */
    private final Set<Point> reachedPoints;

    IntermittentMessages(Collection<List<ExperimentResult.CellAttempt>> attempts) {
        reachedPoints = attempts.stream()
                .flatMap(List::stream)
                .map(ExperimentResult.CellAttempt::attempt)
                .filter(IntermittentMessages::hasReachedPoint)
                .map(IntermittentMessages::getFirstPoint)
                .filter(point -> point.kind().isMessage())
                .collect(Collectors.toSet());
    }

    /** Returns whether {@code attempts}, all those of one experiment, make it optional. */
    boolean waivesExperiment(List<ExperimentResult.CellAttempt> attempts) {
        List<ExperimentAttempt> undisturbed = attempts.stream()
                .map(ExperimentResult.CellAttempt::attempt)
                .filter(attempt -> !attempt.status().isDisturbed())
                .toList();
        return undisturbed.size() >= ExperimentAttempt.MAX_COUNT
                && reachedPoints.contains(getFirstPoint(undisturbed.getFirst()))
                && undisturbed.stream()
                        .allMatch(attempt -> attempt.status() == Status.POINT_NOT_REACHED
                                && !hasReachedPoint(attempt)
                                && hasCompletedWorkflow(attempt));
    }

    private static Point getFirstPoint(ExperimentAttempt attempt) {
        return attempt.experiment().injections().getFirst().point();
    }

    private static boolean hasReachedPoint(ExperimentAttempt attempt) {
        return attempt.records().stream().anyMatch(record -> record.event() instanceof PointReached);
    }

    /** The first workflow of an attempt is the one under test. */
    private static boolean hasCompletedWorkflow(ExperimentAttempt attempt) {
        return attempt.records().stream()
                .map(EvidenceRecord::event)
                .filter(WorkflowDeclared.class::isInstance)
                .map(event -> ((WorkflowDeclared) event).workflow().index())
                .limit(1)
                .anyMatch(workflow -> attempt.records().stream()
                        .anyMatch(record -> record.event() instanceof WorkflowCompleted completion
                                && completion.workflow() == workflow));
    }
}
