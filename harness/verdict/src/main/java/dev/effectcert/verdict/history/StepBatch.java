package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** All records of some steps and of their neighbors in the workflow. Read-only once it is constructed. */
final class StepBatch {
    private static final int EXTRA_PAYLOAD_LENGTH = 100;

    private final RunHistory history;
    private final Int2ObjectMap<List<EvidenceRecord>> recordsByStep = new Int2ObjectOpenHashMap<>();
    private final int endIndex;

    /** Loads {@code steps} from {@code startIndex} through the one that reaches {@code recordLimit}. */
    StepBatch(EvidenceSource source, RunHistory history, int[] steps, int startIndex, int recordLimit) {
        this.history = history;
        int index = startIndex;
        long expectedCount = 0;
        for (; index < steps.length && expectedCount < recordLimit; index++) {
            expectedCount += reserveStep(steps[index]);
            expectedCount += IntStream.concat(streamDependencies(steps[index]), streamDependents(steps[index]))
                    .mapToLong(this::reserveStep)
                    .sum();
        }
        endIndex = index;
        if (expectedCount > 0) {
            loadRecords(source, expectedCount);
        }
    }

    int getEndIndex() {
        return endIndex;
    }

    StepRecords assembleStep(int step) {
        return StepRecords.assembleStep(history, recordsByStep, step, streamDependencies(step), streamDependents(step));
    }

    /** Only the repeats of an effectively-once engine, and the premises of its experiments, are judged by their neighbors. */
    private boolean needsNeighbors(int step) {
        Plan plan = history.plan();
        return plan.getManifest().guarantee() == Guarantee.EFFECTIVELY_ONCE
                && step < plan.getStepCount()
                && (history.steps().getRecordCount(step) > 1
                        || plan.getWorkflowOfStep(step).purpose() == PlannedWorkflow.Purpose.SCENARIO);
    }

    private IntStream streamDependencies(int step) {
        return needsNeighbors(step) ? StepNeighbors.streamDependencies(history.plan(), step) : IntStream.empty();
    }

    private IntStream streamDependents(int step) {
        return needsNeighbors(step) ? StepNeighbors.streamDependents(history.plan(), step) : IntStream.empty();
    }

    private void loadRecords(EvidenceSource source, long expectedCount) {
        BitSet selectedSteps = recordsByStep.keySet().intStream().collect(BitSet::new, BitSet::set, BitSet::or);
        source.scanRecords(RecordFilter.selectRecords(selectedSteps, List.of()), this::addRecord);
        long actualCount = recordsByStep.values().stream().mapToLong(List::size).sum();
        if (actualCount != expectedCount) {
            throw new IllegalStateException("the evidence changed between passes: expected %s records, read %s"
                    .formatted(expectedCount, actualCount));
        }
    }

    /** Returns the number of records that {@code step} adds to the batch. */
    private int reserveStep(int step) {
        int recordCount = history.steps().getRecordCount(step);
        return recordsByStep.putIfAbsent(step, new ArrayList<>(recordCount)) == null ? recordCount : 0;
    }

    /** Payloads can be large, so only a step with an altered one keeps them, and only as much as shows the difference. */
    private void addRecord(EvidenceRecord record) {
        int step = record.getStep();
        List<EvidenceRecord> records = recordsByStep.get(step);
        EvidenceRecord retained = truncatePayload(
                record,
                history.steps().hasAlteredPayload(step)
                        ? history.plan().getPayload(step).length() + EXTRA_PAYLOAD_LENGTH
                        : 0);
        synchronized (records) {
            records.add(retained);
        }
    }

    static EvidenceRecord truncatePayload(EvidenceRecord record, int maxLength) {
        if (record.event() instanceof Attempt attempt) {
            return new EvidenceRecord(
                    record.id(),
                    record.timeNs(),
                    new Attempt(
                            attempt.step(),
                            attempt.sender(),
                            attempt.logicalId(),
                            attempt.deliveryId(),
                            attempt.executionId(),
                            attempt.payload()
                                    .substring(
                                            0,
                                            Math.min(
                                                    maxLength, attempt.payload().length()))));
        }
        return record;
    }
}
