package dev.effectcert.evidence.bundle;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The evidence of a run or of one task in a directory. A run's streams are read through {@link #listTasks}, and only verified records are. Thread-safe. */
public final class Bundle implements EvidenceSource {
    public static final String INDEX_FILE = BundleIndex.INDEX_FILE;

    private final Path directory;
    private final BundleIndex index;
    private final RunDescription run;
    private final Map<StreamId, StreamFile> verifiedFiles = new ConcurrentHashMap<>();
    private final StoredSchedule schedule;
    private final List<Bundle> tasks;

    Bundle(Path directory, BundleIndex index, RunDescription run, StoredSchedule schedule) {
        this.directory = directory;
        this.index = index;
        this.run = run;
        this.schedule = schedule;
        tasks = Stream.ofNullable(index.tasks())
                .flatMap(List::stream)
                .map(task -> new Bundle(
                        directory.resolve(RunDescription.formatTaskDirectory(task.number())),
                        index.selectTask(task),
                        run.describeTask(
                                new RunDescription.Task(
                                        task.number(), task.hasMainDeployment(), task.hasServiceAgent()),
                                task.agentCount()),
                        schedule))
                .toList();
    }

    /**
     * Opens the {@code evidence} directory of a run's output.
     *
     * @throws InvalidBundleException naming the file, if the index, run description or schedule is missing or altered
     */
    public static Bundle open(Path directory) throws IOException {
        BundleIndex index = BundleIndex.parseIndex(readFile(directory, BundleIndex.INDEX_FILE));
        byte[] runJson = readVerifiedFile(directory, BundleIndex.RUN_FILE, index.runDigest());
        String scheduleDigest = index.scheduleDigest();
        RunDescription run = Json.MAPPER.readValue(runJson, RunDescription.class);
        index.checkFormatVersion(run.harnessVersion());
        byte[] scheduleJson =
                scheduleDigest == null ? null : readVerifiedFile(directory, BundleIndex.SCHEDULE_FILE, scheduleDigest);
        return new Bundle(directory, index, run, new StoredSchedule(run, scheduleJson));
    }

    @Override
    public List<Bundle> listTasks() {
        return index.tasks() == null ? List.of(this) : tasks;
    }

    @Override
    public Plan getPlan() {
        return schedule.getPlan();
    }

    @Override
    public RunDescription getRun() {
        return run;
    }

    @Override
    public String getDigest() {
        return Sha256.digestBytes(Json.encode(index));
    }

