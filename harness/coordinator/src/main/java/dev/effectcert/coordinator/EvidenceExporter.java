package dev.effectcert.coordinator;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Judge;
import dev.effectcert.verdict.provisional.ProvisionalJudge;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports a run's evidence while it is recorded, and shows it to a {@link ProvisionalJudge}. The judge verifies the complete
 * files against the seals, so a prefetch cannot change a verdict. Confined to the run's thread; the writer belongs to the prefetch thread until
 * that ends.
 */
final class EvidenceExporter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceExporter.class);
    private static final Duration PREFETCH_INTERVAL = Duration.ofSeconds(1);
    // A judgment uses every core, so it is followed by a pause of this many times its duration.
    private static final int PAUSE_FACTOR = 3;
    private static final long MAX_WARM_UP_EFFECTS = 3_000_000;
    private static final AtomicLong LARGEST_WARM_UP = new AtomicLong();
    // The export waits for the last prefetch.
    private static final Duration JUDGMENT_TIMEOUT = Duration.ofMinutes(2);

    private final WitnessClient witness;
    private final BundleWriter writer;
    private volatile @Nullable ProvisionalJudge provisionalJudge;
    private final ExecutorService prefetcher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("evidence-prefetch").daemon().factory());
    private Future<?> lastPrefetch = CompletableFuture.completedFuture(null);
    private volatile boolean warmsUpJudge;
    private volatile long nextPrefetchNs = System.nanoTime();
    private volatile Optional<Finding> violation = Optional.empty();

    EvidenceExporter(WitnessClient witness, RunDescription run, byte[] scheduleJson, Path outputDirectory) {
        this.witness = witness;
        writer = new BundleWriter(outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY), run, scheduleJson);
    }

    /** Must precede the first prefetch. */
    void enableProvisionalJudge() {
        provisionalJudge = new ProvisionalJudge();
    }

    void enableWarmUp() {
        warmsUpJudge = true;
    }

    /** Starts a prefetch if one is due, and returns the first violation that the earlier ones showed. Does not block. */
    Optional<Finding> followEvidence(Phase phase, long effectCount, Duration quietAccrued) {
        // A prefetch can wait for a replica that does not answer, so none must be running at the seal.
        if (phase.compareTo(Phase.CONTROLS) >= 0
                && quietAccrued.compareTo(PREFETCH_INTERVAL.multipliedBy(2)) < 0
                && lastPrefetch.isDone()
                && System.nanoTime() - nextPrefetchNs >= 0) {
            nextPrefetchNs = System.nanoTime() + PREFETCH_INTERVAL.toNanos();
            lastPrefetch = prefetcher.submit(() -> prefetchEvidence(effectCount, phase == Phase.QUIET));
        }
        return violation;
    }

    Bundle exportEvidence(List<StreamSeal> seals, Duration timeout) throws IOException {
        prefetcher.close();
        // The judge needs its heap.
        provisionalJudge = null;
        return witness.exportSealed(writer, seals, timeout);
    }

    /** No file is written after this returns. */
    @Override
    public void close() {
        prefetcher.shutdownNow();
        prefetcher.close();
    }

    private void prefetchEvidence(long effectCount, boolean isQuiet) {
        RunDescription run = writer.getRun();
        try {
            EvidenceSource unsealed =
                    new HeapLimitedEvidence(witness.exportUnsealed(writer, this::addProvisionalRecord));
            ProvisionalJudge judge = provisionalJudge;
            if (judge != null && violation.isEmpty()) {
                SharedJudge.INSTANCE.runUnlessBusy(() -> findViolation(judge, unsealed), JUDGMENT_TIMEOUT);
            }
            // A judgment makes the JVM load and compile the judge, unless an earlier one was as large.
            long warmUpCount = Math.min(run.profile().steps(), MAX_WARM_UP_EFFECTS);
            if (warmsUpJudge
                    && (isQuiet || effectCount >= MAX_WARM_UP_EFFECTS)
                    && LARGEST_WARM_UP.getAndAccumulate(warmUpCount, Math::max) < warmUpCount) {
                var _ = SharedJudge.INSTANCE.runJudgment(() -> Judge.judgeEvidence(unsealed), JUDGMENT_TIMEOUT);
            }
        } catch (TimeoutException _) {
            LOG.warn("Run {} gets no further provisional judgment, because one took {}", run.runId(), JUDGMENT_TIMEOUT);
            provisionalJudge = null;
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (e.getCause() instanceof HeapLimitedEvidence.HeapLimitError) {
                releaseProvisionalJudge();
            }
            LOG.debug("Prefetching the evidence of run {} failed", run.runId(), e);
        }
    }

    private void addProvisionalRecord(EvidenceRecord record) {
        ProvisionalJudge judge = provisionalJudge;
        if (judge == null) {
            return;
        }
        // It retains every record of a cell.
        if (record.event() instanceof InCell && HeapLimitedEvidence.isHeapFull()) {
            releaseProvisionalJudge();
        } else {
            judge.addRecord(record);
        }
    }

    private void releaseProvisionalJudge() {
        LOG.warn(
                "Run {} gets no further provisional judgment, because the heap is full",
                writer.getRun().runId());
        provisionalJudge = null;
    }

    private void findViolation(ProvisionalJudge judge, EvidenceSource unsealed) {
        long startNs = System.nanoTime();
        try {
            violation = judge.findViolation(unsealed);
        } finally {
            long durationNs = System.nanoTime() - startNs;
            nextPrefetchNs = startNs + Math.max(PREFETCH_INTERVAL.toNanos(), (1 + PAUSE_FACTOR) * durationNs);
        }
    }
}
