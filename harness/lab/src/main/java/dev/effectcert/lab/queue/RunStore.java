package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.verdict.Verdict;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lab's runs in the registry, for one epoch. They are read from indexes in memory, so that the cost of scheduling and of
 * a status request does not depend on the number of finished runs. Thread-safe; reads do not wait for writes.
 */
public final class RunStore {
    private static final String RUN_PREFIX = "lab-run/";
    private static final String PROFILE_PREFIX = "lab-profile/";

    private static final DocumentFormat<Profile> PROFILE_FORMAT = new DocumentFormat<>(Profile.class, 1);

    private record RequestKey(String team, String idempotencyKey) {}

    private final RegistrySession session;
    private final Map<String, RunRecord> runs = new ConcurrentHashMap<>();
    private final NavigableSet<RunSpec> specsNewestFirst = new ConcurrentSkipListSet<>(RunSpec.OLDEST_FIRST.reversed());
    private final Map<RequestKey, RunSpec> specsByRequestKey = new ConcurrentHashMap<>();
    private final Map<String, Instant> lastStartsByTeam = new ConcurrentHashMap<>();
    private final Map<String, Long> resultBytesByTeam = new ConcurrentHashMap<>();
    // Iteration sees a snapshot, so it cannot miss both a run that finishes and the rerun that was queued before.
    private final Set<String> unfinishedIds = new CopyOnWriteArraySet<>();

    private volatile Consumer<String> writeListener = _ -> {};

    public RunStore(RegistrySession session) {
        this.session = session;
        session.loadValues(RUN_PREFIX, RunRecord.FORMAT, this::indexRun);
    }

    /** {@code listener} receives the id of each run whose record has been written, and must not block. */
    public void setWriteListener(Consumer<String> listener) {
        writeListener = listener;
    }

    public Stream<RunRecord> listRuns() {
        return runs.values().stream();
    }

    public Stream<RunRecord> listRuns(RunState state) {
        return (state.isFinal() ? listRuns() : listUnfinishedRuns()).filter(run -> run.getState() == state);
    }

    public Stream<RunRecord> listRunsOnAgents() {
        return listUnfinishedRuns().filter(run -> run.getState().holdsAgents());
    }

    /** Lists the runs that were not in a final state at the time of the call. */
    public Stream<RunRecord> listUnfinishedRuns() {
        return unfinishedIds.stream().map(this::getRun);
    }

    /** Lazily lists the runs that are older than {@code cursor}, or all if it is null, newest first. */
    public Stream<RunRecord> listRunsBefore(@Nullable RunRecord cursor) {
        return (cursor == null ? specsNewestFirst : specsNewestFirst.tailSet(cursor.spec(), false))
                .stream().map(spec -> getRun(spec.runId()));
    }

    /** Lists the queued runs in the order of their admission. */
    public List<RunRecord> listQueue() {
        return FairQueue.orderQueue(listUnfinishedRuns().toList(), lastStartsByTeam);
    }

    public Optional<RunRecord> findRun(String runId) {
        return Optional.ofNullable(runs.get(runId));
    }

    public RunRecord getRun(String runId) {
        return findRun(runId).orElseThrow();
    }

    public Optional<RunSpec> findSubmission(String team, String idempotencyKey) {
        return Optional.ofNullable(specsByRequestKey.get(new RequestKey(team, idempotencyKey)));
    }

    public Map<String, Long> getResultBytesByTeam() {
        return Collections.unmodifiableMap(resultBytesByTeam);
    }

    /** Asks the registry, not the indexes, whether the run has purged {@code archiveDigest}. */
    public boolean confirmPurge(String runId, String archiveDigest) {
        return session.readValue(RUN_PREFIX + runId, RunRecord.FORMAT).stream()
                .flatMap(RunRecord::listPurgedArchives)
                .anyMatch(archiveDigest::equals);
    }

    /** Asks the registry, not the indexes, whether the run's evidence is purged. */
    public boolean confirmPurge(String runId) {
        return session.readValue(RUN_PREFIX + runId, RunRecord.FORMAT)
                .filter(run -> run.archives().evidencePurged())
                .isPresent();
    }

