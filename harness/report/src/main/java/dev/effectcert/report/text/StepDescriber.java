package dev.effectcert.report.text;

import static dev.effectcert.report.text.Formats.formatConstant;
import static dev.effectcert.report.text.Formats.formatNanos;
import static dev.effectcert.report.text.Formats.quoteText;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LinkEvent;
import dev.effectcert.evidence.event.MemberEvent;
import dev.effectcert.evidence.event.PowerEvent;
import dev.effectcert.evidence.event.PushEvent;
import dev.effectcert.evidence.event.RetiredEvent;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.StoreErrorEvent;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeleted;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.report.text.StepEvent.Kind;
import dev.effectcert.verdict.history.StepHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Describes the records of one step in order. It numbers the step's executions, and judges nothing. */
public final class StepDescriber {
    private static final long ACK_OFFSET_NS = 1_000_000;

    private final FaultDescriber faults;
    private final MemberDescriber members;
    private final PowerDescriber disks;
    private final ExperimentDescriber experiments = new ExperimentDescriber();
    private final Map<List<String>, Integer> effectNumbers = new HashMap<>();
    private final Set<List<String>> deliveredEffects = new HashSet<>();
    private final Set<Integer> racingDispatches = new HashSet<>();

    private StepDescriber(Plan plan, StepHistory history) {
        disks = new PowerDescriber(plan);
        faults = new FaultDescriber(plan);
        members = new MemberDescriber(plan);
        StepExecution.listExecutions(history.entries().stream()
                        .map(entry -> entry.record().event())
                        .toList())
                .forEach(execution -> effectNumbers.put(StepExecution.getKey(execution.attempt()), execution.number()));
    }

    public static List<StepEvent> describeHistory(Plan plan, StepHistory recordedHistory) {
        StepHistory history = new StepHistory(
                recordedHistory.step(),
                recordedHistory.entries().stream()
                        .map(StepDescriber::moveToStart)
                        .sorted(Comparator.comparingLong(StepHistory.Entry::timeNs))
                        .toList());
        StepDescriber describer = new StepDescriber(plan, history);
        List<StepEvent> events = new ArrayList<>();
        for (StepHistory.Entry entry : history.entries()) {
            EventText text = describer.describeEvent(entry.record().event());
            long offsetNs = entry.timeNs() - history.entries().getFirst().timeNs();
            events.add(new StepEvent(entry, offsetNs, text.hosts(), text.kind(), text.label(), text.description()));
        }
        return events;
    }

    /** A period is recorded when it ends, which is after its consequences. A host's stall stays, since it begins before the pause that caused it. */
    private static StepHistory.Entry moveToStart(StepHistory.Entry entry) {
        long durationNs = switch (entry.record().event()) {
            case MessageHeld held -> held.durationNs();
            case AgentStalled stall -> stall.durationNs();
            case ServiceDelayed delay -> delay.durationNs();
            case StatusDelayed delay -> delay.durationNs();
            // It must still follow its attempt.
            case AckAnomaly ack
            when ack.outcome() != AckOutcome.CONNECTION_CLOSED -> Math.max(0, ack.delayNs() - ACK_OFFSET_NS);
            default -> 0;
        };
        return new StepHistory.Entry(entry.record(), entry.timeNs() - durationNs, entry.uncertaintyNs());
    }

    /** Returns one sentence on what the plan does with {@code step}. */
    public static String describePlan(Plan plan, int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        List<String> parts = new ArrayList<>();
        parts.add("Step %s has index %s in %s workflow %s"
                .formatted(step, step - workflow.firstStep(), formatConstant(workflow.purpose()), workflow.index()));
        plan.getRaces().stream()
                .filter(race -> race.step() == step)
                .forEach(race -> parts.add("race %s (%s) has %s executors"
                        .formatted(
                                race.id(),
                                formatConstant(race.order()),
                                race.hosts().size())));
        plan.getFaults().stream()
                .filter(fault -> fault.step() == step)
                .forEach(fault -> parts.add(
                        FaultDescriber.formatFault(fault) + " is anchored at " + formatConstant(fault.anchor())));
        return String.join("; ", parts) + ".";
    }

