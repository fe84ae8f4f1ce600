package dev.effectcert.coordinator;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.provisional.ProvisionalJudge;
import dev.effectcert.verdict.timeline.CellTraits;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.reader.ShardUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports the streams of one task while they are recorded, and shows them to a {@link ProvisionalJudge}. The judge verifies the
 * complete files against the seals, so a prefetch cannot change a verdict. Thread-safe.
 */
final class TaskExporter {
    private static final Logger LOG = LoggerFactory.getLogger(TaskExporter.class);
    // The export waits for a prefetch.
    private static final Duration JUDGMENT_TIMEOUT = Duration.ofMinutes(2);
    // A prefetch can wait for a replica that does not answer and delay the seal, so those of a quiet window are rare.
    private static final int FIRST_DRAINING_PREFETCH_COUNT = 2;
    private static final Duration DRAINING_PREFETCH_INTERVAL = Duration.ofSeconds(15);
    private static final long MAX_WARM_UP_STEPS = 3_000_000;
    private static final AtomicLong LARGEST_WARM_UP = new AtomicLong();

    private final WitnessClient witness;
    private final BundleWriter writer;
    private volatile @Nullable ProvisionalJudge provisionalJudge;
    private volatile CellTraits releasedTraits = CellTraits.NONE;
    private int drainingPrefetchCount;
    private long lastPrefetchNs;
    private boolean isFenced;
    private @Nullable Bundle completeExport;

    TaskExporter(WitnessClient witness, BundleWriter writer, Supplier<CellTraits> traitsOfRun) {
        this.witness = witness;
        this.writer = writer;
        provisionalJudge = new ProvisionalJudge(traitsOfRun);
    }

    RunDescription getRun() {
        return writer.getRun();
    }

    /** Returns what the task's cell is known to show. */
    CellTraits getCellTraits() {
        ProvisionalJudge judge = provisionalJudge;
        return judge == null ? releasedTraits : judge.getCellTraits();
    }

    /** Replaces what the prefetches showed, once the task has been judged. */
    void setCellTraits(CellTraits traits) {
        releasedTraits = traits;
    }

    void disableProvisionalJudge() {
        provisionalJudge = null;
    }

    /** Continues the files that an earlier execution has saved. */
    synchronized void adoptFiles() throws IOException {
        writer.adoptFiles();
    }

    /**
     * Ends the prefetches, and extends {@code recovered} to cover all that they have copied and all that was acknowledged. Blocks.
     *
     * @param committedCounts the batches of each stream that its writer knows to have been acknowledged
     */
    synchronized List<StreamSeal> completeSeals(List<StreamSeal> recovered, Map<StreamId, Long> committedCounts) {
        isFenced = true;
        return recovered.stream()
                .map(seal -> completeSeal(
                        seal,
                        writer.findWrittenEnd(seal.stream()).orElse(seal),
                        committedCounts.getOrDefault(seal.stream(), 0L)))
                .toList();
    }

    /**
     * Blocks. A further call completes an export that the witness could not supply in full.
     *
     * @throws ShardUnavailableException if a batch is unreachable for {@code timeout}, but not known to be lost
     */
    synchronized Bundle exportSealed(List<StreamSeal> seals, Duration timeout) throws IOException {
        return exportOnce(() -> witness.exportSealed(writer, seals, timeout));
    }

    /** Like {@link #exportSealed}, but leaves out what is unreachable. */
    synchronized Bundle exportAvailable(List<StreamSeal> seals) throws IOException {
        return exportOnce(() -> witness.exportAvailable(writer, seals));
    }

    /** Copies the new records, and returns a violation among all so far. Blocks. */
    synchronized Optional<Finding> prefetchEvidence(boolean isDraining) throws InterruptedException {
        boolean isDue = !isDraining
                || ++drainingPrefetchCount <= FIRST_DRAINING_PREFETCH_COUNT
                || System.nanoTime() - lastPrefetchNs >= DRAINING_PREFETCH_INTERVAL.toNanos();
        if (isFenced || !isDue) {
            return Optional.empty();
        }
        lastPrefetchNs = System.nanoTime();
        try {
            EvidenceSource unsealed = new HeapLimitedEvidence(witness.exportUnsealed(writer, this::addRecord));
            ProvisionalJudge judge = provisionalJudge;
            if (judge == null) {
                return Optional.empty();
            }
            AtomicReference<Finding> violation = new AtomicReference<>();
            SharedJudge.INSTANCE.runUnlessBusy(
                    SharedJudge.estimateHeapMib(getRun()),
                    () -> judge.findViolation(unsealed).ifPresent(violation::set),
                    JUDGMENT_TIMEOUT);
            if (isDraining) {
                warmUpJudge(unsealed);
            }
            return Optional.ofNullable(violation.get());
        } catch (TimeoutException _) {
            releaseProvisionalJudge("one took " + JUDGMENT_TIMEOUT);
        } catch (IOException | RuntimeException e) {
            if (e.getCause() instanceof HeapLimitedEvidence.HeapLimitError) {
                releaseProvisionalJudge("the heap is full");
            }
            LOG.debug("Prefetching the evidence of {} failed", getRun().runId(), e);
        }
        return Optional.empty();
    }

    /** A finding may rest on a copied batch that was never acknowledged, so the seal covers that too. */
    private static StreamSeal completeSeal(StreamSeal recovered, StreamSeal copied, long committedCount) {
        if (recovered.batchCount() >= committedCount) {
            return copied.batchCount() > recovered.batchCount() ? copied : recovered;
        }
        return StreamSeal.createDamaged(recovered.stream(), Math.max(committedCount, copied.batchCount()));
    }

    private Bundle exportOnce(IOSupplier<Bundle> exporter) throws IOException {
        isFenced = true;
        releasedTraits = getCellTraits();
        // The judge needs its heap.
        disableProvisionalJudge();
        Bundle export = completeExport != null ? completeExport : exporter.get();
        completeExport = export.isExportedInFull() ? export : null;
        return export;
    }

    /** A judgment makes the JVM load and compile the judge, unless an earlier one was as large. */
    private void warmUpJudge(EvidenceSource unsealed) throws InterruptedException, TimeoutException {
        long stepCount = Math.min(getRun().profile().steps(), MAX_WARM_UP_STEPS);
        if (getRun().hasMainDeployment() && LARGEST_WARM_UP.getAndAccumulate(stepCount, Math::max) < stepCount) {
            var _ = SharedJudge.INSTANCE.runJudgment(
                    SharedJudge.estimateHeapMib(getRun()), () -> Judge.judgeEvidence(unsealed), JUDGMENT_TIMEOUT);
        }
    }

    private void addRecord(EvidenceRecord record) {
        ProvisionalJudge judge = provisionalJudge;
        if (judge == null) {
            return;
        }
        // It retains every record of a cell.
        if (record.event() instanceof InCell && HeapLimitedEvidence.isHeapFull()) {
            releaseProvisionalJudge("the heap is full");
        } else {
            judge.addRecord(record);
        }
    }

    private void releaseProvisionalJudge(String cause) {
        LOG.warn("{} gets no further provisional judgment, because {}", getRun().runId(), cause);
        disableProvisionalJudge();
    }
}
