package dev.effectcert.evidence.scenario;

import static dev.effectcert.evidence.event.ScenarioResult.ANCHOR_NOT_REACHED;
import static dev.effectcert.evidence.event.ScenarioResult.DISTURBED;
import static dev.effectcert.evidence.event.ScenarioResult.FAULT_NOT_LANDED;
import static dev.effectcert.evidence.event.ScenarioResult.HOLD_NOT_CONFIRMED;
import static dev.effectcert.evidence.scenario.NotStagedException.requireCondition;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One agent's records of one scenario, and the conditions that several kinds of scenario share. */
final class ScenarioTrace {
    /** The time of an event that is not recorded. */
    static final long NEVER = Long.MAX_VALUE;

    record Observation<E>(RecordId id, long timeNs, E event) {}

    record GateHold(Sender owner, long entryNs, long openingNs) {}

    final Plan plan;
    final Scenario scenario;
    final List<FaultPeriod> faults;
    private final List<EvidenceRecord> records;
    private final long remoteSiblingNs;

    ScenarioTrace(Plan plan, Scenario scenario, List<EvidenceRecord> records, long remoteSiblingNs) {
        this.plan = plan;
        this.scenario = scenario;
        this.records = records;
        this.remoteSiblingNs = remoteSiblingNs;
        faults = FaultPeriod.listPeriods(plan, records);
    }

    /** Streams the matching events in order, without those of the sibling branch. */
    <E extends Event> Stream<Observation<E>> streamEvents(Class<E> type, Predicate<E> condition) {
        return records.stream()
                .filter(record -> type.isInstance(record.event()))
                .filter(record -> record.getStep() < 0 || record.getStep() == scenario.step())
                .map(record -> new Observation<>(record.id(), record.timeNs(), type.cast(record.event())))
                .filter(observation -> condition.test(observation.event()));
    }

    <E extends Event> long findFirstTimeNs(Class<E> type, Predicate<E> condition) {
        return streamEvents(type, condition)
                .mapToLong(Observation::timeNs)
                .min()
                .orElse(NEVER);
    }

    <E extends Event> long countEvents(Class<E> type, Predicate<E> condition, long fromNs, long toNs) {
        return streamEvents(type, condition)
                .filter(observation -> observation.timeNs() >= fromNs && observation.timeNs() <= toNs)
                .count();
    }

    long findCompletionNs() {
        return findFirstTimeNs(WorkflowCompleted.class, _ -> true);
    }

    Optional<Observation<AckAnomaly>> findAckAnomaly(Observation<Attempt> attempt) {
        return streamEvents(AckAnomaly.class, anomaly -> anomaly.attempt().equals(attempt.id()))
                .findFirst();
    }

    /** Returns by when {@code sender} had an ack of the step. A prompt ack is only known to precede the stall threshold. */
    long findAckBoundNs(Sender sender) {
        return streamEvents(Attempt.class, attempt -> attempt.sender().equals(sender))
                .mapToLong(attempt -> findAckAnomaly(attempt)
                        .map(anomaly -> anomaly.event().outcome() == AckOutcome.LATE ? anomaly.timeNs() : NEVER)
                        .orElseGet(() ->
                                attempt.timeNs() + plan.getStallThreshold().toNanos()))
                .min()
                .orElse(NEVER);
    }

    GateHold requireGateHold() throws NotStagedException {
        Observation<GateOpened> opening = streamEvents(GateOpened.class, _ -> true)
                .findFirst()
                .orElseThrow(() -> new NotStagedException(ANCHOR_NOT_REACHED, "no execution was held at the gate"));
        Sender owner = opening.event().sender();
        String executionId = opening.event().executionId();
        long entryNs = findFirstTimeNs(
                GateEntered.class,
                entry -> entry.sender().equals(owner) && entry.executionId().equals(executionId));
        requireCondition(entryNs <= opening.timeNs(), ANCHOR_NOT_REACHED, "the held execution has no gate entry");
        long attemptNs = findFirstTimeNs(
                Attempt.class,
                attempt ->
                        attempt.sender().equals(owner) && attempt.executionId().equals(executionId));
        requireCondition(
                attemptNs >= opening.timeNs(),
                HOLD_NOT_CONFIRMED,
                "the held execution sent its effect before the gate opened");
        return new GateHold(owner, entryNs, opening.timeNs());
    }

