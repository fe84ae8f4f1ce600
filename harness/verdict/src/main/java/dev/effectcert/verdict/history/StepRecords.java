package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The attempts, ack anomalies and claim events of one step, each once. Each agent's records are in its own order. */
public final class StepRecords {
    private record ExecutionKey(String deliveryId, String executionId) {}

    private final int step;
    private final List<EvidenceRecord> records;
    private final List<Recorded<Attempt>> attempts;
    private final List<Recorded<Attempt>> dependencyAttempts;
    private final List<Recorded<?>> dependentStarts;
    private final List<Execution> executions;
    private final StepIds ids;
    private final List<Fact> holds;

    // An engine in a loop can give a step any number of records, so no query about one of them scans the others.
    private final Map<String, List<Recorded<Attempt>>> attemptsByExecution;
    private final Map<String, Recorded<GateEntered>> entriesByExecution;
    private final Map<String, Recorded<GateOpened>> openingsByExecution;
    private final Map<Integer, Recorded<?>> claimStartsByDispatch = new HashMap<>();

    private StepRecords(
            int step,
            List<EvidenceRecord> records,
            List<Recorded<Attempt>> dependencyAttempts,
            List<Recorded<?>> dependentStarts,
            StepTable table) {
        this.step = step;
        this.records = records;
        this.dependencyAttempts = dependencyAttempts;
        this.dependentStarts = dependentStarts;
        attempts = Recorded.selectEvents(records, Attempt.class);
        attemptsByExecution = attempts.stream()
                .collect(Collectors.groupingBy(attempt -> attempt.event().executionId()));
        entriesByExecution = indexEvents(GateEntered.class, GateEntered::executionId);
        openingsByExecution = indexEvents(GateOpened.class, GateOpened::executionId);
        for (Recorded<BarrierReleased> release : listEvents(BarrierReleased.class)) {
            release.event().dispatches().forEach(dispatch -> claimStartsByDispatch.putIfAbsent(dispatch, release));
        }
        indexEvents(ClaimEntered.class, ClaimEntered::dispatch).forEach(claimStartsByDispatch::putIfAbsent);
        executions = groupExecutions(attempts, new HashMap<>(entriesByExecution));
        // Derived here because steps are constructed in parallel, and checked on one thread.
        ids = StepIds.collectIds(attempts, listEvents(ClaimEntered.class), table);
        holds = List.copyOf(findHolds());
    }

    static StepRecords assembleStep(
            RunHistory history,
            Int2ObjectMap<List<EvidenceRecord>> recordsByStep,
            int step,
            IntStream dependencies,
            IntStream dependents) {
        List<EvidenceRecord> records = recordsByStep.get(step);
        int referenceAgent =
                records.stream().mapToInt(record -> record.id().agent()).min().orElse(0);
        List<EvidenceRecord> dependentRecords = listRecords(recordsByStep, dependents);
        List<Recorded<?>> dependentStarts = new ArrayList<>(Recorded.selectEvents(dependentRecords, Attempt.class));
        dependentStarts.addAll(Recorded.selectEvents(dependentRecords, GateEntered.class));
        return new StepRecords(
                step,
                requireUniqueIds(history.clocks().sortByTime(records, referenceAgent)),
                Recorded.selectEvents(listRecords(recordsByStep, dependencies), Attempt.class),
                dependentStarts,
                history.steps());
    }

    private static List<EvidenceRecord> listRecords(
            Int2ObjectMap<List<EvidenceRecord>> recordsByStep, IntStream steps) {
        List<EvidenceRecord> records = new ArrayList<>();
        steps.forEach(step -> records.addAll(recordsByStep.get(step)));
        return Recorded.sortDistinct(records);
    }

    /** Two copies of one attempt that differ are a defect of the harness, and would otherwise be judged as a repeat. */
    private static List<EvidenceRecord> requireUniqueIds(List<EvidenceRecord> distinctRecords) {
        Set<RecordId> ids = new TreeSet<>();
        for (EvidenceRecord record : distinctRecords) {
            if (!ids.add(record.id())) {
                throw new IllegalStateException("the copies of record " + record.id() + " differ");
            }
        }
        return distinctRecords;
    }

    /** Returns a copy whose last record is {@code record}. */
    public StepRecords withRecord(EvidenceRecord record, StepTable table) {
        return new StepRecords(
                step,
                Stream.concat(records.stream(), Stream.of(record)).toList(),
                dependencyAttempts,
                dependentStarts,
                table);
    }

    /** Returns a copy that has only the attempts that satisfy {@code condition}. */
    public StepRecords selectAttempts(Predicate<Recorded<Attempt>> condition, StepTable table) {
        return new StepRecords(
                step,
                records.stream()
                        .filter(record -> !(record.event() instanceof Attempt attempt)
                                || condition.test(new Recorded<>(record.id(), record.timeNs(), attempt)))
                        .toList(),
                dependencyAttempts,
                dependentStarts,
                table);
    }

    private static List<Execution> groupExecutions(
            List<Recorded<Attempt>> attempts, Map<String, Recorded<GateEntered>> entries) {
        Map<ExecutionKey, List<Recorded<Attempt>>> groups = new LinkedHashMap<>();
        for (Recorded<Attempt> attempt : attempts) {
            ExecutionKey key = new ExecutionKey(
                    attempt.event().deliveryId(), attempt.event().executionId());
            groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(attempt);
        }
        List<Execution> executions = new ArrayList<>();
        groups.forEach((key, group) -> {
            // A second delivery of one execution did not begin at the gate, so an entry is used once.
            Recorded<GateEntered> entry = entries.remove(key.executionId());
            executions.add(
                    entry == null
                            ? new Execution(
                                    group.getFirst(), group.getFirst().event().sender(), group)
                            : new Execution(entry, entry.event().sender(), group));
        });
        return executions;
    }

