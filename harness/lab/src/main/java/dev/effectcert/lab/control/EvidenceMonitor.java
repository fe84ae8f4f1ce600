package dev.effectcert.lab.control;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StreamSizes;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the judged runs of which a shard other than the first has lost evidence, or is no longer in the config. Thread-safe. */
final class EvidenceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceMonitor.class);
    private static final String WARNING =
            "The lab lost a part of this run's evidence with a witness shard. The verdict stands, and a copy that was fetched before is valid.";

    private final RegistrySession session;
    private final RegistryClient registry;
    private final RunStore store;
    private final WitnessClient witness;
    private final Set<String> incompleteRunIds = new ConcurrentSkipListSet<>();
    private final Map<String, Map<StreamId, Long>> sizesByRunId = new ConcurrentHashMap<>();

    EvidenceMonitor(RegistrySession session, RegistryClient registry, RunStore store, WitnessClient witness) {
        this.session = session;
        this.registry = registry;
        this.store = store;
        this.witness = witness;
    }

    static boolean isLossAccepted(RunRecord run) {
        return run.completion() != null && run.completion().warnings().contains(WARNING);
    }

    /** Compares every run with the shards. It ends early if a replica that may hold a missing range does not respond. */
    void checkRuns() {
        sizesByRunId.keySet().removeIf(runId -> !needsEvidence(store.getRun(runId)));
        try {
            for (RunRecord run :
                    store.listRuns().filter(EvidenceMonitor::needsEvidence).toList()) {
                Map<StreamId, Long> sizes = sizesByRunId.computeIfAbsent(
                        run.getId(), runId -> StreamSizes.loadSizes(session, registry, runId));
                if (sizes.isEmpty() || witness.hasStreams(run.getId(), sizes)) {
                    incompleteRunIds.remove(run.getId());
                } else if (needsEvidence(store.getRun(run.getId())) && incompleteRunIds.add(run.getId())) {
                    LOG.error("A witness shard lacks evidence of run {}; run \"effectcert lab recover\"", run.getId());
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot check the evidence of every run: {}", e.getMessage());
        }
    }

    /** Lists what the checks so far have found, and the operator has not accepted. */
    List<LostWrite> listLosses() {
        return incompleteRunIds.stream()
                .map(store::getRun)
                .filter(EvidenceMonitor::needsEvidence)
                .map(run -> new LostWrite(run.getId(), run.getTeam(), LostWrite.Kind.EVIDENCE, run.getOutcome()))
                .toList();
    }

    List<LostWrite> acceptLosses() {
        List<LostWrite> losses = listLosses();
        losses.forEach(
                loss -> store.updateRun(loss.runId(), run -> isLossAccepted(run) ? run : run.withLostFiles(WARNING)));
        return losses;
    }

    private static boolean needsEvidence(RunRecord run) {
        return run.completion() != null
                && !run.archives().evidencePurged()
                && !run.hasLostResults()
                && !isLossAccepted(run);
    }
}
