package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.judge.Judge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Rewrites one step of a passing history. The step becomes claimable at time 0, and its workflow completes at 60 s. */
final class StepScript {
    static final NodeId STORE = NodeId.ofMember("store", 0);

    final History history;
    final int step;
    private final PlannedWorkflow workflow;
    private final Set<Fault> usedFaults = new HashSet<>();
    private int dispatchCount;

    StepScript(History history, int step) {
        this.history = history;
        this.step = step;
        workflow = history.plan.getWorkflowOfStep(step);
        List<Integer> dependencies = history.plan.getDependencies(step).stream()
                .map(index -> workflow.firstStep() + index)
                .toList();
        history.removeEvents(ClaimEvent.class, event -> event.step() == step)
                .removeEvents(
                        Attempt.class, attempt -> attempt.step() == step || dependencies.contains(attempt.step()));
        var sender = new Sender(workflow.host(), 1);
        dependencies.forEach(dependency -> history.addEvents(
                0, workflow.group(), new PassingRun(history).createAttempt(dependency, sender, "first")));
        if (dependencies.isEmpty() && workflow.awaitsDispatch()) {
            history.addEvents(0, workflow.group(), new Dispatched(step, 0, workflow.host(), -1));
        }
        completeWorkflow(60_000);
    }

    StepScript addEvent(long timeMs, Event event) {
        history.addEvents(timeMs, workflow.group(), event);
        return this;
    }

    StepScript completeWorkflow(long timeMs, Integer... abandonedSteps) {
        history.removeEvents(WorkflowCompleted.class, event -> event.workflow() == workflow.index());
        return addEvent(timeMs, new WorkflowCompleted(workflow.index(), List.of(abandonedSteps)));
    }

    /** Also moves the workflow's submission to time 0. */
    StepScript abandonStep(long timeMs) {
        history.removeEvents(WorkflowSubmitted.class, event -> event.workflow() == workflow.index());
        return addEvent(0, new WorkflowSubmitted(workflow.index(), workflow.host()))
                .completeWorkflow(timeMs, step);
    }

    /** Sends an attempt at each time. Attempts of one {@code execution} share their delivery id. */
    StepScript sendEffect(Sender sender, String execution, long... timesMs) {
        for (long timeMs : timesMs) {
            history.addEvents(
                    timeMs, History.getAgent(sender), new PassingRun(history).createAttempt(step, sender, execution));
        }
        return this;
    }

    StepScript refuseAttempts(Sender sender, long... timesMs) {
        for (long timeMs : timesMs) {
            addEvent(
                    timeMs, new AttemptRefused(step, sender, "step" + step, "refused", "refused", Refusal.UNAVAILABLE));
        }
        return this;
    }

    StepScript delayAck(Sender sender, AckOutcome outcome, long attemptMs, long endMs) {
        return addEvent(
                endMs, new AckAnomaly(step, sender, null, outcome, TimeUnit.MILLISECONDS.toNanos(endMs - attemptMs)));
    }

    StepScript holdAtGate(Sender sender, String execution, long startMs, long endMs) {
        return addEvent(startMs, new GateEntered(step, sender, execution + step))
                .addEvent(endMs, new GateOpened(step, sender, execution + step));
    }

    /** Dispatches are numbered from 1. */
    StepScript claimStep(Sender sender, boolean won, long startMs, long endMs) {
        int dispatch = ++dispatchCount;
        return addEvent(startMs, new Dispatched(step, dispatch, sender.host(), -1))
                .addEvent(startMs, new ClaimEntered(step, dispatch, sender, "step" + step))
                .addEvent(endMs, new ClaimReported(step, dispatch, sender, won, false));
    }

    /** Ends a connection of {@code sender} to the store that had been open since long before the step. */
    StepScript endConnection(Sender sender, Initiator initiator, RequestState state, long timeMs) {
        return addEvent(timeMs, createConnectionEnd(sender, initiator, state));
    }

    static ConnectionEnded createConnectionEnd(Sender sender, Initiator initiator, RequestState state) {
        return new ConnectionEnded(sender, STORE, false, initiator, state, "request", TimeUnit.MINUTES.toNanos(1));
    }

    /** The harness resets one connection of {@code sender}, and drops its request if that is {@code PENDING}. */
    StepScript resetConnection(Sender sender, RequestState state, long timeMs) {
        return addEvent(timeMs, new ConnectionsReset(sender, 1, 0))
                .endConnection(sender, Initiator.HARNESS, state, timeMs);
    }

    StepScript stallHost(Sender sender, long startMs, long endMs) {
        return addEvent(endMs, new HostStalled(sender, TimeUnit.MILLISECONDS.toNanos(endMs - startMs)));
    }

