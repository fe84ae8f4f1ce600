package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostUpgraded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.PowerEvent.PowerLossUnavailable;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.PushEvent.MembersOverlapped;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the status of one attempt from its records, the first of which is its {@link ExperimentStarted}. */
final class AttemptEvaluator {
    /** In a batch, the proof of these must name the host at the experiment's own point. */
    private static final Set<ActionKind> ACTIONS_ON_HOST_AT_POINT = EnumSet.of(
            ActionKind.DELAY_MESSAGE,
            ActionKind.DROP_MESSAGE,
            ActionKind.DROP_NEXT_REQUESTS,
            ActionKind.RESET_CONNECTIONS,
            ActionKind.REJECT_REQUEST,
            ActionKind.REJECT_NEXT_REQUEST,
            ActionKind.REJECT_EQUAL_REQUESTS,
            ActionKind.REJECT_ALL_REQUESTS,
            ActionKind.CRASH_HOST,
            ActionKind.STOP_HOST,
            ActionKind.PAUSE_HOST,
            ActionKind.PARTITION_HOST,
            ActionKind.WITHHOLD_ACK);

    private final List<EvidenceRecord> records;
    private final Experiment experiment;
    private final @Nullable BatchPosition batch;
    private final Set<RecordId> usedProofs = new HashSet<>();

    AttemptEvaluator(List<EvidenceRecord> records, @Nullable BatchPosition batch) {
        this.batch = batch;
        this.records = List.copyOf(records);
        experiment = ((ExperimentStarted) records.getFirst().event()).experiment();
    }

    ExperimentAttempt evaluateAttempt(List<NoisePeriod> noise) {
        if (!(records.getLast().event() instanceof ExperimentEnded)) {
            return createAttempt(Status.UNFINISHED, "it did not end");
        }
        return noise.stream()
                .filter(this::touchesAttempt)
                .min(Comparator.comparing(NoisePeriod::status))
                .map(period -> createAttempt(period.status(), period.description()))
                .orElseGet(this::evaluateInjections);
    }

    /** Once a fault is applied, a stall or an exit of the engine may be its consequence, which every retry would repeat. */
    private boolean touchesAttempt(NoisePeriod period) {
        if (period.endNs() <= records.getFirst().timeNs()
                || period.startNs() >= records.getLast().timeNs()) {
            return false;
        }
        return !period.isInEngine()
                || (period.endNs() > findTestStartNs()
                        && records.stream()
                                .noneMatch(record ->
                                        record.event() instanceof PointReached && record.timeNs() <= period.endNs()));
    }

    /**
     * The steps before the first tested one only prepare the workflow. Storing a long workflow can stall a host in every
     * attempt, and the entry to that step's gate shows that the engine has continued.
     */
    private long findTestStartNs() {
        int firstTestedStep = records.stream()
                .flatMap(record -> record.event() instanceof WorkflowDeclared declaration
                        ? declaration.gatedSteps().stream()
                        : Stream.empty())
                .findFirst()
                .orElse(0);
        return records.stream()
                .takeWhile(record -> !(record.event() instanceof PointReached))
                .filter(record -> experiment.workflow().firstTestedStep() > 0
                        && record.event() instanceof GateEntered entry
                        && entry.step() >= firstTestedStep)
                .findFirst()
                .orElse(records.getFirst())
                .timeNs();
    }

    private ExperimentAttempt evaluateInjections() {
        if (hasEvent(PowerLossUnavailable.class::isInstance)) {
            return createAttempt(Status.INAPPLICABLE, "the agent could not stage a loss of power");
        }
        for (int index = 0; index < experiment.injections().size(); index++) {
            Status status = evaluateInjection(index);
            if (status != Status.LANDED) {
                String problem = switch (status) {
                    case POINT_NOT_REACHED -> "did not reach its point";
                    case INAPPLICABLE -> "had nothing to act on";
                    default -> "was not applied";
                };
                return createAttempt(status, "fault " + (index + 1) + " " + problem);
            }
        }
        return experiment.hasPowerLoss() && !hasEvent(PowerLost.class::isInstance)
                ? createAttempt(Status.ACTION_NOT_APPLIED, "no power was lost")
                : createAttempt(Status.LANDED, "");
    }

    private Status evaluateInjection(int index) {
        List<EvidenceRecord> sincePoint = records.stream()
                .dropWhile(record -> !(record.event() instanceof PointReached point && point.injection() == index))
                .toList();
        if (sincePoint.isEmpty()) {
            // A host may exit upon an error, and pass a third point before it is ready again.
            return index >= 2 && hasEvent(event -> event instanceof HostExited exit && !exit.requested())
                    ? Status.INAPPLICABLE
                    : Status.POINT_NOT_REACHED;
        }
        if (hasEvent(event -> event instanceof ActionInapplicable inapplicable && inapplicable.injection() == index)) {
            return Status.INAPPLICABLE;
        }
        if (!hasEvent(event -> event instanceof ActionApplied applied && applied.injection() == index)) {
            return Status.ACTION_NOT_APPLIED;
        }
        ActionKind action = experiment.injections().get(index).action();
        int host = ((PointReached) sincePoint.getFirst().event()).host();
        List<EvidenceRecord> candidates = sincePoint.stream()
                .filter(record -> batch == null || isOwnProof(record, batch, action, host))
                .toList();
        Status status = evaluateProof(getProofType(action), candidates);
        // Its first fault is the hold, which finds no traffic if the members have no link. The crash follows.
        return action.crashesAfterHold() && status == Status.LANDED
                ? evaluateProof(FaultDeclared.class, candidates)
                : status;
    }

