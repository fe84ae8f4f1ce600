package dev.effectcert.coordinator;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports a run's evidence, nearly all of it before the seal. The judge verifies the complete files against the seals,
 * so a prefetch cannot change a verdict. Confined to the run's thread; the writer belongs to the prefetch thread until
 * that ends.
 */
final class EvidenceExporter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceExporter.class);
    // About 20 MB, which amortizes the connections and fsyncs of a prefetch.
    private static final long MAX_EFFECTS_PER_PREFETCH = 100_000;
    private static final long MAX_WARM_UP_EFFECTS = 1_000_000;

    private final WitnessClient witness;
    private final BundleWriter writer;
    private final Phase firstPhase;
    private final long effectsPerPrefetch;
    private final ExecutorService prefetcher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("evidence-prefetch").daemon().factory());
    private Future<?> lastPrefetch = CompletableFuture.completedFuture(null);
    private volatile boolean warmsUpJudge;
    private long prefetchedEffectCount;

    EvidenceExporter(WitnessClient witness, RunDescription run, byte[] scheduleJson, RunFiles files) {
        this.witness = witness;
        writer = new BundleWriter(files.outputDirectory().resolve(RunExecution.EVIDENCE_DIRECTORY), run, scheduleJson);
        firstPhase = files.getFirstExportPhase();
        effectsPerPrefetch = Math.min(Math.ceilDiv(run.profile().steps(), 4), MAX_EFFECTS_PER_PREFETCH);
    }

    void enableWarmUp() {
        warmsUpJudge = true;
    }

    /** Starts a prefetch if one is due. Does not block. */
    void acceptProgress(Phase phase, long effectCount) {
        boolean isQuiet = phase == Phase.QUIET;
        if (phase.compareTo(firstPhase) >= 0
                && effectCount - prefetchedEffectCount >= (isQuiet ? 1 : effectsPerPrefetch)
                && lastPrefetch.isDone()) {
            prefetchedEffectCount = effectCount;
            lastPrefetch = prefetcher.submit(() -> prefetchEvidence(effectCount, isQuiet));
        }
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
        long warmUpEffects = Math.min(run.profile().steps(), MAX_WARM_UP_EFFECTS);
        try {
            // No retries: the sealed export fetches whatever is unavailable now.
            Bundle unsealed = witness.exportUnsealed(writer, Duration.ZERO);
            if (warmsUpJudge && (isQuiet || effectCount >= warmUpEffects)) {
                SharedJudge.warmUpJudge(unsealed, warmUpEffects);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.debug("Prefetching the evidence of run {} failed", run.runId(), e);
        }
    }
}