    private EventText describeEvent(Event event) {
        return switch (event) {
            case Attempt attempt -> describeAttempt(attempt);
            case AckAnomaly ack ->
                new EventText(
                        ack.sender(),
                        Kind.FAULT,
                        ack.outcome() == AckOutcome.LATE ? "late ack" : "no ack",
                        "ack of attempt %s: %s after %s"
                                .formatted(ack.attempt(), formatConstant(ack.outcome()), formatNanos(ack.delayNs())));
            case AttemptRefused refused ->
                new EventText(
                        refused.sender(),
                        Kind.FAULT,
                        "refused",
                        "the receiver refused an attempt of executionId " + quoteText(refused.executionId()) + " with "
                                + describeRefusal(refused.refusal()));
            case WorkflowNamed named ->
                new EventText(named.sender(), Kind.DETAIL, "named", "its links began to carry the workflow's id");
            case ExperimentEvent experiment -> experiments.describeEvent(experiment);
            case ClaimEvent claim -> describeClaim(claim);
            case FaultEvent fault -> faults.describeFault(fault);
            case LinkEvent link -> LinkDescriber.describeLink(link, members);
            case PowerEvent power -> disks.describeEvent(power);
            case MemberEvent member -> members.describeEvent(member);
            case StoreErrorEvent error -> StoreErrorDescriber.describeError(error);
            case PushEvent push -> PushDescriber.describePush(push);
            case RetiredEvent retired -> LinkDescriber.describeRetired(retired);
            case HostEvent host -> FaultDescriber.describeHost(host);
            case WorkflowSubmitted submitted ->
                new EventText(Kind.DETAIL, "submit", "submitted the workflow to host " + submitted.host());
            case WorkflowCompleted completed ->
                new EventText(
                        Kind.NEUTRAL,
                        "complete",
                        "the engine reported the workflow complete"
                                + (completed.abandonedSteps().isEmpty()
                                        ? ""
                                        : ", with abandoned steps " + completed.abandonedSteps()));
            case SignalSent signal ->
                new EventText(Kind.NEUTRAL, "signal", "sent the workflow's signal to host " + signal.host());
            case TimerDeclared timer ->
                new EventText(Kind.DETAIL, "timer", "the workflow has a timer of " + formatNanos(timer.delayNs()));
            case ScheduleDeclared schedule ->
                new EventText(Kind.DETAIL, "schedule", "a tick is due every " + formatNanos(schedule.periodNs()));
            case ScheduleDeleted _ -> new EventText(Kind.DETAIL, "delete", "deleted the schedule");
            case WorkflowTimedOut timeout ->
                new EventText(
                        Kind.FAULT,
                        "timeout",
                        "stopped waiting for the workflow; last response " + quoteText(timeout.lastResponse()));
            case AgentStalled stall ->
                new EventText(Kind.FAULT, "stall", "stalled for " + formatNanos(stall.durationNs()));
            default -> new EventText(Kind.DETAIL, "record", event.toString());
        };
    }

    static String describeRefusal(Refusal refusal) {
        return switch (refusal) {
            case UNAVAILABLE -> "status 503";
            case TOO_MANY_REQUESTS -> "status 429";
            case CONNECTION_CLOSED -> "a closed connection";
        };
    }

    private EventText describeAttempt(Attempt attempt) {
        List<String> key = StepExecution.getKey(attempt);
        int number = Objects.requireNonNull(effectNumbers.get(key));
        String identities = ": deliveryId %s, executionId %s, logicalId %s, incarnation %s"
                .formatted(
                        quoteText(attempt.deliveryId()),
                        quoteText(attempt.executionId()),
                        quoteText(attempt.logicalId()),
                        attempt.sender().incarnation());
        if (!deliveredEffects.add(key)) {
            return new EventText(
                    attempt.sender(), Kind.RETRY, "retry " + number, "retried effect " + number + identities);
        }
        return number == 1
                ? new EventText(attempt.sender(), Kind.EFFECT, "effect 1", "delivered effect 1" + identities)
                : new EventText(
                        attempt.sender(),
                        Kind.REPEAT,
                        "effect " + number,
                        "delivered effect " + number + ", a REPEAT" + identities);
    }

    private EventText describeClaim(ClaimEvent event) {
        return switch (event) {
            case Dispatched dispatch -> {
                if (dispatch.race() >= 0) {
                    racingDispatches.add(dispatch.dispatch());
                }
                yield new EventText(
                        Kind.DETAIL,
                        "dispatch",
                        "sent dispatch " + dispatch.dispatch() + " to host " + dispatch.host());
            }
            case ClaimEntered entry ->
                new EventText(
                        entry.sender(),
                        racingDispatches.contains(entry.dispatch()) ? Kind.NEUTRAL : Kind.DETAIL,
                        "at claim",
                        "dispatch " + entry.dispatch() + " entered the claim point with logicalId "
                                + quoteText(entry.logicalId()));
            case BarrierReleased release ->
                new EventText(
                        release.race() >= 0 ? Kind.NEUTRAL : Kind.DETAIL,
                        "release",
                        "the barrier released dispatches " + release.dispatches()
                                + (release.timedOut() ? " after its timeout" : ""));
            case LockstepRound round ->
                new EventText(
                        Kind.NEUTRAL,
                        "lockstep",
                        "lockstep round " + round.round() + " ended with racers "
                                + round.racers().values().stream()
                                        .collect(Collectors.groupingBy(
                                                Formats::formatConstant, TreeMap::new, Collectors.counting())));
            case ClaimReported result
            when result.won() ->
                new EventText(result.sender(), Kind.CLAIM, "won", "dispatch " + result.dispatch() + " won the claim");
            case ClaimReported result ->
                new EventText(
                        result.sender(), Kind.NEUTRAL, "lost", "dispatch " + result.dispatch() + " lost the claim");
            case GateEntered entry ->
                new EventText(
                        entry.sender(),
                        Kind.CLAIM,
                        "running",
                        "the step's body reached the gate with executionId " + quoteText(entry.executionId()));
            case BodyFailed failure ->
                new EventText(
                        failure.sender(),
                        Kind.NEUTRAL,
                        "body failed",
                        "the gate told the body with executionId " + quoteText(failure.executionId()) + " to fail");
            case GateOpened opened ->
                new EventText(
                        opened.sender(),
                        Kind.NEUTRAL,
                        "gate open",
                        "the gate opened for executionId " + quoteText(opened.executionId()));
        };
    }
}
