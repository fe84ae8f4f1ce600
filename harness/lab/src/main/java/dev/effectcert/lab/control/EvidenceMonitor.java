package dev.effectcert.lab.control;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunArchives;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StreamSizes;
import dev.effectcert.lab.store.BundleStore;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.witness.reader.IntactRuns;
import dev.effectcert.witness.reader.StreamInspector;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the judged runs of which a shard has lost evidence or reports, or is no longer in the config. Thread-safe. */
final class EvidenceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceMonitor.class);
    private static final String WARNING =
            "The lab lost a part of this run's evidence with a witness shard. The verdict stands, and a copy that was fetched before is valid.";

    private static final String DAMAGE_WARNING =
            "A witness shard lost acknowledged records of this run, or stayed unreachable, so the verdict lacks them.";
    private static final String REPORTS_WARNING =
            "The lab lost this run's reports and logs with disks of its first shard. The verdict stands, and a copy that was fetched before is valid.";

    private final RegistrySession session;
    private final RegistryClient registry;
    private final RunStore store;
    private final BundleStore bundles;
    private final Set<String> incompleteRunIds = new ConcurrentSkipListSet<>();
    private volatile Set<String> missingDigests = Set.of();
    // Both are guarded by this.
    private final IntactRuns intactRuns = new IntactRuns();
    private final Map<String, Map<String, Map<StreamId, Long>>> sizesByIncompleteRunId = new HashMap<>();

    EvidenceMonitor(RegistrySession session, RegistryClient registry, RunStore store, BundleStore bundles) {
        this.session = session;
        this.registry = registry;
        this.store = store;
        this.bundles = bundles;
    }

    /** No later comparison with the shards would find a loss that preceded the verdict, so the run's record must keep it. */
    static Optional<String> findDamageWarning(Bundle evidence) {
        return Optional.of(DAMAGE_WARNING).filter(_ -> evidence.lacksSealedBatches());
    }

    static boolean isLossAccepted(RunRecord run) {
        return hasWarning(run, WARNING);
    }

    static boolean isReportLossAccepted(RunRecord run) {
        return hasWarning(run, REPORTS_WARNING);
    }

    /** Leaves out those whose loss the operator has accepted. */
    static Stream<String> listExpectedArchives(RunRecord run) {
        List<String> acceptedDigests = Stream.of(
                        isLossAccepted(run) ? run.archives().evidence() : null,
                        isReportLossAccepted(run) ? run.archives().reports() : null)
                .filter(Objects::nonNull)
                .map(RunArchives.Archive::digest)
                .toList();
        return run.listRequiredArchives().filter(digest -> !acceptedDigests.contains(digest));
    }

    /**
     * Compares with the shards each run of which they can have lost a part since its last check.
     *
     * @throws IOException if a replica that may hold a missing range does not respond
     */
    synchronized void checkRuns() throws IOException {
        sizesByIncompleteRunId.keySet().removeIf(runId -> !needsEvidence(store.getRun(runId)));
        missingDigests = bundles.archives()
                .findMissingArchives(store.listRuns()
                        .filter(run -> run.completion() != null)
                        .flatMap(EvidenceMonitor::listExpectedArchives)
                        .collect(Collectors.toSet()));
        try (StreamInspector inspector = bundles.witness().openInspector()) {
            intactRuns.forgetAffectedRuns(inspector);
            for (RunRecord run :
                    store.listRuns().filter(EvidenceMonitor::needsEvidence).toList()) {
                if (!isMissing(run.archives().evidence())
                        && (intactRuns.containsRun(run.getId()) || hasEvidence(run, inspector))) {
                    intactRuns.addRun(run.getId());
                    sizesByIncompleteRunId.remove(run.getId());
                    incompleteRunIds.remove(run.getId());
                } else if (needsEvidence(store.getRun(run.getId())) && incompleteRunIds.add(run.getId())) {
                    LOG.error("A witness shard lacks evidence of run {}; run \"effectcert lab recover\"", run.getId());
                }
            }
        }
    }

    private boolean hasEvidence(RunRecord run, StreamInspector inspector) throws IOException {
        Map<String, Map<StreamId, Long>> sizes = sizesByIncompleteRunId.computeIfAbsent(
                run.getId(), runId -> Uncheck.get(() -> StreamSizes.loadSizes(session, registry, runId)));
        try {
            if (inspector.hasStreams(sizes)) {
                return true;
            }
            if (incompleteRunIds.contains(run.getId())) {
                return false;
            }
            // The sizes of a run from before version 0.4.0 include the streams whose export was defective.
            return Objects.requireNonNull(sizes.get(run.getId()))
                            .keySet()
                            .removeAll(
                                    bundles.listArchivedStreams(run.archives().getEvidenceArchiveDigest()))
                    && inspector.hasStreams(sizes);
        } catch (IOException e) {
            throw new IOException("cannot check the evidence of run " + run.getId() + ": " + e.getMessage(), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while checking the evidence of run " + run.getId());
        }
    }

    /** Lists what the checks so far have found, and the operator has not accepted. */
    List<LostWrite> listLosses() {
        Stream<LostWrite> reportLosses = store.listRuns()
                .filter(run -> isMissing(run.archives().reports()) && !isReportLossAccepted(run))
                .map(run -> describeLoss(run, LostWrite.Kind.FINISHED));
        Stream<LostWrite> evidenceLosses = store.listRuns()
                .filter(run -> incompleteRunIds.contains(run.getId()) || hasWarning(run, DAMAGE_WARNING))
                .sorted(Comparator.comparing(RunRecord::getId))
                .filter(EvidenceMonitor::needsEvidence)
                .map(run -> describeLoss(run, LostWrite.Kind.EVIDENCE));
        return Stream.concat(reportLosses, evidenceLosses).toList();
    }

    List<LostWrite> acceptLosses() {
        List<LostWrite> losses = listLosses();
        for (LostWrite loss : losses) {
            store.updateRun(loss.runId(), run -> {
                String warning = loss.kind() == LostWrite.Kind.EVIDENCE ? WARNING : REPORTS_WARNING;
                return hasWarning(run, warning) ? run : run.withLostFiles(warning);
            });
        }
        return losses;
    }

    private boolean isMissing(RunArchives.@Nullable Archive archive) {
        return archive != null && missingDigests.contains(archive.digest());
    }

    private static LostWrite describeLoss(RunRecord run, LostWrite.Kind kind) {
        return new LostWrite(run.getId(), run.getTeam(), kind, run.getOutcome());
    }

    private static boolean hasWarning(RunRecord run, String warning) {
        return run.completion() != null && run.completion().warnings().contains(warning);
    }

    private static boolean needsEvidence(RunRecord run) {
        return run.completion() != null
                && !run.archives().evidencePurged()
                && !run.hasLostResults()
                && !isLossAccepted(run);
    }
}
