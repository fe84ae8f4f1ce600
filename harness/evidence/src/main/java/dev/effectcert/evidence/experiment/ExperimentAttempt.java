package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.plan.experiment.Experiment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One run of an experiment on a cell, and whether it landed. The scheduler retries by this status and the judge counts
 * by it. It never depends on whether a step was repeated.
 *
 * @param cause a clause that says why the attempt did not land, or empty
 * @param records from the start of the experiment to its end
 */
public record ExperimentAttempt(Experiment experiment, Status status, String cause, List<EvidenceRecord> records) {
    /** An action may meet no traffic by chance, so an experiment is waived only after this many inapplicable attempts. */
    public static final int MIN_INAPPLICABLE_COUNT = 2;
    /** A point may be missed by chance too, so an optional experiment is given up only after this many undisturbed attempts. */
    public static final int MIN_UNDISTURBED_COUNT = 2;

    public enum Status {
        /** Every point was reached, every action left its own record, and no noise touched the attempt. */
        LANDED,
        /** The engine gave an action nothing to act on. */
        INAPPLICABLE,
        POINT_NOT_REACHED,
        ACTION_NOT_APPLIED,
        LAB_NOISE,
        ENGINE_NOISE,
        UNFINISHED;

        public boolean needsRetry() {
            return this != LANDED && this != INAPPLICABLE;
        }

        public boolean isDisturbed() {
            return this == LAB_NOISE || this == ENGINE_NOISE || this == UNFINISHED;
        }
    }

    /**
     * Lists the attempts among {@code cellRecords}, which are in order and include the stalls of the cell's agent. A stall
     * is recorded when it ends, so the status of an attempt can depend on the records after it.
     *
     * @param stallThreshold {@link dev.effectcert.plan.Plan#getStallThreshold}
     */
    public static List<ExperimentAttempt> listAttempts(List<EvidenceRecord> cellRecords, Duration stallThreshold) {
        List<NoisePeriod> noise = cellRecords.stream()
                .flatMap(record -> NoisePeriod.findNoise(record, stallThreshold).stream())
                .toList();
        List<List<EvidenceRecord>> windows = new ArrayList<>();
        boolean isRunning = false;
        for (EvidenceRecord record : cellRecords) {
            if (record.event() instanceof ExperimentStarted) {
                windows.add(new ArrayList<>());
                isRunning = true;
            }
            if (isRunning) {
                windows.getLast().add(record);
                isRunning = !(record.event() instanceof ExperimentEnded);
            }
        }
        return windows.stream()
                .map(window -> new AttemptEvaluator(window).evaluateAttempt(noise))
                .toList();
    }

    /** Returns the kind of noise among {@code cellRecords} that ended after {@code startNs}. The lab's takes precedence. */
    public static Optional<Status> findNoise(List<EvidenceRecord> cellRecords, Duration stallThreshold, long startNs) {
        return cellRecords.stream()
                .filter(record -> record.timeNs() > startNs)
                .flatMap(record -> NoisePeriod.findNoise(record, stallThreshold).stream())
                .map(NoisePeriod::status)
                .min(Comparator.naturalOrder());
    }

    public boolean needsRetry() {
        return status.needsRetry();
    }
}
