package dev.effectcert.verdict.provisional;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.ViolationFinder;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.verdict.timeline.Recorded;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** Judges one deployment of a running run, but only after an attempt that may be a violation. Not thread-safe. */
final class DeploymentWatcher {
    /** Shared ids need no repeat, so they are also looked for whenever the attempts have multiplied by this. */
    private static final int ATTEMPT_GROWTH_FACTOR = 8;

    private int[] fingerprintsByStep = {};
    private long attemptCount;
    private long judgedAttemptCount;
    /** The last repeat of each agent, until a judgment has had all the records that could excuse it. */
    private final Map<Integer, Recorded<Attempt>> openRepeatsByAgent = new HashMap<>();

    void addAttempt(EvidenceRecord record, Attempt attempt) {
        if (!attempt.sender().isEngineHost()) {
            return;
        }
        attemptCount++;
        fingerprintsByStep = IntArrays.grow(fingerprintsByStep, attempt.step() + 1);
        int previous = fingerprintsByStep[attempt.step()];
        int fingerprint =
                Objects.hash(attempt.logicalId(), attempt.deliveryId(), attempt.executionId()) | Integer.MIN_VALUE;
        fingerprintsByStep[attempt.step()] = fingerprint;
        if (previous != 0 && previous != fingerprint) {
            openRepeatsByAgent.merge(
                    record.id().agent(),
                    new Recorded<>(record.id(), record.timeNs(), attempt),
                    BinaryOperator.maxBy(Comparator.comparing(Recorded::id)));
        }
    }

    boolean isJudgmentDue() {
        return !openRepeatsByAgent.isEmpty() || attemptCount > judgedAttemptCount * ATTEMPT_GROWTH_FACTOR;
    }

    Optional<Finding> findViolation(
            EvidenceSource source, CellTraits cellTraits, Function<RunHistory, Completeness> completenessReader) {
        RunHistory history = RunHistory.scanEvidence(source, source.getPlan(), cellTraits);
        Completeness completeness = completenessReader.apply(history);
        List<Finding> violations = ViolationFinder.listViolations(source, history, completeness);
        if (violations.isEmpty()) {
            openRepeatsByAgent.values().removeIf(repeat -> completeness.coversRecord(repeat, 0));
            judgedAttemptCount = attemptCount;
        }
        return violations.stream().findFirst();
    }
}
