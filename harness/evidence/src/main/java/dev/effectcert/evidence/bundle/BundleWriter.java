package dev.effectcert.evidence.bundle;

import static dev.effectcert.evidence.stream.FileSync.syncPath;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.CorruptStreamException;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes a bundle durably, its streams in parallel. The index is written last, so a partial bundle does not open. Each
 * call continues the stream files of the previous one, and calls must not overlap.
 */
public final class BundleWriter {
    private static final int MAX_PARALLEL_STREAMS = 32;
    private static final int WRITE_BUFFER_BYTES = 1 << 18;
    private static final long ALL_BATCHES = Long.MAX_VALUE;
    // Frequent fsyncs would delay those of a witness on the same disk, and a single late one would delay the verdict.
    private static final int BYTES_PER_SYNC = 8 << 20;

    /** Supplies the content of streams. It is called concurrently for different streams. */
    @FunctionalInterface
    public interface StreamSupplier {
        /** Appends the next available batches to {@code chain} and {@code sink}, up to a total of {@code batchCount}. */
        void extendStream(HashChain chain, long batchCount, BatchSink sink) throws IOException;
    }

    private final Path directory;
    private final RunDescription run;
    private final byte[] scheduleJson;
    private final StoredSchedule schedule;
    private final Map<StreamId, HashChain> writtenChains = new ConcurrentHashMap<>();

    /** {@code scheduleJson} is the encoded schedule that the run executes. */
    public BundleWriter(Path directory, RunDescription run, byte[] scheduleJson) {
        this(directory, run.redactEnvironment(), scheduleJson, null);
    }

    private BundleWriter(
            Path directory, RunDescription redactedRun, byte[] scheduleJson, @Nullable StoredSchedule sharedSchedule) {
        this.directory = directory;
        run = redactedRun;
        this.scheduleJson = scheduleJson;
        schedule = sharedSchedule != null ? sharedSchedule : new StoredSchedule(run, scheduleJson);
    }

    /** Only for copying sealed streams: the bundle's schedule is empty, so it cannot be judged. */
    public BundleWriter(Path directory, RunDescription run) {
        this(directory, run, new byte[0]);
    }

    /** Writes a bundle with today's plan of {@code run}; see {@link #writeClosed}. */
    public static Bundle writeRecords(Path directory, RunDescription run, Map<StreamId, List<EvidenceRecord>> records)
            throws IOException {
        return new BundleWriter(directory, run, run.createPlan().encodeSchedule()).writeClosed(records);
    }

    /** Writes a bundle without a witness. Every stream is closed, and holds its entry of {@code records}. */
    public Bundle writeClosed(Map<StreamId, List<EvidenceRecord>> records) throws IOException {
        long writerId = 1;
        return writeGenerated((chain, _, sink) -> {
            for (EvidenceRecord record : records.getOrDefault(chain.getStream(), List.of())) {
                sink.acceptBatch(chain.createBatch(writerId, List.of(RecordCodec.encodeRecord(record))));
            }
            sink.acceptBatch(chain.createCloseBatch(writerId));
        });
    }

    /** Returns a writer for the streams of one task. It writes no index: that of the run lists the task. */
    public BundleWriter createTaskWriter(RunDescription.Task task, int memberCount) {
        return new BundleWriter(
                directory.resolve(RunDescription.formatTaskDirectory(task.number())),
                run.describeTask(task, memberCount),
                scheduleJson,
                schedule);
    }

    /** Completes the bundle of a run, given the results of the writers of all its tasks. */
    public Bundle writeTasks(Collection<Bundle> tasks) throws IOException {
        Files.createDirectories(directory);
        return writeIndex(createIndex(
                List.of(),
                List.of(),
                tasks.stream()
                        .map(Bundle::describeTask)
                        .sorted(Comparator.comparingInt(BundleIndex.TaskEntry::number))
                        .toList()));
    }

    public RunDescription getRun() {
        return run;
    }

