package dev.effectcert.report.text;

import static dev.effectcert.report.text.Formats.formatConstant;
import static dev.effectcert.report.text.Formats.formatNanos;
import static dev.effectcert.report.text.Formats.quoteText;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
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
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.report.text.StepEvent.Kind;
import dev.effectcert.verdict.history.StepHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Describes the records of one step in order. It numbers the step's executions, and judges nothing. */
public final class StepDescriber {
    private record Text(List<Integer> hosts, Kind kind, String label, String description) {
        Text(Kind kind, String label, String description) {
            this(List.of(), kind, label, description);
        }

        Text(Sender sender, Kind kind, String label, String description) {
            this(List.of(sender.host()), kind, label, description);
        }
    }

    private final Plan plan;
    // Keyed by deliveryId and executionId.
    private final Map<List<String>, Integer> effectNumbers = new HashMap<>();
    private final Map<Integer, List<Integer>> hostsByFault = new HashMap<>();
    private final Set<Integer> racingDispatches = new HashSet<>();

    private StepDescriber(Plan plan) {
        this.plan = plan;
    }

    public static List<StepEvent> describeHistory(Plan plan, StepHistory history) {
        StepDescriber describer = new StepDescriber(plan);
        List<StepEvent> events = new ArrayList<>();
        for (StepHistory.Entry entry : history.entries()) {
            Text text = describer.describeEvent(entry.record().event());
            long offsetNs = entry.timeNs() - history.entries().getFirst().timeNs();
            events.add(new StepEvent(entry, offsetNs, text.hosts(), text.kind(), text.label(), text.description()));
        }
        return events;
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
        plan.getScenariosAndSpares().stream()
                .filter(scenario -> scenario.step() == step)
                .forEach(scenario -> parts.add("%s %s (%s) has host %s as owner and host %s as rival"
                        .formatted(
                                scenario.id() < plan.getScenarios().size() ? "scenario" : "spare scenario",
                                scenario.id(),
                                scenario.name(),
                                scenario.owner(),
                                scenario.rival())));
        plan.getFaults().stream()
                .filter(fault -> fault.step() == step)
                .forEach(fault -> parts.add(formatFault(fault) + " is anchored at " + formatConstant(fault.anchor())));
        return String.join("; ", parts) + ".";
    }

    private Text describeEvent(Event event) {
        return switch (event) {
            case Attempt attempt -> describeAttempt(attempt);
            case AckAnomaly ack ->
                new Text(
                        ack.sender(),
                        Kind.FAULT,
                        ack.outcome() == AckOutcome.LATE ? "late ack" : "no ack",
                        "ack of attempt %s: %s after %s"
                                .formatted(ack.attempt(), formatConstant(ack.outcome()), formatNanos(ack.delayNs())));
            case AttemptRefused refused ->
                new Text(
                        refused.sender(),
                        Kind.FAULT,
                        "refused",
                        "the receiver refused an attempt of executionId " + quoteText(refused.executionId()) + ": "
                                + formatConstant(refused.refusal()));
            case WorkflowNamed named ->
                new Text(named.sender(), Kind.DETAIL, "named", "its links first carried the workflow's id");
            case ClaimEvent claim -> describeClaim(claim);
            case FaultEvent fault -> describeFault(fault);
            case HostEvent host -> describeHost(host);
            case WorkflowSubmitted submitted ->
                new Text(Kind.DETAIL, "submit", "submitted the workflow to host " + submitted.host());
            case WorkflowCompleted completed ->
                new Text(
                        Kind.NEUTRAL,
                        "complete",
                        "the engine reported the workflow complete"
                                + (completed.abandonedSteps().isEmpty()
                                        ? ""
                                        : ", with abandoned steps " + completed.abandonedSteps()));
            case WorkflowTimedOut timeout ->
                new Text(
                        Kind.FAULT,
                        "timeout",
                        "stopped waiting for the workflow; last response " + quoteText(timeout.lastResponse()));
            case AgentStalled stall -> new Text(Kind.FAULT, "stall", "stalled for " + formatNanos(stall.durationNs()));
            default -> new Text(Kind.DETAIL, "record", event.toString());
        };
    }

    private Text describeAttempt(Attempt attempt) {
        int previousCount = effectNumbers.size();
        int number = effectNumbers.computeIfAbsent(
                List.of(attempt.deliveryId(), attempt.executionId()), _ -> previousCount + 1);
        String identities = ": deliveryId %s, executionId %s, logicalId %s, incarnation %s"
                .formatted(
                        quoteText(attempt.deliveryId()),
                        quoteText(attempt.executionId()),
                        quoteText(attempt.logicalId()),
                        attempt.sender().incarnation());
        if (number <= previousCount) {
            return new Text(attempt.sender(), Kind.RETRY, "retry " + number, "retried effect " + number + identities);
        }
        return number == 1
                ? new Text(attempt.sender(), Kind.EFFECT, "effect 1", "delivered effect 1" + identities)
                : new Text(
                        attempt.sender(),
                        Kind.REPEAT,
                        "effect " + number,
                        "delivered effect " + number + ", a REPEAT" + identities);
    }

