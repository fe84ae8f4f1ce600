package dev.effectcert.lab.store;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.reader.StreamInspector;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * Keeps judged bundles on the witness nodes without storing a batch twice, so that a run whose evidence has filled their disks still
 * fits. A majority holds every batch of a complete stream until the purge, and its seal fixes every byte. An archive holds the rest of
 * the bundle: the index, the end of a defective stream that no majority holds, and any stream that its shard has lost. Blocking and thread-safe.
 */
public record BundleStore(ArchiveStore archives, WitnessClient witness, Duration timeout, Path scratchParent) {
    /** {@code witnessBytes} maps the run id of each task, and then a stream, to the number of its first bytes that the archive leaves to the witness nodes. */
    public record StoredBundle(String archiveDigest, Map<String, Map<StreamId, Long>> witnessBytes) {}

    /** Stores {@code bundle}, the evidence in {@code outputDirectory}. */
    public StoredBundle storeBundle(Bundle bundle, Path outputDirectory) throws IOException, InterruptedException {
        List<String> alterations = bundle.findAlterations();
        if (!alterations.isEmpty()) {
            // The witness would restore other bytes than those that were judged.
            throw new IOException("the coordinator's copy of the evidence changed after the export: " + alterations);
        }
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent);
                StreamInspector inspector = witness.openInspector()) {
            Path copyDirectory =
                    Files.createDirectories(scratch.resolve("files").resolve(RunExecution.EVIDENCE_DIRECTORY));
            Path evidenceDirectory = outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY);
            UnaryOperator<Path> copies = file -> copyDirectory.resolve(evidenceDirectory.relativize(file));
            Map<String, Map<StreamId, Long>> witnessBytes = new HashMap<>();
            Set<Path> omittedFiles = new HashSet<>();
            for (Bundle task : bundle.listTasks()) {
                Map<StreamId, Long> byteCounts = writeTails(task, inspector, copies);
                for (StreamSeal seal : task.listCompleteSeals()) {
                    long byteCount = Files.size(task.getStreamPath(seal.stream()));
                    if (isOnWitness(task, seal.stream(), byteCount, inspector)) {
                        byteCounts.put(seal.stream(), byteCount);
                    }
                }
                witnessBytes.put(task.getRun().runId(), byteCounts);
                byteCounts.keySet().forEach(stream -> omittedFiles.add(task.getStreamPath(stream)));
            }
            try (Stream<Path> files = Files.walk(evidenceDirectory)) {
                for (Path file : files.filter(Files::isRegularFile)
                        .filter(file -> !omittedFiles.contains(file))
                        .toList()) {
                    Files.copy(file, createParent(copies.apply(file)));
                }
            }
            Path archive = scratch.resolve("archive");
            ZipWriter.writeDirectory(scratch.resolve("files"), _ -> true, archive);
            return new StoredBundle(archives.storeFile(archive, ArchiveKind.RESULT), witnessBytes);
        }
    }

    /** Writes the tail of each defective stream whose start a majority holds, and returns the offsets of those tails. */
    private static Map<StreamId, Long> writeTails(Bundle bundle, StreamInspector inspector, UnaryOperator<Path> copies)
            throws IOException {
        Set<StreamId> defectiveStreams = new HashSet<>(bundle.getRun().listStreams());
        bundle.listCompleteSeals().forEach(seal -> defectiveStreams.remove(seal.stream()));
        Map<StreamId, Long> writerIds = new HashMap<>();
        for (StreamId stream : defectiveStreams) {
            try (InputStream input = Files.newInputStream(bundle.getStreamPath(stream))) {
                Batch firstBatch = Batch.readBatch(input, 0);
                if (firstBatch != null) {
                    writerIds.put(stream, firstBatch.getWriterId());
                }
            }
        }
        String runId = bundle.getRun().runId();
        Map<StreamId, Long> offsets = new HashMap<>();
        for (Map.Entry<StreamId, Long> prefix :
                inspector.measureReplicatedBytes(runId, writerIds).entrySet()) {
            if (prefix.getValue() > 0) {
                Path source = bundle.getStreamPath(prefix.getKey());
                offsets.put(
                        prefix.getKey(),
                        new StreamTail(createParent(copies.apply(source)))
                                .writeTail(source, runId, prefix.getKey(), prefix.getValue()));
            }
        }
        return offsets;
    }

    /**
     * Recreates a stored bundle, byte for byte, as the evidence in {@code outputDirectory}.
     *
     * @throws IOException if any part of it is unavailable
     */
    public Bundle restoreBundle(String archiveDigest, Path outputDirectory) throws IOException, InterruptedException {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            Path evidenceDirectory = extractBundle(archiveDigest, scratch);
            for (Bundle task : Bundle.open(evidenceDirectory).listTasks()) {
                restoreStreams(task, scratch.resolve("export-" + task.getRun().runId()));
            }
            return Bundle.open(Files.move(evidenceDirectory, outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY)));
        }
    }

    /** Lists the streams of a run without tasks that the archive supplies whole, which are none if no witness supplies the archive. */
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

    private static Path createParent(Path file) throws IOException {
        PathUtils.createParentDirectories(file);
        return file;
    }

    private Path extractBundle(String archiveDigest, ScratchDirectory scratch)
            throws IOException, InterruptedException {
        archives.fetchFile(archiveDigest, scratch.resolve("archive"));
        ArchiveExtractor.extractArchive(scratch.resolve("archive"), scratch.resolve("files"), Long.MAX_VALUE);
        return scratch.resolve("files").resolve(RunExecution.EVIDENCE_DIRECTORY);
    }

    /** The export may have read a range before a restore of the shard, and then holds its only copy. */
    private static boolean isOnWitness(Bundle bundle, StreamId stream, long byteCount, StreamInspector inspector) {
        try {
            return inspector.hasStreams(bundle.getRun().runId(), Map.of(stream, byteCount));
        } catch (IOException _) {
            return false;
        }
    }

    private void restoreStreams(Bundle bundle, Path exportDirectory) throws IOException {
        List<StreamSeal> seals = new ArrayList<>();
        for (StreamSeal end : bundle.listExportedEnds()) {
            Path file = bundle.getStreamPath(end.stream());
            if (Files.notExists(file)) {
                seals.add(new StreamTail(file).readPrefixSeal().orElse(end));
            }
        }
        // The archive has the streams of a shard that was removed before the verdict.
        if (seals.stream().anyMatch(seal -> seal.stream().shard() >= witness.getShardCount())) {
            throw new HttpStatusException(
                    409,
                    "run %s has evidence on %s shards, but the lab's config has only %s; its operator must put the others back"
                            .formatted(bundle.getRun().runId(), bundle.getRun().shardCount(), witness.getShardCount()));
        }
        Bundle export = witness.exportBundle(bundle.getRun(), seals, exportDirectory, timeout);
        Set<StreamSeal> exportedSeals = Set.copyOf(export.listExportedEnds());
        for (StreamSeal seal : seals) {
            if (!exportedSeals.contains(seal)) {
                throw new MissingDataException("no witness node supplied all of stream " + seal.stream() + " of run "
                        + bundle.getRun().runId());
            }
            Files.move(export.getStreamPath(seal.stream()), createParent(bundle.getStreamPath(seal.stream())));
            new StreamTail(bundle.getStreamPath(seal.stream())).mergeTail();
        }
    }
}
