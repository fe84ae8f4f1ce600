package dev.effectcert.lab.store;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps judged bundles on the witness nodes without storing a complete stream twice. Its writer closed such a stream, so
 * a majority holds every batch until the purge, and its seal fixes every byte. An archive holds the rest of the bundle:
 * the index, and each defective stream, which a second export might not reproduce, or that its shard has lost. Blocking and thread-safe.
 */
public record BundleStore(ArchiveStore archives, WitnessClient witness, Duration timeout, Path scratchParent) {
    /** {@code witnessSeals} are those of the streams that the archive leaves to the witness nodes. */
    public record StoredBundle(String archiveDigest, List<StreamSeal> witnessSeals) {}

    /** Stores {@code bundle}, the evidence in {@code outputDirectory}. */
    public StoredBundle storeBundle(Bundle bundle, Path outputDirectory) throws IOException, InterruptedException {
        List<String> alterations = bundle.findAlterations();
        if (!alterations.isEmpty()) {
            // The witness would restore other bytes than those that were judged.
            throw new IOException("the coordinator's copy of the evidence changed after the export: " + alterations);
        }
        Path evidenceDirectory = outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY);
        List<StreamSeal> witnessSeals = bundle.listCompleteSeals().stream()
                .filter(seal -> isOnWitness(bundle, seal.stream()))
                .toList();
        Set<Path> completeStreams = witnessSeals.stream()
                .map(seal -> bundle.getStreamPath(seal.stream()))
                .collect(Collectors.toSet());
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Path archive = scratch.resolve("archive");
            ZipWriter.writeDirectory(
                    outputDirectory,
                    file -> file.startsWith(evidenceDirectory) && !completeStreams.contains(file),
                    archive);
            return new StoredBundle(archives.storeFile(archive, ArchiveKind.RESULT), witnessSeals);
        }
    }

    /**
     * Recreates a stored bundle, byte for byte, as the evidence in {@code outputDirectory}.
     *
     * @throws IOException if any part of it is unavailable
     */
    public Bundle restoreBundle(String archiveDigest, Path outputDirectory) throws IOException, InterruptedException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Path evidenceDirectory = extractBundle(archiveDigest, scratch);
            restoreStreams(Bundle.open(evidenceDirectory), scratch.resolve("export"));
            return Bundle.open(Files.move(evidenceDirectory, outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY)));
        }
    }

    /** Lists the streams that the archive supplies, which are none if no witness supplies the archive. */
    public List<StreamId> listArchivedStreams(String archiveDigest) throws InterruptedException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Bundle bundle = Bundle.open(extractBundle(archiveDigest, scratch));
            return bundle.getRun().listStreams().stream()
                    .filter(stream -> Files.exists(bundle.getStreamPath(stream)))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    public void deleteStreams(String runId) throws IOException {
        witness.deleteRun(runId, timeout);
    }

    private Path extractBundle(String archiveDigest, ScratchDirectory scratch)
            throws IOException, InterruptedException {
        archives.fetchFile(archiveDigest, scratch.resolve("archive"));
        ArchiveExtractor.extractArchive(scratch.resolve("archive"), scratch.resolve("files"), Long.MAX_VALUE);
        return scratch.resolve("files").resolve(RunExecution.EVIDENCE_DIRECTORY);
    }

    /** The export may have read a range before a restore of the shard, and then holds its only copy. */
    private boolean isOnWitness(Bundle bundle, StreamId stream) {
        try {
            return witness.hasStreams(
                    bundle.getRun().runId(), Map.of(stream, Files.size(bundle.getStreamPath(stream))));
        } catch (IOException _) {
            return false;
        }
    }

    private void restoreStreams(Bundle bundle, Path exportDirectory) throws IOException {
        if (bundle.getRun().shardCount() > witness.getShardCount()) {
            throw new HttpStatusException(
                    409,
                    "run %s has evidence on %s shards, but the lab's config has only %s; its operator must put the others back"
                            .formatted(bundle.getRun().runId(), bundle.getRun().shardCount(), witness.getShardCount()));
        }
        List<StreamSeal> seals = bundle.listCompleteSeals().stream()
                .filter(seal -> Files.notExists(bundle.getStreamPath(seal.stream())))
                .toList();
        Bundle export = witness.exportBundle(bundle.getRun(), seals, exportDirectory, timeout);
        List<StreamSeal> exportedSeals = export.listCompleteSeals();
        for (StreamSeal seal : seals) {
            if (!exportedSeals.contains(seal)) {
                throw new MissingDataException("no witness node supplied all of stream " + seal.stream() + " of run "
                        + bundle.getRun().runId());
            }
            Files.move(export.getStreamPath(seal.stream()), bundle.getStreamPath(seal.stream()));
        }
    }
}