    private Text describeClaim(ClaimEvent event) {
        return switch (event) {
            case Dispatched dispatch -> {
                if (dispatch.race() >= 0) {
                    racingDispatches.add(dispatch.dispatch());
                }
                yield new Text(
                        Kind.DETAIL,
                        "dispatch",
                        "sent dispatch " + dispatch.dispatch() + " to host " + dispatch.host());
            }
            case ClaimEntered entry ->
                new Text(
                        entry.sender(),
                        racingDispatches.contains(entry.dispatch()) ? Kind.NEUTRAL : Kind.DETAIL,
                        "at claim",
                        "dispatch " + entry.dispatch() + " entered the claim point with logicalId "
                                + quoteText(entry.logicalId()));
            case BarrierReleased release ->
                new Text(
                        release.race() >= 0 ? Kind.NEUTRAL : Kind.DETAIL,
                        "release",
                        "the barrier released dispatches " + release.dispatches()
                                + (release.timedOut() ? " after its timeout" : ""));
            case LockstepRound round ->
                new Text(
                        Kind.NEUTRAL,
                        "lockstep",
                        "lockstep round " + round.round() + " ended with racers "
                                + round.racers().values().stream()
                                        .collect(Collectors.groupingBy(
                                                Formats::formatConstant, TreeMap::new, Collectors.counting())));
            case ClaimReported result
            when result.won() ->
                new Text(result.sender(), Kind.CLAIM, "won", "dispatch " + result.dispatch() + " won the claim");
            case ClaimReported result ->
                new Text(result.sender(), Kind.NEUTRAL, "lost", "dispatch " + result.dispatch() + " lost the claim");
            case GateEntered entry ->
                new Text(
                        entry.sender(),
                        Kind.CLAIM,
                        "running",
                        "the step's body reached the gate with executionId " + quoteText(entry.executionId()));
            case GateOpened opened ->
                new Text(
                        opened.sender(),
                        Kind.NEUTRAL,
                        "gate open",
                        "the gate opened for executionId " + quoteText(opened.executionId()));
        };
    }

    private Text describeFault(FaultEvent event) {
        if (event instanceof FaultStarted started) {
            hostsByFault.put(
                    event.fault(), started.targets().stream().map(Sender::host).toList());
        }
        List<Integer> hosts = hostsByFault.getOrDefault(event.fault(), List.of());
        Fault fault = plan.getFaults().get(event.fault());
        String name = formatFault(fault);
        return switch (event) {
            case FaultStarted _ ->
                new Text(
                        hosts,
                        Kind.FAULT,
                        formatConstant(fault.kind()),
                        name + " started" + (hosts.isEmpty() ? " on the engine's services" : ""));
            case FaultLanded _ -> new Text(hosts, Kind.DETAIL, "landed", name + " was confirmed");
            case FaultHealed _ -> new Text(hosts, Kind.FAULT, "healed", name + " was healed");
            case FaultSkipped skipped ->
                new Text(hosts, Kind.NEUTRAL, "no fault", name + " was skipped: " + formatConstant(skipped.reason()));
        };
    }

    private static Text describeHost(HostEvent event) {
        return switch (event) {
            case HostStarting(Sender sender) ->
                new Text(sender, Kind.DETAIL, "starting", "incarnation " + sender.incarnation() + " is starting");
            case HostReady(Sender sender) ->
                new Text(sender, Kind.NEUTRAL, "ready", "incarnation " + sender.incarnation() + " is ready");
            case HostExited exit ->
                new Text(
                        exit.sender(),
                        Kind.FAULT,
                        "exit",
                        "exited with code " + exit.exitCode() + (exit.requested() ? "" : " by itself"));
            case HostStalled stall ->
                new Text(
                        stall.sender(),
                        Kind.FAULT,
                        "stall",
                        "answered no health check for " + formatNanos(stall.durationNs()));
            case ServiceDelayed delay ->
                new Text(
                        delay.sender(),
                        Kind.FAULT,
                        "slow service",
                        "waited for a service for " + formatNanos(delay.durationNs()));
            case StatusDelayed delay ->
                new Text(
                        delay.sender(),
                        Kind.FAULT,
                        "slow status",
                        "took " + formatNanos(delay.durationNs()) + " to answer a status request");
            case RequestsProfiled profile ->
                new Text(profile.sender(), Kind.DETAIL, "profile", "its requests were timed under no fault");
            case ConnectionClosed closed ->
                new Text(
                        closed.sender(),
                        Kind.FAULT,
                        "closed",
                        "a service or a peer closed "
                                + (closed.requestPending()
                                        ? "a connection with an unanswered request"
                                        : "an idle connection"));
            case ConnectionsReset reset ->
                new Text(
                        reset.sender(),
                        Kind.FAULT,
                        "reset",
                        "the harness reset " + reset.connectionCount() + " of its connections");
            case MessageHeld held ->
                new Text(
                        held.sender(),
                        Kind.FAULT,
                        "released",
                        "the harness had held %s %s for %s"
                                .formatted(
                                        held.fromHost() ? "the request" : "the reply to",
                                        quoteText(held.shape()),
                                        formatNanos(held.durationNs())));
            case ServiceExited exit ->
                new Text(
                        Kind.FAULT,
                        "service exit",
                        "service " + exit.service() + " exited with code " + exit.exitCode());
            case ServiceStarting start ->
                new Text(Kind.DETAIL, "service start", "service " + start.service() + " is starting");
            case ServiceReady ready -> new Text(Kind.NEUTRAL, "service up", "service " + ready.service() + " is ready");
        };
    }

    private static String formatFault(Fault fault) {
        Partition partition = fault.partition();
        String links = partition == null
                ? ""
                : ", " + formatConstant(partition.target()) + ", " + formatConstant(partition.direction());
        return "fault " + fault.id() + " (" + formatConstant(fault.kind()) + links + ")";
    }
}
