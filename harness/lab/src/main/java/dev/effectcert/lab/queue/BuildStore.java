package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.queue.BuildRecord.State;
import dev.effectcert.transport.HttpStatusException;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The lab's builds in the registry, for one epoch. An archive that has expired is never used again, so a deletion that is
 * delayed, or sent by a deposed coordinator, cannot remove a later upload of the same build. Thread-safe.
 */
public final class BuildStore {
    private static final String RECORD_PREFIX = "lab-build-record/";
    private static final String BUILD_PREFIX = "lab-build/";
    private static final DocumentFormat<BuildRecord> RECORD_FORMAT = new DocumentFormat<>(BuildRecord.class, 1);
    private static final DocumentFormat<Build> BUILD_FORMAT = new DocumentFormat<>(Build.class, 1);

    private record BuildKey(String team, String buildId) {}

    private final RegistrySession session;
    private final RunStore runs;
    private final Map<String, BuildRecord> unexpiredRecords = new ConcurrentHashMap<>();
    private final Set<String> expiredDigests = ConcurrentHashMap.newKeySet();
    private final Map<BuildKey, Integer> expiryCounts = new ConcurrentHashMap<>();

    /** A cancellation records no time, so this epoch remembers when it last saw each build in use. */
    private final Map<String, Instant> lastUsesByDigest = new ConcurrentHashMap<>();

    public BuildStore(RegistrySession session, RunStore runs) {
        this.session = session;
        this.runs = runs;
        session.loadValues(RECORD_PREFIX, RECORD_FORMAT, this::indexRecord);
    }

    /** Returns a text for the build's archive to contain, which makes it differ from expired ones and other teams'. */
    public String getArchiveLabel(String team, String buildId) {
        return team + " " + buildId + " " + expiryCounts.getOrDefault(new BuildKey(team, buildId), 0);
    }

    public boolean hasArchive(String archiveDigest) {
        return unexpiredRecords.containsKey(archiveDigest);
    }

    /** Records the archive of {@code build} before it is stored, or restarts its retention. */
    public synchronized void reserveArchive(String team, Build build, long byteCount) {
        String digest = build.archiveDigest();
        requireUnexpired(digest);
        State state = Optional.ofNullable(unexpiredRecords.get(digest))
                .map(BuildRecord::state)
                .orElse(State.RESERVED);
        writeRecord(new BuildRecord(team, build.buildId(), digest, byteCount, Instant.now(), state));
    }

    /** Makes {@code build} available to runs, once a majority holds its reserved archive. */
    public synchronized void commitBuild(Build build) {
        String digest = build.archiveDigest();
        requireUnexpired(digest);
        BuildRecord reserved = Objects.requireNonNull(unexpiredRecords.get(digest));
        if (reserved.state() == State.RESERVED) {
            session.putImmutableValue(BUILD_PREFIX + digest, BUILD_FORMAT.encodeValue(build));
            writeRecord(reserved.withState(State.STORED));
        }
    }

    public Optional<Build> findBuild(String team, String buildId) {
        return listStoredRecords()
                .filter(stored -> stored.team().equals(team) && stored.buildId().equals(buildId))
                .max(Comparator.comparing(BuildRecord::uploadedAt))
                .map(stored -> getBuild(stored.archiveDigest()));
    }

    public Build getBuild(String archiveDigest) {
        return BUILD_FORMAT.decodeValue(session.getImmutableValue(BUILD_PREFIX + archiveDigest));
    }

    public Optional<Build> findPreviousBuild(RunSpec spec) {
        return Optional.ofNullable(spec.previousArchiveDigest()).map(this::getBuild);
    }

    /** Queues a run, unless its build has expired since it was found. */
    public synchronized RunRecord queueRun(RunSpec spec) {
        spec.streamArchiveDigests().forEach(this::requireUnexpired);
        return runs.addRun(spec);
    }

    /** Expires the builds that no run has needed, and no team has uploaded, since {@code threshold}. */
    public synchronized void expireBuilds(Instant threshold) {
        runs.listUnfinishedRuns()
                .flatMap(run -> run.spec().streamArchiveDigests())
                .forEach(digest -> lastUsesByDigest.put(digest, Instant.now()));
        lastUsesByDigest.values().removeIf(threshold::isAfter);
        Set<String> neededDigests = Stream.concat(
                        runs.listUnfinishedRuns(),
                        runs.listRuns().filter(run -> !getLastUse(run).isBefore(threshold)))
                .flatMap(run -> run.spec().streamArchiveDigests())
                .collect(Collectors.toSet());
        for (BuildRecord build : unexpiredRecords.values()) {
            if (build.uploadedAt().isBefore(threshold)
                    && !neededDigests.contains(build.archiveDigest())
                    && !lastUsesByDigest.containsKey(build.archiveDigest())) {
                writeRecord(build.withState(State.EXPIRED));
            }
        }
    }

    public Set<String> listStoredDigests() {
        return listStoredRecords().map(BuildRecord::archiveDigest).collect(Collectors.toSet());
    }

    /** Returns whether {@code archiveDigest} has expired, both in the indexes and in the registry. */
    public boolean confirmExpiry(String archiveDigest) {
        return expiredDigests.contains(archiveDigest)
                && session.readValue(RECORD_PREFIX + archiveDigest, RECORD_FORMAT)
                        .filter(build -> build.state() == State.EXPIRED)
                        .isPresent();
    }

    public Map<String, Long> sumBytesByTeam() {
        return unexpiredRecords.values().stream()
                .collect(Collectors.toMap(BuildRecord::team, BuildRecord::byteCount, Long::sum));
    }

    private static Instant getLastUse(RunRecord run) {
        return run.completion() == null
                ? run.spec().queuedAt()
                : run.completion().finishedAt();
    }

    private Stream<BuildRecord> listStoredRecords() {
        return unexpiredRecords.values().stream().filter(build -> build.state() == State.STORED);
    }

    private void requireUnexpired(String archiveDigest) {
        if (expiredDigests.contains(archiveDigest)) {
            throw new HttpStatusException(503, "archive " + archiveDigest + " expired during the request");
        }
    }

    private void writeRecord(BuildRecord build) {
        session.putValue(RECORD_PREFIX + build.archiveDigest(), RECORD_FORMAT.encodeValue(build));
        indexRecord(build);
    }

    private void indexRecord(BuildRecord build) {
        if (build.state() == State.EXPIRED) {
            unexpiredRecords.remove(build.archiveDigest());
            expiredDigests.add(build.archiveDigest());
            expiryCounts.merge(new BuildKey(build.team(), build.buildId()), 1, Integer::sum);
        } else {
            unexpiredRecords.put(build.archiveDigest(), build);
        }
    }
}
