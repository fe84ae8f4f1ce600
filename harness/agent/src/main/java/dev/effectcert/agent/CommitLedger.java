package dev.effectcert.agent;

import dev.effectcert.agent.api.TaskEndpoints.CommitChanges;
import dev.effectcert.agent.api.TaskEndpoints.CommitCursor;
import dev.effectcert.agent.api.task.StreamCommit;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many batches of each stream the witness has acknowledged to this agent, until their run is released. A shard that was restored
 * cannot tell what it has lost, so only this shows the loss. A file of each run keeps it across a restart. Thread-safe.
 */
final class CommitLedger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLedger.class);
    private static final String FILE_NAME = "commits.json";
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);

    private record Key(TaskId task, StreamId stream) {}

    private record Entry(StreamCommit commit, long version) {}

    private final Path dataDirectory;
    private final long instanceId = new SecureRandom().nextLong() | 1;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("commit-ledger").factory());
    // A disk that hangs must not block the lanes, so the files have a lock of their own.
    private final Object fileLock = new Object();

    // These three are guarded by this. The entries are in the order of their versions.
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();
    private final Set<String> changedRunIds = new HashSet<>();
    private long version;

    /** Loads the files of the runs in {@code dataDirectory}. */
    CommitLedger(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        try (Stream<Path> runDirectories = Files.list(dataDirectory)) {
            runDirectories
                    .map(run -> run.resolve(FILE_NAME))
                    .filter(Files::exists)
                    .forEach(this::loadFile);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + dataDirectory, e);
        }
        var _ = writer.scheduleWithFixedDelay(this::writeFiles, 0, WRITE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    synchronized void addCommit(StreamCommit commit) {
        entries.putLast(new Key(commit.task(), commit.stream()), new Entry(commit, ++version));
        changedRunIds.add(commit.task().runId());
    }

    /** Lists all commits if {@code cursor} is that of another process. */
    synchronized CommitChanges listChanges(CommitCursor cursor) {
        long knownVersion = cursor.instanceId() == instanceId ? cursor.version() : 0;
        return new CommitChanges(
                entries.sequencedValues().reversed().stream()
                        .takeWhile(entry -> entry.version() > knownVersion)
                        .map(Entry::commit)
                        .toList(),
                new CommitCursor(instanceId, version));
    }

    /** The run's file is not written after this returns. None of its tasks may be running. */
    void removeRun(String runId) {
        synchronized (fileLock) {
            synchronized (this) {
                entries.keySet().removeIf(key -> key.task().runId().equals(runId));
                changedRunIds.remove(runId);
            }
        }
    }

    @Override
    public void close() {
        writer.shutdown();
        writeFiles();
    }

    /** It does not fsync, which would delay a witness on the same disk. An older file still shows any older loss. */
    private void writeFiles() {
        synchronized (fileLock) {
            takeChangedRuns().forEach((runId, commits) -> {
                Path file = dataDirectory.resolve(runId).resolve(FILE_NAME);
                try {
                    Path pendingFile = Files.write(file.resolveSibling(FILE_NAME + ".pending"), Json.encode(commits));
                    Files.move(pendingFile, file, StandardCopyOption.ATOMIC_MOVE);
                } catch (IOException e) {
                    LOG.warn("Cannot write {}: {}", file, e.toString());
                }
            });
        }
    }

    private synchronized Map<String, List<StreamCommit>> takeChangedRuns() {
        Map<String, List<StreamCommit>> commitsByRun = entries.values().stream()
                .map(Entry::commit)
                .filter(commit -> changedRunIds.contains(commit.task().runId()))
                .collect(Collectors.groupingBy(commit -> commit.task().runId()));
        changedRunIds.clear();
        return commitsByRun;
    }

    private void loadFile(Path file) {
        try {
            List.of(Json.MAPPER.readValue(file.toFile(), StreamCommit[].class)).forEach(this::addCommit);
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
        }
    }
}