    /** Maps each key to its first event. */
    private <E extends Event, K> Map<K, Recorded<E>> indexEvents(Class<E> type, Function<E, K> keyFunction) {
        Map<K, Recorded<E>> index = new HashMap<>();
        listEvents(type).forEach(record -> index.putIfAbsent(keyFunction.apply(record.event()), record));
        return index;
    }

    public List<Recorded<Attempt>> listAttempts(String executionId) {
        return attemptsByExecution.getOrDefault(executionId, List.of());
    }

    public Optional<Recorded<GateEntered>> findGateEntry(String executionId) {
        return Optional.ofNullable(entriesByExecution.get(executionId));
    }

    public Optional<Recorded<GateOpened>> findGateOpening(String executionId) {
        return Optional.ofNullable(openingsByExecution.get(executionId));
    }

    public int getStep() {
        return step;
    }

    public List<Recorded<Attempt>> getAttempts() {
        return attempts;
    }

    /** Returns the attempts of the steps on which this one depends. They are loaded for effectively-once only. */
    public List<Recorded<Attempt>> getDependencyAttempts() {
        return dependencyAttempts;
    }

    /** Returns the attempts and gate entries of the steps that depend on this one, for effectively-once only. */
    public List<Recorded<?>> getDependentStarts() {
        return dependentStarts;
    }

    public List<Execution> getExecutions() {
        return executions;
    }

    public boolean hasRepeat() {
        return executions.size() > 1;
    }

    /** Counts the distinct delivery ids. */
    public long countEffects() {
        return ids.deliveryIdCount();
    }

    public StepIds getIds() {
        return ids;
    }

    public <E extends Event> List<Recorded<E>> listEvents(Class<E> type) {
        // Nearly every step of the load has attempts alone, and each checker asks for other events.
        return type != Attempt.class && attempts.size() == records.size()
                ? List.of()
                : Recorded.selectEvents(records, type);
    }

    public <E extends Event> Optional<Recorded<E>> findEvent(Class<E> type, Predicate<E> condition) {
        for (Recorded<E> record : listEvents(type)) {
            if (condition.test(record.event())) {
                return Optional.of(record);
            }
        }
        return Optional.empty();
    }

    /** Returns the last record before which the executor of {@code dispatch} cannot have begun its claim. */
    public Optional<Recorded<?>> findClaimStart(int dispatch) {
        return Optional.ofNullable(claimStartsByDispatch.get(dispatch));
    }

    /** Lists the periods in which the harness could hold an executor of this step: its claims and its gate. */
    public List<Fact> listHolds() {
        return holds;
    }

    private List<Fact> findHolds() {
        List<Fact> holds = new ArrayList<>();
        for (Recorded<GateOpened> opening : listEvents(GateOpened.class)) {
            findGateEntry(opening.event().executionId())
                    .ifPresent(entry ->
                            holds.add(createHold(Kind.GATE_HOLD, entry.event().sender(), entry, opening)));
        }
        for (Recorded<ClaimReported> result : listEvents(ClaimReported.class)) {
            // Only a winner has a lease that can expire while its reply is held.
            if (result.event().won()) {
                findClaimStart(result.event().dispatch())
                        .ifPresent(start -> holds.add(createHold(
                                start.event() instanceof BarrierReleased release && release.race() >= 0
                                        ? Kind.CLAIM_HOLD
                                        : Kind.SLOW_CLAIM,
                                result.event().sender(),
                                start,
                                result)));
            }
        }
        return holds;
    }

    private static Fact createHold(Kind kind, Sender sender, Recorded<?> start, Recorded<?> end) {
        return Fact.createForRecord(kind, sender, end, start.timeNs(), end.timeNs());
    }

    public List<Fact> listRefusals(String executionId) {
        List<Fact> refusals = new ArrayList<>();
        for (Recorded<AttemptRefused> refusal : listEvents(AttemptRefused.class)) {
            if (refusal.event().executionId().equals(executionId)) {
                refusals.add(Fact.createMeasured(
                        Kind.REFUSED_ATTEMPT, refusal.event().sender(), refusal, 0));
            }
        }
        return refusals;
    }

    /** Maps the id of each attempt that was not promptly acked to the wait for its ack. */
    public Map<RecordId, Fact> indexAckAnomalies() {
        Map<RecordId, Long> attemptTimes = new HashMap<>();
        attempts.forEach(attempt -> attemptTimes.put(attempt.id(), attempt.timeNs()));
        Map<RecordId, Fact> anomalies = new HashMap<>();
        for (Recorded<AckAnomaly> record : listEvents(AckAnomaly.class)) {
            AckAnomaly anomaly = record.event();
            boolean wasPending = anomaly.outcome() == AckOutcome.LATE || anomaly.outcome() == AckOutcome.WITHHELD;
            Kind kind = wasPending ? Kind.LATE_ACK : Kind.CLOSED_ATTEMPT;
            long startNs = attemptTimes.getOrDefault(anomaly.attempt(), record.timeNs());
            anomalies.put(
                    anomaly.attempt(), Fact.createForRecord(kind, anomaly.sender(), record, startNs, record.timeNs()));
        }
        return anomalies;
    }
}