    /** Any other record could be that of a sibling's action, or of a workflow in the background. */
    private static boolean isOwnProof(EvidenceRecord record, BatchPosition batch, ActionKind action, int host) {
        if (BatchRecords.isAttributed(record.event())) {
            return !batch.siblingFaults().contains(record.id())
                    && (!ACTIONS_ON_HOST_AT_POINT.contains(action) || hitsHost(record.event(), host));
        }
        PlannedWorkflow workflow = batch.workflow();
        return workflow != null
                && (record.event() instanceof WorkflowEvent event
                        ? event.workflow() == workflow.index()
                        : BatchRecords.containsStep(workflow, record.getStep()));
    }

    private static boolean hitsHost(Event event, int host) {
        return switch (event) {
            case FaultDeclared(Fault fault) -> fault.hosts().contains(host);
            case MessageHeld hold -> hold.sender().host() == host;
            case ConnectionsReset reset -> reset.sender().host() == host;
            case RequestRejected rejection -> rejection.sender().host() == host;
            default -> false;
        };
    }

    private Status evaluateProof(Class<? extends Event> proofType, List<EvidenceRecord> sincePoint) {
        for (EvidenceRecord record : sincePoint) {
            if (proofType.isInstance(record.event()) && usedProofs.add(record.id())) {
                return record.event() instanceof FaultDeclared(Fault fault) ? evaluateFault(fault) : Status.LANDED;
            }
        }
        return Status.ACTION_NOT_APPLIED;
    }

    /** The interpreter's word is not enough: the part of the harness that acted must have recorded it too. */
    private static Class<? extends Event> getProofType(ActionKind action) {
        return switch (action) {
            case DELAY_MESSAGE, RACE_POLLS, STAGGER_POLLS -> MessageHeld.class;
            case DROP_MESSAGE, DROP_NEXT_REQUESTS, RESET_CONNECTIONS -> ConnectionsReset.class;
            case UPGRADE_HOST, UPGRADE_OTHER_HOST, UPGRADE_ALL_HOSTS, CRASH_AND_UPGRADE_ALL_HOSTS -> HostUpgraded.class;
            case REJECT_REQUEST, REJECT_NEXT_REQUEST, REJECT_EQUAL_REQUESTS, REJECT_ALL_REQUESTS ->
                RequestRejected.class;
            case CRASH_HOST,
                    STOP_ALL_HOSTS,
                    STOP_HOST,
                    STOP_HOST_BEFORE_ACK,
                    STOP_OTHER_HOST,
                    PARTITION_FROM_ALL,
                    PARTITION_FROM_PEERS,
                    HOLD_INCOMING_TRAFFIC,
                    HOLD_SERVICE_REQUESTS,
                    HOLD_RECEIVER_REQUESTS,
                    LOSE_REPLIES,
                    PAUSE_HOST,
                    PAUSE_OTHER_HOSTS,
                    PARTITION_HOST,
                    RESTART_OTHER_HOST,
                    CRASH_ALL_HOSTS,
                    CRASH_SERVICES,
                    CRASH_SYNCING_SERVICES,
                    CRASH_MEMBER,
                    PAUSE_MEMBER,
                    PAUSE_RECOVERED_MEMBER,
                    ISOLATE_MEMBER,
                    HOLD_MEMBER_LINKS,
                    CRASH_UNREPLICATED_MEMBER,
                    FAIL_OVER_UNREPLICATED_MEMBER,
                    WITHHOLD_ACK -> FaultDeclared.class;
            case ANSWER_UNAVAILABLE, ANSWER_TOO_MANY_REQUESTS, CLOSE_RECEIVER_CONNECTION, EXHAUST_RETRIES ->
                AttemptRefused.class;
            case DROP_ACK, WITHHOLD_ALL_ACKS -> AckAnomaly.class;
            case SKEW_CLOCK_AHEAD, SKEW_CLOCK_BEHIND, SKEW_OTHER_CLOCK_AHEAD, JUMP_WALL_CLOCKS, JUMP_ALL_CLOCKS ->
                ClocksShifted.class;
            case SUBMIT_AGAIN, SUBMIT_TO_OTHER_HOST -> WorkflowSubmitted.class;
            case SEND_SIGNAL -> SignalSent.class;
            case FAIL_BODY -> BodyFailed.class;
            case DISPATCH_TO_RIVALS -> Dispatched.class;
            case RACE_MEMBERS -> MembersOverlapped.class;
            case NO_FAULT -> GateEntered.class;
            case HOLD_STEP, OCCUPY_WORKERS, SATURATE_HOST, HOLD_STEP_ON_EVERY_HOST -> GateOpened.class;
        };
    }

    private Status evaluateFault(Fault fault) {
        if (hasEvent(event -> event instanceof FaultLanded landing && landing.fault() == fault.id())) {
            return Status.LANDED;
        }
        // These are confirmed only by traffic, which the engine need not send.
        boolean needsTraffic = fault.kind() == Fault.Kind.PARTITION
                || fault.kind() == Fault.Kind.WITHHELD_ACK
                || fault.kind() == Fault.Kind.LOST_REPLY;
        return needsTraffic && hasEvent(new FaultSkipped(fault.id(), SkipReason.NOT_CONFIRMED)::equals)
                ? Status.INAPPLICABLE
                : Status.ACTION_NOT_APPLIED;
    }

    private boolean hasEvent(Predicate<Event> condition) {
        return records.stream().map(EvidenceRecord::event).anyMatch(condition);
    }

    private ExperimentAttempt createAttempt(Status status, String cause) {
        return new ExperimentAttempt(experiment, status, cause, records, batch);
    }
}
