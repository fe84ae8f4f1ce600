package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.InjectionEvent;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Looks up the records of one attempt. */
record AttemptRecords(ExperimentAttempt attempt) {
    <E extends Event> Stream<Recorded<E>> streamEvents(Class<E> type) {
        return attempt.records().stream()
                .filter(record -> type.isInstance(record.event()))
                .map(record -> new Recorded<>(record.id(), record.timeNs(), type.cast(record.event())));
    }

    Optional<EvidenceRecord> findProgress(Class<? extends InjectionEvent> type, int injection) {
        return attempt.records().stream()
                .filter(record -> type.isInstance(record.event())
                        && type.cast(record.event()).injection() == injection)
                .findFirst();
    }

    /** The attempt must have landed. */
    long getTimeNs(Class<? extends InjectionEvent> type, int injection) {
        return findProgress(type, injection).orElseThrow().timeNs();
    }

    /** An entry that was never held has no record of its opening. */
    long findOpeningNs(Recorded<GateEntered> entry) {
        return streamEvents(GateOpened.class)
                .filter(opening -> opening.timeNs() >= entry.timeNs()
                        && opening.event().step() == entry.event().step()
                        && opening.event().executionId().equals(entry.event().executionId()))
                .findFirst()
                .map(Recorded::timeNs)
                .orElse(entry.timeNs());
    }

    /** Returns when the last gate opened at which another workflow waited at {@code timeNs}. A batch's siblings are no such workflows. */
    OptionalLong findLastOtherOpeningNs(long timeNs) {
        return streamEvents(GateEntered.class)
                .filter(entry -> !isTestedStep(entry.event().step()) && entry.timeNs() <= timeNs)
                .mapToLong(this::findOpeningNs)
                .filter(openingNs -> openingNs > timeNs)
                .max();
    }

    /** The attempt must have landed. */
    PlannedWorkflow getTestedWorkflow() {
        return streamEvents(WorkflowDeclared.class)
                .findFirst()
                .orElseThrow()
                .event()
                .workflow();
    }

    boolean isTestedStep(int step) {
        PlannedWorkflow workflow = getTestedWorkflow();
        return step >= workflow.firstStep() && step < workflow.firstStep() + workflow.stepCount();
    }
}