    /** Makes a restarted host resend the delivery of a control step. */
    StepScript showOutbox() {
        return addEvent(History.SETUP_MS + 20, new PassingRun(history).createAttempt(0, new Sender(1, 2), "first"));
    }

    StepScript stallAgent(long startMs, long endMs) {
        return addEvent(endMs, new AgentStalled(TimeUnit.MILLISECONDS.toNanos(endMs - startMs)));
    }

    /** Adds a fault-free control in which the services answered {@code promptShapes} at once. */
    StepScript profileRequests(List<String> promptShapes, List<String> waitingShapes) {
        return addEvent(History.SETUP_MS, new RequestsProfiled(History.C, 0, promptShapes, waitingShapes));
    }

    StepScript holdRequest(Sender sender, int blockedMessageCount, boolean connectionClosed, long startMs, long endMs) {
        return addEvent(
                endMs,
                new MessageHeld(
                        sender,
                        "held",
                        true,
                        false,
                        blockedMessageCount,
                        connectionClosed,
                        TimeUnit.MILLISECONDS.toNanos(endMs - startMs)));
    }

    StepScript delayService(Sender sender, String request, long startMs, long endMs, long longestWaitMs) {
        return addEvent(
                endMs,
                new ServiceDelayed(
                        sender,
                        request,
                        TimeUnit.MILLISECONDS.toNanos(endMs - startMs),
                        TimeUnit.MILLISECONDS.toNanos(longestWaitMs)));
    }

    /** Makes the faults that this script injected end without a confirmation. */
    StepScript unconfirmFaults() {
        Predicate<FaultEvent> isUsed = event -> usedFaults.stream().anyMatch(fault -> fault.id() == event.fault());
        history.removeEvents(FaultLanded.class, isUsed::test)
                .replaceEvents(
                        FaultHealed.class,
                        healed -> isUsed.test(healed)
                                ? new FaultSkipped(healed.fault(), SkipReason.NOT_CONFIRMED)
                                : healed);
        return this;
    }

    StepScript crashServices(long startMs, long endMs) {
        return injectFault(fault -> fault.role() == Fault.Role.SERVICES, List.of(), startMs, endMs);
    }

    /** Sends the step that is {@code offset} after this one, in place of its other attempts. */
    StepScript sendNeighbor(int offset, Sender sender, long timeMs) {
        history.removeEvents(
                Attempt.class,
                attempt ->
                        attempt.step() == step + offset && attempt.executionId().startsWith("first"));
        return addEvent(timeMs, new PassingRun(history).createAttempt(step + offset, sender, "neighbor"));
    }

    StepScript injectFault(Fault.Kind kind, Sender target, long startMs, long endMs) {
        return injectFault(
                fault -> fault.kind() == kind && fault.role() == Fault.Role.EXECUTOR, List.of(target), startMs, endMs);
    }

    /** Lands the last planned fault that matches {@code condition}, in place of its other records. */
    StepScript injectFault(Predicate<Fault> condition, List<Sender> targets, long startMs, long endMs) {
        int agent = targets.isEmpty() ? 0 : History.getAgent(targets.getFirst());
        Fault fault = history.plan.getFaults().reversed().stream()
                .filter(condition)
                .filter(planned -> planned.group() == agent && !usedFaults.contains(planned))
                .findFirst()
                .orElseThrow();
        usedFaults.add(fault);
        history.removeEvents(FaultEvent.class, event -> event.fault() == fault.id())
                .addEvents(startMs, agent, new FaultStarted(fault.id(), targets), new FaultLanded(fault.id(), true))
                .addEvents(endMs, agent, new FaultHealed(fault.id()));
        return this;
    }

    StepScript partitionHost(Sender target, Partition.Target links, long startMs, long endMs) {
        return injectFault(
                fault -> fault.partition() != null && fault.partition().target() == links,
                List.of(target),
                startMs,
                endMs);
    }

    List<Finding> listFindings(Requirement requirement) {
        List<Finding> findings = new ArrayList<>();
        Judge.judgeEvidence(history.toEvidence(), (id, finding) -> {
            if (id == requirement) {
                findings.add(finding);
            }
        });
        return findings;
    }

    /** Asserts that {@code requirement} has findings of exactly the {@code expected} reasons. */
    void assertReasons(Requirement requirement, Reason... expected) {
        List<Finding> findings = listFindings(requirement);
        assertThat(findings).as("%s", findings).extracting(Finding::reason).containsExactly(expected);
    }

    void assertRepeat(Reason expected) {
        assertReasons(Requirement.SINGLE_EFFECT, expected);
    }

    Finding getRepeat() {
        return listFindings(Requirement.SINGLE_EFFECT).stream()
                .filter(finding -> Integer.valueOf(step).equals(finding.step()))
                .findFirst()
                .orElseThrow();
    }
}