    /** Returns the period of {@code fault}, which has ended but may not have landed. */
    FaultPeriod requireFaultPeriod(Fault fault) throws NotStagedException {
        long unavailableNs = findFirstTimeNs(
                FaultSkipped.class,
                skip -> skip.fault() == fault.id() && skip.reason() == SkipReason.TARGET_UNAVAILABLE);
        requireCondition(unavailableNs == NEVER, FAULT_NOT_LANDED, "the fault's target was unavailable");
        FaultPeriod period = faults.stream()
                .filter(started -> started.fault().id() == fault.id())
                .findFirst()
                .orElseThrow(() -> new NotStagedException(ANCHOR_NOT_REACHED, "the fault did not start"));
        requireCondition(period.endNs() != NEVER, FAULT_NOT_LANDED, "the fault did not end");
        return period;
    }

    static void requireLanding(FaultPeriod period) throws NotStagedException {
        requireCondition(period.hasLanded(), FAULT_NOT_LANDED, "the fault was not confirmed");
    }

    /** Requires that the period from {@code startNs} to {@code endNs} satisfies {@code hold}. */
    void requireHold(ScenarioHold hold, long startNs, long endNs) throws NotStagedException {
        boolean isComplete = findCompletionNs() <= endNs;
        long durationNs = hold.duration().toNanos();
        requireCondition(
                endNs - startNs >= durationNs || (isComplete && hold.endsAtCompletion()),
                HOLD_NOT_CONFIRMED,
                "the hold ended before %d ms".formatted(hold.duration().toMillis()));
        if (hold.isContended() && !isComplete) {
            // A claim at the start alone says nothing about a lease that expires later.
            long fromNs = hold.endsAtCompletion() ? startNs + durationNs / 2 : startNs;
            requireCondition(
                    hasClaim(scenario.rival(), fromNs, endNs),
                    HOLD_NOT_CONFIRMED,
                    "the rival did not try to claim the step during the hold");
        }
    }

    /** Returns whether a claim of {@code host} was in progress at some time from {@code fromNs} to {@code toNs}. */
    boolean hasClaim(int host, long fromNs, long toNs) {
        return streamEvents(ClaimEntered.class, entry -> entry.sender().host() == host)
                .anyMatch(entry -> entry.timeNs() <= toNs && findClaimResultNs(entry.event()) >= fromNs);
    }

    long findClaimResultNs(ClaimEntered entry) {
        return findFirstTimeNs(ClaimReported.class, result -> result.dispatch() == entry.dispatch());
    }

    /** Requires that the sibling branch had the settle time, before {@code timeNs}, to record its completion. */
    void requireSettledSibling(long timeNs) throws NotStagedException {
        long siblingNs = records.stream()
                .filter(record -> record.event() instanceof Attempt attempt && attempt.step() != scenario.step())
                .mapToLong(EvidenceRecord::timeNs)
                .min()
                .orElse(remoteSiblingNs);
        requireCondition(
                siblingNs <= timeNs - plan.getSettleTime().toNanos(),
                ANCHOR_NOT_REACHED,
                "the sibling branch did not deliver while the step was held");
    }

    /** Requires that no other fault was active on {@code hosts} from {@code anchorNs} to the scenario's last record. */
    void requireUndisturbedHosts(long anchorNs, Integer... hosts) throws NotStagedException {
        long lastNs = records.stream()
                .filter(record -> record.getStep() >= 0 || record.event() instanceof WorkflowEvent)
                .mapToLong(EvidenceRecord::timeNs)
                .max()
                .orElse(anchorNs);
        for (FaultPeriod period : faults) {
            boolean isDisturbance = !period.fault().equals(scenario.fault())
                    && period.startNs() <= lastNs
                    && period.endNs() >= anchorNs
                    && Stream.of(hosts).anyMatch(period::targetsHost);
            requireCondition(!isDisturbance, DISTURBED, "another fault hit one of its hosts");
        }
    }
}
