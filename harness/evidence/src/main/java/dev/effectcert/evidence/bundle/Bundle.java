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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The evidence of a sealed run in a directory. Only verified records are read. Thread-safe. */
public final class Bundle implements EvidenceSource {
    public static final String INDEX_FILE = BundleIndex.INDEX_FILE;

    private final Path directory;
    private final BundleIndex index;
    private final RunDescription run;
    private final Map<StreamId, StreamFile> verifiedFiles = new ConcurrentHashMap<>();
    // Null in format 1.
    private final byte @Nullable [] scheduleJson;
    private @Nullable Plan plan;

    Bundle(Path directory, BundleIndex index, RunDescription run, byte @Nullable [] scheduleJson) {
        this.directory = directory;
        this.index = index;
        this.run = run;
        this.scheduleJson = scheduleJson;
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
        return new Bundle(
                directory,
                index,
                run,
                scheduleDigest == null ? null : readVerifiedFile(directory, BundleIndex.SCHEDULE_FILE, scheduleDigest));
    }

    @Override
    public synchronized Plan getPlan() {
        if (plan == null) {
            plan = scheduleJson == null
                    ? Plan.createEmpty(run.seed(), run.profile(), run.manifest())
                    : Plan.decodeSchedule(scheduleJson, run.profile(), run.manifest());
        }
        return plan;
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
        return scheduleJson != null;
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
        run.listStreams().parallelStream().forEach(this::getFile);
    }

    /**
     * Describes each file that was altered, removed or added since the export. A stream that was already defective
     * when it was exported is no alteration.
     */
    public List<String> findAlterations() throws IOException {
        List<String> alterations = run.listStreams().parallelStream()
                .flatMap(stream -> getFile(stream).alteration().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        Set<String> expectedNames = new HashSet<>(List.of(BundleIndex.INDEX_FILE, BundleIndex.RUN_FILE));
        if (scheduleJson != null) {
            expectedNames.add(BundleIndex.SCHEDULE_FILE);
        }
        run.listStreams().forEach(stream -> expectedNames.add(BundleIndex.getFileName(stream)));
        try (Stream<Path> files = Files.list(directory)) {
            files.map(file -> directory.relativize(file).toString())
                    .filter(name -> !expectedNames.contains(name))
                    .sorted()
                    .forEach(name -> alterations.add(name + " is not part of the bundle"));
        }
        return List.copyOf(alterations);
    }

    private StreamFile getFile(StreamId stream) {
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