    @Override
    public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
        return getFile(stream).readRecords(consumer).or(() -> findSealDefect(stream));
    }

    @Override
    public Optional<String> scanStream(
            StreamId stream, RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        return getFile(stream).scanRecords(filter, consumers).or(() -> findSealDefect(stream));
    }

    /** Returns false for the evidence of an earlier release. It lacks records that today's rules need, so it must not be judged. */
    public boolean hasCurrentFormat() {
        return index.formatVersion() == BundleIndex.FORMAT_VERSION;
    }

    /** Returns false for format 1, whose plan is empty. */
    public boolean hasStoredSchedule() {
        return schedule.isPresent();
    }

    /** Lists the seals of the streams that their writers closed and that were exported in full. Reads no stream. */
    public List<StreamSeal> listCompleteSeals() {
        return index.seals().stream()
                .filter(seal -> findSealDefect(seal.stream()).isEmpty())
                .toList();
    }

    /** Lists where each stream's file ends. Reads no stream. */
    public List<StreamSeal> listExportedEnds() {
        return index.exported();
    }

    public Path getStreamPath(StreamId stream) {
        return directory.resolve(BundleIndex.getFileName(stream));
    }

    /** Checks the hash chains now instead of on the first read. Each read still returns its stream's defect. */
    public void hashStreams() {
        listTasks().parallelStream()
                .forEach(task -> task.listOwnStreams().parallelStream().forEach(task::getFile));
    }

    /**
     * Describes each file that was altered, removed or added since the export. A stream that was already defective
     * when it was exported is no alteration.
     */
    public List<String> findAlterations() throws IOException {
        hashStreams();
        List<String> alterations = listOwnStreams().stream()
                .flatMap(stream -> getFile(stream).alteration().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        Set<String> expectedNames = new HashSet<>();
        if (run.task() == null) {
            expectedNames.addAll(List.of(BundleIndex.INDEX_FILE, BundleIndex.RUN_FILE));
            if (schedule.isPresent()) {
                expectedNames.add(BundleIndex.SCHEDULE_FILE);
            }
        }
        listOwnStreams().forEach(stream -> expectedNames.add(BundleIndex.getFileName(stream)));
        for (Bundle task : tasks) {
            String name = directory.relativize(task.directory).toString();
            expectedNames.add(name);
            if (Files.isDirectory(task.directory)) {
                task.findAlterations().forEach(alteration -> alterations.add(name + "/" + alteration));
            } else {
                alterations.add(name + " is missing");
            }
        }
        try (Stream<Path> files = Files.list(directory)) {
            files.map(file -> directory.relativize(file).toString())
                    .filter(name -> !expectedNames.contains(name))
                    .sorted()
                    .forEach(name -> alterations.add(name + " is not part of the bundle"));
        }
        return List.copyOf(alterations);
    }

    /** Returns whether each stream of this task has a seal, and was exported up to it. Reads no stream. */
    public boolean isExportedInFull() {
        return run.listStreams().stream()
                .allMatch(stream -> index.findSeal(stream)
                        .filter(index.exported()::contains)
                        .isPresent());
    }

    /** Returns whether a stream of any task lacks a part of what its seal covers. Reads no stream. */
    public boolean lacksSealedBatches() {
        return listTasks().stream().anyMatch(task -> !task.index.exported().containsAll(task.index.seals()));
    }

    BundleIndex.TaskEntry describeTask() {
        RunDescription.Task task = Objects.requireNonNull(run.task());
        return new BundleIndex.TaskEntry(
                task.number(),
                run.agentCount(),
                task.hasMainDeployment(),
                task.hasServiceAgent(),
                index.seals(),
                index.exported());
    }

    private List<StreamId> listOwnStreams() {
        return index.tasks() == null ? run.listStreams() : List.of();
    }

    private StreamFile getFile(StreamId stream) {
        if (index.tasks() != null) {
            throw new IllegalStateException("the streams of run " + run.runId() + " are read through listTasks()");
        }
        // Not computeIfAbsent: a fork-join thread that waits for its subtasks may run another call of this method.
        StreamFile file = verifiedFiles.get(stream);
        if (file == null) {
            file = StreamFile.verifyFile(directory, index, run.runId(), stream);
            verifiedFiles.put(stream, file);
        }
        return file;
    }

    private Optional<String> findSealDefect(StreamId stream) {
        StreamSeal seal = index.findSeal(stream).orElse(null);
        if (seal == null) {
            return Optional.of("stream " + stream + " has no seal in " + BundleIndex.INDEX_FILE);
        }
        if (!index.exported().contains(seal)) {
            return Optional.of(
                    "the witness did not supply stream " + stream + " as sealed in " + BundleIndex.INDEX_FILE);
        }
        return seal.closedByWriter() ? Optional.empty() : Optional.of("stream " + stream + UNCLOSED_STREAM_DEFECT);
    }

    private static byte[] readVerifiedFile(Path directory, String name, String expectedDigest) throws IOException {
        byte[] content = readFile(directory, name);
        if (!Sha256.digestBytes(content).equals(expectedDigest)) {
            throw new InvalidBundleException(name + " does not match its digest in " + BundleIndex.INDEX_FILE);
        }
        return content;
    }

    private static byte[] readFile(Path directory, String name) throws IOException {
        try {
            return Files.readAllBytes(directory.resolve(name));
        } catch (NoSuchFileException e) {
            throw new InvalidBundleException(name + " is missing from " + directory, e);
        }
    }
}
