package dev.effectcert.coordinator;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.verdict.Finding;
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

    private final WitnessClient witness;
    private final BundleWriter writer;
    private final ProvisionalJudge judge = new ProvisionalJudge();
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
            Bundle unsealed = witness.exportUnsealed(writer, judge::addRecord);
            if (violation.isEmpty()) {
                SharedJudge.runUnlessBusy(() -> findViolation(unsealed));
            }
            if (warmsUpJudge && (isQuiet || effectCount >= MAX_WARM_UP_EFFECTS)) {
                SharedJudge.warmUpJudge(unsealed, Math.min(run.profile().steps(), MAX_WARM_UP_EFFECTS));
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.debug("Prefetching the evidence of run {} failed", run.runId(), e);
        }
    }

    private void findViolation(Bundle unsealed) {
        long startNs = System.nanoTime();
        try {
            violation = judge.findViolation(unsealed);
        } finally {
            long durationNs = System.nanoTime() - startNs;
            nextPrefetchNs = startNs + Math.max(PREFETCH_INTERVAL.toNanos(), (1 + PAUSE_FACTOR) * durationNs);
        }
    }
}