    /** Ends the epoch and throws if the registry's records differ from the indexes. Another registry can have an equal lease. */
    public synchronized void confirmRecords() {
        Set<String> indexed = listRuns()
                .map(RunRecord.FORMAT::encodeValue)
                // UTF-8 replaces half of a surrogate pair, which a truncated text can end with.
                .map(json -> new String(json.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8))
                .collect(Collectors.toSet());
        Set<String> stored = session.readValues(RUN_PREFIX, RunRecord.FORMAT)
                .map(RunRecord.FORMAT::encodeValue)
                .collect(Collectors.toSet());
        if (!stored.equals(indexed)) {
            session.closeSession();
            throw new HttpStatusException(
                    503, "the epoch has ended, because the registry holds other records of runs than this coordinator");
        }
    }

    /** Queues a run unless its id exists. */
    public synchronized RunRecord addRun(RunSpec spec) {
        return findRun(spec.runId()).orElseGet(() -> writeRun(RunRecord.createQueued(spec)));
    }

    /** Returns the rerun of {@code runId}. It is queued unless it exists or the run's cancellation has been requested. */
    public synchronized Optional<RunRecord> addRerun(String runId) {
        RunRecord run = getRun(runId);
        return run.cancelRequested()
                ? findRerun(run)
                : Optional.of(addRun(run.spec().createRerun()));
    }

    /** Cancels the run and its reruns, as far as {@link RunRecord#withCancellation} allows, and returns the last of them. */
    public synchronized RunRecord cancelRun(String runId, String team) {
        RunRecord run = updateRun(runId, stored -> stored.withCancellation(team));
        return findRerun(run).map(rerun -> cancelRun(rerun.getId(), team)).orElse(run);
    }

    public synchronized RunRecord updateRun(String runId, UnaryOperator<RunRecord> change) {
        RunRecord stored = getRun(runId);
        RunRecord changed = change.apply(stored);
        return changed.equals(stored) ? changed : writeRun(changed);
    }

    public void recordPublication(Verdict verdict) {
        updateRun(
                verdict.runId(),
                run -> run.withPublication(Completion.summarizeVerdict(verdict, null, null, List.of())));
    }

    /** Like {@link #updateRun}, but {@code change} also gets a run that does not exist, as empty. */
    public synchronized void restoreRun(String runId, Function<Optional<RunRecord>, RunRecord> change) {
        writeRun(change.apply(findRun(runId)));
    }

    /** Returns the digest under which {@code profile} is stored. */
    public String addProfile(Profile profile) {
        String digest = Sha256.digestBytes(Json.encode(profile));
        session.putImmutableValue(PROFILE_PREFIX + digest, PROFILE_FORMAT.encodeValue(profile));
        return digest;
    }

    public Profile getProfile(String digest) {
        return PROFILE_FORMAT.decodeValue(session.getImmutableValue(PROFILE_PREFIX + digest));
    }

    private Optional<RunRecord> findRerun(RunRecord run) {
        return findRun(run.spec().getRerunId());
    }

    private RunRecord writeRun(RunRecord run) {
        session.putValue(RUN_PREFIX + run.getId(), RunRecord.FORMAT.encodeValue(run));
        indexRun(run);
        writeListener.accept(run.getId());
        return run;
    }

    private void indexRun(RunRecord run) {
        RunRecord previous = runs.put(run.getId(), run);
        resultBytesByTeam.merge(
                run.getTeam(), run.getResultBytes() - (previous == null ? 0 : previous.getResultBytes()), Long::sum);
        specsNewestFirst.add(run.spec());
        if (run.spec().idempotencyKey() != null) {
            specsByRequestKey.put(new RequestKey(run.getTeam(), run.spec().idempotencyKey()), run.spec());
        }
        if (run.allocation() != null) {
            lastStartsByTeam.merge(
                    run.getTeam(), run.allocation().startedAt(), BinaryOperator.maxBy(Instant::compareTo));
        }
        if (run.getState().isFinal()) {
            unfinishedIds.remove(run.getId());
        } else {
            unfinishedIds.add(run.getId());
        }
    }
}