    /** Continues the stream files that another writer has left, each from the end of its intact batches. */
    public void adoptFiles() throws IOException {
        for (StreamId stream : run.listStreams()) {
            Path file = directory.resolve(BundleIndex.getFileName(stream));
            HashChain chain = new HashChain(run.runId(), stream);
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                verifyPrefix(new BufferedInputStream(Channels.newInputStream(channel)), chain);
                channel.truncate(chain.getEndOffset());
            }
            writtenChains.put(stream, chain);
        }
    }

    /** Makes the next call write {@code stream} from its start. */
    public void discardStream(StreamId stream) {
        writtenChains.remove(stream);
    }

    /** Returns where the file of {@code stream} ends, if it has been written. */
    public Optional<StreamSeal> findWrittenEnd(StreamId stream) {
        return Optional.ofNullable(writtenChains.get(stream)).map(HashChain::toSeal);
    }

    /** Writes what the streams hold so far, and no index. The result reports every stream as having no seal. */
    public Bundle writeUnsealed(StreamSupplier supplier) throws IOException {
        return new Bundle(
                directory, createIndex(List.of(), writeStreams(supplier, _ -> ALL_BATCHES), null), run, schedule);
    }

    /**
     * Completes the bundle. A stream without an entry in {@code seals} is defective, but may hold acknowledged records, so
     * a bundle with a schedule gets all its available batches.
     */
    public Bundle writeSealed(List<StreamSeal> seals, StreamSupplier supplier) throws IOException {
        Map<StreamId, Long> batchCounts =
                seals.stream().collect(Collectors.toMap(StreamSeal::stream, StreamSeal::batchCount));
        List<StreamSeal> orderedSeals = run.listStreams().stream()
                .flatMap(stream -> seals.stream().filter(seal -> seal.stream().equals(stream)))
                .toList();
        long unsealedCount = scheduleJson.length == 0 ? 0 : ALL_BATCHES;
        List<StreamSeal> exported = writeStreams(supplier, stream -> batchCounts.getOrDefault(stream, unsealedCount));
        for (StreamId stream : run.listStreams()) {
            if (!batchCounts.containsKey(stream)) {
                syncPath(directory.resolve(BundleIndex.getFileName(stream)));
            }
        }
        BundleIndex index = createIndex(orderedSeals, exported, null);
        if (run.task() == null) {
            return writeIndex(index);
        }
        syncPath(directory);
        return new Bundle(directory, index, run, schedule);
    }

    /** Writes a bundle without a witness, and seals each stream where {@code supplier} ends it. */
    public Bundle writeGenerated(StreamSupplier supplier) throws IOException {
        return writeSealed(writeStreams(supplier, _ -> ALL_BATCHES), supplier);
    }

    private static void verifyPrefix(InputStream input, HashChain chain) throws IOException {
        try {
            for (Batch batch = Batch.readBatch(input, 0);
                    batch != null;
                    batch = Batch.readBatch(input, chain.getEndOffset())) {
                chain.verifyBatch(batch);
            }
        } catch (CorruptStreamException _) {
            // The witness may still supply the rest.
        }
    }

    private BundleIndex createIndex(
            List<StreamSeal> seals, List<StreamSeal> exported, @Nullable List<BundleIndex.TaskEntry> tasks) {
        return new BundleIndex(
                BundleIndex.selectFormatVersion(run.harnessVersion()),
                BundleIndex.RECORD_VERSION,
                Sha256.digestBytes(Json.encode(run)),
                Sha256.digestBytes(scheduleJson),
                seals,
                exported,
                tasks);
    }

    private Bundle writeIndex(BundleIndex index) throws IOException {
        syncPath(Files.write(directory.resolve(BundleIndex.RUN_FILE), Json.encode(run)));
        syncPath(Files.write(directory.resolve(BundleIndex.SCHEDULE_FILE), scheduleJson));
        syncPath(Files.write(directory.resolve(BundleIndex.INDEX_FILE), Json.encode(index)));
        syncPath(directory);
        syncPath(directory.resolve(".."));
        return Bundle.open(directory);
    }

    private List<StreamSeal> writeStreams(StreamSupplier supplier, ToLongFunction<StreamId> batchCounts)
            throws IOException {
        Files.createDirectories(directory);
        List<StreamSeal> exported = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_STREAMS)) {
            List<Future<StreamSeal>> results = run.listStreams().stream()
                    .map(stream ->
                            executor.submit(() -> writeStream(stream, batchCounts.applyAsLong(stream), supplier)))
                    .toList();
            try {
                for (Future<StreamSeal> result : results) {
                    exported.add(result.get());
                }
            } finally {
                // After a failure or an interrupt, closing the executor would wait for each unavailable replica.
                executor.shutdownNow();
            }
        } catch (ExecutionException e) {
            throw new IOException("cannot write the bundle in " + directory + ": " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing the bundle in " + directory);
        }
        return exported;
    }

    private StreamSeal writeStream(StreamId stream, long batchCount, StreamSupplier supplier) throws IOException {
        // Removed while in use: after a failed write the chain is ahead of its file, so the next call starts again.
        HashChain chain = writtenChains.remove(stream);
        if (chain == null || chain.getBatchCount() > batchCount) {
            chain = new HashChain(run.runId(), stream);
        }
        boolean append = chain.getBatchCount() > 0;
        long startOffset = chain.getEndOffset();
        try (FileOutputStream file = new FileOutputStream(
                directory.resolve(BundleIndex.getFileName(stream)).toFile(), append)) {
            OutputStream output = new BufferedOutputStream(file, WRITE_BUFFER_BYTES);
            if (chain.getBatchCount() < batchCount) {
                supplier.extendStream(chain, batchCount, batch -> output.write(batch.getBytes()));
            }
            output.flush();
            if (batchCount != ALL_BATCHES || chain.getEndOffset() / BYTES_PER_SYNC > startOffset / BYTES_PER_SYNC) {
                file.getFD().sync();
            }
        }
        writtenChains.put(stream, chain);
        return chain.toSeal();
    }
}
