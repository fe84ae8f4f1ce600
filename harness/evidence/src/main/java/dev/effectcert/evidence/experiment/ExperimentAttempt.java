package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.experiment.Experiment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of an experiment on a cell, and whether it landed. The scheduler retries by this status and the judge counts
 * by it. Only in a batch can it depend on whether a step was repeated.
 *
 * @param cause a clause that says why the attempt did not land, or empty
 * @param records from the start of the experiment to its end, without those about the workflows of its siblings
 * @param batch null if the experiment ran alone
 */
public record ExperimentAttempt(
        Experiment experiment,
        Status status,
        String cause,
        List<EvidenceRecord> records,
        @Nullable BatchPosition batch) {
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
        /** Every action was applied, but the records do not show the situation that the experiment claims to test. */
        PREMISE_NOT_MET,
        /** It landed in a batch, but only a sibling's fault can explain what the engine did. */
        UNEXPLAINED_IN_BATCH,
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
        return listWindows(cellRecords).stream()
                .flatMap(window -> window.getFirst().event() instanceof BatchStarted
                        ? new BatchRecords(window).evaluateAttempts(noise).stream()
                        : Stream.of(new AttemptEvaluator(window, null).evaluateAttempt(noise)))
                .toList();
    }

    /**
     * Returns {@code cellRecords} with each batch shown as one experiment: the one that tested {@code workflow}, or else the
     * first. The faults of its siblings remain, and so does each record that {@code isRetained}.
     */
    public static List<EvidenceRecord> selectViewOfWorkflow(
            List<EvidenceRecord> cellRecords, int workflow, Predicate<EvidenceRecord> isRetained) {
        SortedMap<RecordId, EvidenceRecord> view = new TreeMap<>();
        cellRecords.forEach(record -> view.put(record.id(), record));
        for (List<EvidenceRecord> window : listWindows(cellRecords)) {
            if (window.getFirst().event() instanceof BatchStarted) {
                window.stream().filter(isRetained.negate()).forEach(record -> view.remove(record.id()));
                new BatchRecords(window)
                        .selectRecordsOfWorkflow(workflow)
                        .forEach(record -> view.put(record.id(), record));
            }
        }
        return List.copyOf(view.values());
    }

    /** Returns whether {@code record} is that of a fault in a batch, and not of the experiment that tested {@code workflow}. */
    public static boolean isSiblingFault(List<EvidenceRecord> cellRecords, RecordId record, int workflow) {
        return listWindows(cellRecords).stream()
                .filter(window -> window.getFirst().event() instanceof BatchStarted
                        && window.getFirst().id().compareTo(record) < 0
                        && window.getLast().id().compareTo(record) >= 0)
                .anyMatch(window -> new BatchRecords(window).isSiblingFault(record, workflow));
    }

    /** Lists the records of each experiment that ran alone, and of each batch. */
    private static List<List<EvidenceRecord>> listWindows(List<EvidenceRecord> cellRecords) {
        List<List<EvidenceRecord>> windows = new ArrayList<>();
        boolean isRunning = false;
        for (EvidenceRecord record : cellRecords) {
            if (record.event() instanceof ExperimentStarted || record.event() instanceof BatchStarted) {
                windows.add(new ArrayList<>());
                isRunning = true;
            }
            if (isRunning) {
                windows.getLast().add(record);
                isRunning = !(record.event() instanceof ExperimentEnded);
            }
        }
        return windows;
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

    public boolean isBatched() {
        return batch != null;
    }

    /** A sibling may have caused a miss in a batch, so that neither uses up an attempt nor shows that an action is inapplicable. */
    public static boolean isCounted(Status status, boolean isBatched) {
        return !isBatched || status == Status.LANDED;
    }

    public boolean isCounted() {
        return isCounted(status, isBatched());
    }

    public ExperimentAttempt withStatus(Status otherStatus, String otherCause) {
        return new ExperimentAttempt(experiment, otherStatus, otherCause, records, batch);
    }
}
