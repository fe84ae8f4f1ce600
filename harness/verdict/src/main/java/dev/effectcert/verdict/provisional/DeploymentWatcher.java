package dev.effectcert.verdict.provisional;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.ViolationFinder;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Judges one deployment of a running run, but only after an attempt that may be a violation. Not thread-safe. */
final class DeploymentWatcher {
    /** Shared ids need no repeat, so they are also looked for whenever the attempts have multiplied by this. */
    private static final int ATTEMPT_GROWTH_FACTOR = 8;

    private int[] fingerprintsByStep = {};
    private long attemptCount;
    private long judgedAttemptCount;
    private boolean hasUnjudgedRepeat;

    void addAttempt(Attempt attempt) {
        if (!attempt.sender().isEngineHost()) {
            return;
        }
        attemptCount++;
        fingerprintsByStep = IntArrays.grow(fingerprintsByStep, attempt.step() + 1);
        int previous = fingerprintsByStep[attempt.step()];
        int fingerprint =
                Objects.hash(attempt.logicalId(), attempt.deliveryId(), attempt.executionId()) | Integer.MIN_VALUE;
        fingerprintsByStep[attempt.step()] = fingerprint;
        hasUnjudgedRepeat |= previous != 0 && previous != fingerprint;
    }

    boolean isJudgmentDue() {
        return hasUnjudgedRepeat || attemptCount > judgedAttemptCount * ATTEMPT_GROWTH_FACTOR;
    }

    /** {@code hasPredecessors} tells whether {@code source} has every record that an agent made before a given one. */
    Optional<Finding> findViolation(EvidenceSource source, CellTraits cellTraits, Predicate<RecordId> hasPredecessors) {
        RunHistory history = RunHistory.scanEvidence(source, source.getPlan(), cellTraits);
        List<Finding> violations = ViolationFinder.listViolations(source, history);
        if (violations.isEmpty()) {
            hasUnjudgedRepeat = false;
            judgedAttemptCount = attemptCount;
        }
        List<RecordId> openings = listUnfinishedDisturbances(history.log());
        Predicate<RecordId> isFinal = record -> hasPredecessors.test(record)
                && openings.stream()
                        .noneMatch(opening -> opening.agent() == record.agent() && opening.compareTo(record) < 0);
        return violations.stream()
                .filter(finding -> ResultTable.PROVEN_BY_PRESENCE.contains(finding.reason())
                        || finding.records().stream().allMatch(isFinal))
                .findFirst();
    }

    /** Lists the starts of the faults and of the experiment or batch that have not ended. An excuse may be recorded only at the end. */
    private static List<RecordId> listUnfinishedDisturbances(RunLog log) {
        return Stream.concat(
                        log.getRecordsByFault().values().stream()
                                .filter(records -> records.getLast().event() instanceof FaultStarted
                                        || records.getLast().event() instanceof FaultLanded)
                                .map(records -> records.getFirst().id()),
                        Stream.concat(
                                        log.listEvents(ExperimentStarted.class).stream()
                                                .map(Recorded::id),
                                        log.listEvents(BatchStarted.class).stream()
                                                .map(Recorded::id))
                                .sorted()
                                .skip(log.listEvents(ExperimentEnded.class).size()))
                .toList();
    }
}
