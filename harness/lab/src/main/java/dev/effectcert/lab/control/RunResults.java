package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.ResultFile;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.store.ArchiveCache;
import dev.effectcert.lab.store.ArchiveKind;
import dev.effectcert.lab.store.MissingDataException;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the results of finished runs from the witness nodes, through a cache on disk, and purges evidence. Thread-safe. */
public final class RunResults {
    private static final Logger LOG = LoggerFactory.getLogger(RunResults.class);

    private final LabContext lab;
    private final ArchiveCache cache;

    RunResults(LabContext lab) {
        this.lab = lab;
        cache = new ArchiveCache(lab.scratchDirectory());
    }

    /** Returns a zip of the run's output directory without {@code evidence/}. The caller opens it at once. */
    public Path loadReports(RunRecord run) throws IOException, InterruptedException {
        requireResults(run);
        String digest = run.archives().getReportArchiveDigest();
        try {
            return cache.loadArchive(digest, (archive, _) -> lab.archives().fetchFile(digest, archive));
        } catch (MissingDataException e) {
            if (EvidenceMonitor.isReportLossAccepted(run)) {
                throw new HttpStatusException(
                        410, "the reports and logs of run " + run.getId() + " were lost: " + e.getMessage());
            }
            throw e;
        }
    }

    /** Returns a zip of {@code evidence/}. The caller opens it at once. */
    public Path loadEvidence(RunRecord run) throws IOException, InterruptedException {
        requireResults(run);
        if (run.archives().evidencePurged()) {
            throw new HttpStatusException(410, "the evidence of run " + run.getId() + " has been purged");
        }
        String digest = run.archives().getEvidenceArchiveDigest();
        return cache.loadArchive(digest, (archive, workDirectory) -> {
            try {
                lab.bundles().restoreBundle(digest, workDirectory);
            } catch (IOException | HttpStatusException e) {
                // It is tried first, because a newer disk may have turned up since.
                if (EvidenceMonitor.isLossAccepted(run)
                        && (e instanceof MissingDataException || e instanceof HttpStatusException)) {
                    throw new HttpStatusException(
                            410, "the evidence of run " + run.getId() + " was lost: " + e.getMessage());
                }
                throw e;
            }
            ZipWriter.writeDirectory(workDirectory, _ -> true, archive);
        });
    }

    public List<ResultFile> listFiles(RunRecord run) throws IOException, InterruptedException {
        if (hasLostReports(run)) {
            return List.of();
        }
        try (ZipFile zip = new ZipFile(loadReports(run).toFile())) {
            return zip.stream()
                    .map(entry -> new ResultFile(entry.getName(), entry.getSize()))
                    .toList();
        }
    }

    /** Passes a temporary copy of the result file {@code path} to {@code reader}. */
    public void readFile(RunRecord run, String path, Consumer<Path> reader) throws IOException, InterruptedException {
        try (ZipFile zip = new ZipFile(loadReports(run).toFile());
                ScratchDirectory scratch = lab.createScratch()) {
            ZipEntry entry = zip.getEntry(path);
            if (entry == null) {
                throw new HttpStatusException(404, "run " + run.getId() + " has no file " + path);
            }
            Files.copy(zip.getInputStream(entry), scratch.resolve("file"));
            reader.accept(scratch.resolve("file"));
        }
    }

    /** Deletes the run's bundle and logs. {@code evidenceDigest} is that of the copy that the caller has verified. */
    public void purgeEvidence(RunRecord run, @Nullable String evidenceDigest) throws IOException, InterruptedException {
        if (!requireCompletion(run).evidenceDigest().equals(evidenceDigest)) {
            throw new HttpStatusException(
                    409, "evidenceDigest " + evidenceDigest + " is not that of run " + run.getId());
        }
        // Recorded first, so that no run offers evidence that is gone. A repeated request repeats the deletion.
        lab.store().updateRun(run.getId(), RunRecord::withPurgedEvidence);
        lab.awaitReceipts(run.getId());
        deletePurgedFiles(run);
    }

    /** Deletes what a restore has brought back of a purged run. A failure must not keep the lab from recovering. */
    void repeatPurge(RunRecord run) {
        try {
            deletePurgedFiles(run);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot delete the files of run {}; repeat \"effectcert lab purge\": {}",
                    run.getId(),
                    e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void deletePurgedFiles(RunRecord run) throws IOException, InterruptedException {
        lab.bundles().deleteStreams(run.getId());
        // Last, because it stores an archive, for which full disks have no space before.
        if (!hasLostReports(run)) {
            purgeLogs(run);
        }
    }

    private boolean hasLostReports(RunRecord run) throws IOException {
        return run.hasLostResults()
                || (EvidenceMonitor.isReportLossAccepted(run)
                        && !lab.archives()
                                .findMissingArchives(Set.of(run.archives().getReportArchiveDigest()))
                                .isEmpty());
    }

    void evictArchives() throws IOException {
        cache.evictArchives();
    }

    private void purgeLogs(RunRecord run) throws IOException, InterruptedException {
        try (ScratchDirectory scratch = lab.createScratch()) {
            Path archive = scratch.resolve("reports.zip");
            ZipWriter.copyEntries(
                    loadReports(run), name -> !name.startsWith(RunExecution.LOG_DIRECTORY + "/"), archive);
            Archive reports =
                    new Archive(lab.archives().storeFile(archive, ArchiveKind.REPLACEMENT), Files.size(archive));
            lab.store().updateRun(run.getId(), current -> current.withPurgedLogs(reports));
        }
    }

    private static void requireResults(RunRecord run) {
        requireCompletion(run);
        if (run.hasLostResults()) {
            throw new HttpStatusException(
                    410, "the files of run " + run.getId() + " were lost when the lab was restored from older disks");
        }
    }

    private static Completion requireCompletion(RunRecord run) {
        if (run.getState() == RunState.PUBLISHED) {
            throw new HttpStatusException(503, "the files of run " + run.getId() + " are not stored yet");
        }
        Completion completion = run.completion();
        if (completion == null) {
            throw new HttpStatusException(
                    409, "run " + run.getId() + " is " + run.getState().getCode() + ", so it has no results");
        }
        return completion;
    }
}
