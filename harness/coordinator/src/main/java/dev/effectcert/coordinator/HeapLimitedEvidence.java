package dev.effectcert.coordinator;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.plan.Plan;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Ends a judgment before the records that it retains exhaust the heap, which would end the process and interrupt every run.
 * Thread-safe.
 */
record HeapLimitedEvidence(EvidenceSource source) implements EvidenceSource {
    private static final int RECORDS_PER_CHECK = 64;

    /** An error, because the judge turns an exception into a finding, and a verdict must not depend on the heap. */
    static final class HeapLimitError extends Error {
        private static final long serialVersionUID = 1;

        HeapLimitError() {
            super("judging this run needs more than the coordinator's heap of "
                    + (Runtime.getRuntime().maxMemory() >> 20) + " MiB");
        }
    }

    /** Returns whether over 85% of the heap is live. It collects only above 90%, so that it does not at every call. */
    static boolean isHeapFull() {
        if (getUsedShare() <= 0.9) {
            return false;
        }
        synchronized (HeapLimitedEvidence.class) {
            if (getUsedShare() > 0.85) {
                System.gc();
            }
            return getUsedShare() > 0.85;
        }
    }

    /** Returns whether long-lived objects fill less than half of the heap. It collects nothing. */
    static boolean hasSpareHeap() {
        // Only the old generation supports a usage threshold.
        long usedBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
        return usedBytes < Runtime.getRuntime().maxMemory() / 2;
    }

    @Override
    public RunDescription getRun() {
        return source.getRun();
    }

    @Override
    public Plan getPlan() {
        return source.getPlan();
    }

    @Override
    public String getDigest() {
        return source.getDigest();
    }

    @Override
    public List<HeapLimitedEvidence> listTasks() {
        return source.listTasks().stream().map(HeapLimitedEvidence::new).toList();
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        return source.readStream(stream, addHeapCheck(consumer));
    }

    @Override
    public Optional<String> scanStream(
            StreamId stream, RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        return source.scanStream(stream, filter, () -> addHeapCheck(consumers.get()));
    }

    private static Consumer<EvidenceRecord> addHeapCheck(Consumer<EvidenceRecord> consumer) {
        return new Consumer<>() {
            private int recordCount;

            @Override
            public void accept(EvidenceRecord record) {
                if (recordCount++ % RECORDS_PER_CHECK == 0 && isHeapFull()) {
                    throw new HeapLimitError();
                }
                consumer.accept(record);
            }
        };
    }

    private static double getUsedShare() {
        Runtime runtime = Runtime.getRuntime();
        return (double) (runtime.totalMemory() - runtime.freeMemory()) / runtime.maxMemory();
    }
}
