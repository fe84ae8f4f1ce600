package dev.effectcert.verdict;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Writes the records of one staged scenario of a correct engine. Times are milliseconds from the scenario's start: the
 * owner reaches its anchor by 15, and the fault starts at {@link #FAULT_MS}.
 */
final class PassingScenario {
    static final long FAULT_MS = 20;

    /** Leaves the low incarnations to the tests' own senders, which no fault here may hit. */
    private static final int INCARNATION = 10;

    private static final long JOINT_CRASH_MS = 400;
    private static final long SERVICE_RESTART_MS = 500;

    private final History history;
    private final Plan plan;
    private final Timings timings;
    private final Scenario scenario;
    private final long startMs;
    private final Sender owner;
    private final Sender restartedOwner;
    private final Sender rival;
    private int dispatch;

    private PassingScenario(History history, Scenario scenario, long startMs, int incarnation) {
        this.history = history;
        this.scenario = scenario;
        this.startMs = startMs;
        plan = history.plan;
        timings = plan.getManifest().timings();
        owner = new Sender(scenario.owner(), incarnation);
        restartedOwner = new Sender(scenario.owner(), incarnation + 1);
        rival = new Sender(scenario.rival(), incarnation);
    }

    /** Runs the scenarios of each host in sequence from {@code startMs}, and then those around the service crash. */
    static void addScenarios(History history, List<Scenario> scenarios, long startMs) {
        long[] idleMs = new long[history.plan.getProfile().hosts()];
        long endMs = 0;
        List<Scenario> jointScenarios = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            if (scenario.kind().sharesServiceCrash()) {
                jointScenarios.add(scenario);
                continue;
            }
            long timeMs = Math.max(idleMs[scenario.owner()], idleMs[scenario.rival()]);
            timeMs += new PassingScenario(history, scenario, startMs + timeMs, INCARNATION * (1 + scenario.id()))
                    .addEvents(Set.of());
            idleMs[scenario.owner()] = timeMs;
            idleMs[scenario.rival()] = timeMs;
            endMs = Math.max(endMs, timeMs);
        }
        Set<Integer> crashedHosts = new HashSet<>();
        for (Scenario scenario : jointScenarios) {
            int incarnation = INCARNATION * (1 + scenarios.getLast().id());
            new PassingScenario(history, scenario, startMs + endMs, incarnation).addEvents(crashedHosts);
        }
    }

    /** Returns the scenario's duration. */
    private long addEvents(Set<Integer> crashedHosts) {
        int firstStep = plan.getWorkflowOfStep(scenario.step()).firstStep();
        int sibling = scenario.findSibling(plan).orElse(-1);
        addEvent(0, new WorkflowSubmitted(scenario.workflow(), owner.host()));
        if (sibling < 0) {
            claimStep(1, owner, true);
        } else {
            addEvent(1, createAttempt(firstStep, owner, "first"));
            addEvent(15, createAttempt(sibling, rival, "first"));
        }
        long completionMs = switch (scenario.kind()) {
            case FAULT -> addFault(scenario.fault());
            case STALE_OWNER -> addStaleOwner();
            case SLOW_STEP -> addSlowStep();
            case RIVAL_RESTART -> addRestart(List.of(rival), FAULT_MS, 100);
            case SERVICE_RESTART -> addRestart(List.of(), JOINT_CRASH_MS, SERVICE_RESTART_MS);
            case REPEATED_SUBMISSION -> addRepeatedSubmission();
            case PARALLEL_BRANCHES -> runOwner(400);
            case BRANCH_CRASH -> addBranchCrash(crashedHosts);
            case SUCCESSOR_CRASH -> addSuccessorCrash(crashedHosts);
            case RESUBMISSION_AFTER_RESTART -> addResubmission();
        };
        RunHistory.streamSteps(plan.getWorkflowOfStep(scenario.step()))
                .filter(step -> step > Math.max(scenario.step(), sibling))
                .forEach(step -> addEvent(completionMs - 1, createAttempt(step, rival, "first")));
        addEvent(completionMs, new WorkflowCompleted(scenario.workflow(), List.of()));
        addEvent(completionMs + 600, new ScenarioEnded(scenario.id(), ScenarioResult.STAGED));
        return completionMs + 601;
    }

    private long addFault(Fault fault) {
        ScenarioHold hold = ScenarioHold.createForFault(plan, fault);
        boolean isAtGate = fault.anchor() == Anchor.AFTER_CLAIM;
        if (fault.kind() == Fault.Kind.LOST_REPLY) {
            landFault(fault, List.of(owner), fault.anchor() == Anchor.CLAIM_ENTRY ? 2 : FAULT_MS, 410);
            runToAnchor(isAtGate, 30);
            return 400;
        }
        boolean keepsStep =
                fault.kind() == Fault.Kind.PAUSE && plan.getManifest().hasConnectionOwnership();
        if (timings.takeoverTimeout() != null
                && !keepsStep
                && fault.kind().interruptsExecutor()
                && hold.endsAtCompletion()) {
            long takeoverMs = getRecoveryMs();
            landFault(fault, List.of(owner), FAULT_MS, takeoverMs + 100);
            claimStep(takeoverMs, rival, true);
            return isAtGate ? replaceOwner(30, rival, takeoverMs + 10) : runToAnchor(false, takeoverMs);
        }
        long releaseMs = contendUntilEnd(FAULT_MS + 1, hold);
        landFault(fault, List.of(owner), FAULT_MS, releaseMs + 5);
        if (fault.kind() == Fault.Kind.WITHHELD_ACK) {
            delayAck(owner, AckOutcome.WITHHELD, 15, releaseMs);
        } else if (fault.kind() == Fault.Kind.STOP && !isAtGate) {
            delayAck(owner, AckOutcome.LATE, 15, releaseMs);
        }
        return isAtGate && fault.kind() == Fault.Kind.CRASH
                ? replaceOwner(30, restartedOwner, releaseMs + 10)
                : runToAnchor(isAtGate, releaseMs);
    }

    private long addSlowStep() {
        if (timings.stepTimeout() == null) {
            return holdLiveOwner(10, ScenarioHold.createForLiveOwner(timings));
        }
        long expiryMs = timings.stepTimeout().toMillis() + 100;
        return replaceOwner(expiryMs + 100, rival, expiryMs);
    }

    private long addStaleOwner() {
        long deliveryMs = getRecoveryMs();
        landFault(scenario.fault(), List.of(owner), FAULT_MS, deliveryMs + 10);
        replaceOwner(30, rival, deliveryMs);
        delayAck(rival, AckOutcome.LATE, deliveryMs, deliveryMs + 600);
        return deliveryMs + 650;
    }

    private long addRestart(List<Sender> targets, long faultMs, long healingMs) {
        landFault(scenario.fault(), targets, faultMs, healingMs);
        return holdLiveOwner(healingMs, ScenarioHold.createForRestart(plan));
    }

    private long addRepeatedSubmission() {
        addEvent(0, new WorkflowSubmitted(scenario.workflow(), rival.host()));
        long completionMs = runOwner(300);
        for (long timeMs : List.of(FAULT_MS, completionMs + 10)) {
            addEvent(timeMs, new WorkflowSubmitted(scenario.workflow(), rival.host()));
            claimStep(timeMs + 1, rival, false);
        }
        return completionMs;
    }

    private long addBranchCrash(Set<Integer> crashedHosts) {
        crashOwner(crashedHosts);
        Sender successor = timings.takeoverTimeout() == null ? restartedOwner : rival;
        return replaceOwner(JOINT_CRASH_MS + 10, successor, JOINT_CRASH_MS + getRecoveryMs());
    }

    private long addSuccessorCrash(Set<Integer> crashedHosts) {
        runBody(15, owner);
        delayAck(owner, AckOutcome.CONNECTION_CLOSED, 15, JOINT_CRASH_MS + 10);
        crashOwner(crashedHosts);
        Sender successor = timings.takeoverTimeout() == null ? restartedOwner : rival;
        long deliveryMs = JOINT_CRASH_MS + getRecoveryMs();
        addEvent(deliveryMs, createAttempt(scenario.step(), successor, "first"));
        landFault(scenario.successorFault(), List.of(successor), deliveryMs + 5, deliveryMs + 100);
        return deliveryMs + 200;
    }

    private long addResubmission() {
        claimStep(SERVICE_RESTART_MS + 10, rival, false);
        addEvent(SERVICE_RESTART_MS + 20, new WorkflowSubmitted(scenario.workflow(), rival.host()));
        claimStep(SERVICE_RESTART_MS + 30, rival, false);
        return runOwner(30);
    }

    private void crashOwner(Set<Integer> crashedHosts) {
        if (crashedHosts.add(owner.host())) {
            landFault(scenario.fault(), List.of(owner), JOINT_CRASH_MS, SERVICE_RESTART_MS);
        } else {
            addEvent(JOINT_CRASH_MS, new FaultSkipped(scenario.fault().id(), SkipReason.TARGET_UNAVAILABLE));
        }
    }

    private long getRecoveryMs() {
        return 200
                + (timings.takeoverTimeout() == null
                        ? 0
                        : timings.takeoverTimeout().toMillis());
    }

    private long holdLiveOwner(long fromMs, ScenarioHold hold) {
        return runOwner(contendUntilEnd(fromMs, hold));
    }

    /** Returns the end of {@code hold}, shortly before which the rival loses a claim. */
    private long contendUntilEnd(long fromMs, ScenarioHold hold) {
        long endMs = fromMs + hold.duration().toMillis();
        if (hold.isContended()) {
            claimStep(endMs - 50, rival, false);
        }
        return endMs;
    }

    /** Like the two methods below, returns when the workflow completes. */
    private long runToAnchor(boolean isAtGate, long releaseMs) {
        if (isAtGate) {
            return runOwner(releaseMs);
        }
        runBody(15, owner);
        return releaseMs + 50;
    }

    private long runOwner(long openingMs) {
        holdAtGate("first", openingMs);
        addEvent(openingMs + 1, createAttempt(scenario.step(), owner, "first"));
        return openingMs + 50;
    }

    private long replaceOwner(long openingMs, Sender successor, long deliveryMs) {
        holdAtGate("held", openingMs);
        runBody(deliveryMs, successor);
        return deliveryMs + 50;
    }

    private void holdAtGate(String execution, long openingMs) {
        String executionId = createAttempt(scenario.step(), owner, execution).executionId();
        addEvent(10, new GateEntered(scenario.step(), owner, executionId));
        addEvent(openingMs, new GateOpened(scenario.step(), owner, executionId));
    }

    private void runBody(long deliveryMs, Sender sender) {
        Attempt attempt = createAttempt(scenario.step(), sender, "first");
        addEvent(deliveryMs - 1, new GateEntered(scenario.step(), sender, attempt.executionId()));
        addEvent(deliveryMs, attempt);
    }

    private void claimStep(long timeMs, Sender sender, boolean won) {
        int step = scenario.step();
        dispatch++;
        addEvent(timeMs, new Dispatched(step, dispatch, sender.host(), -1));
        addEvent(timeMs, new ClaimEntered(step, dispatch, sender, "step" + step));
        addEvent(timeMs + 5, new ClaimReported(step, dispatch, sender, won, false));
    }

    private void landFault(Fault fault, List<Sender> targets, long faultMs, long healingMs) {
        addEvent(faultMs, new FaultStarted(fault.id(), targets));
        addEvent(faultMs + 1, new FaultLanded(fault.id(), true));
        addEvent(healingMs, new FaultHealed(fault.id()));
    }

    private void delayAck(Sender sender, AckOutcome outcome, long attemptMs, long endMs) {
        addEvent(
                endMs,
                new AckAnomaly(
                        scenario.step(), sender, null, outcome, TimeUnit.MILLISECONDS.toNanos(endMs - attemptMs)));
    }

    private Attempt createAttempt(int step, Sender sender, String execution) {
        return new PassingRun(history).createAttempt(step, sender, execution);
    }

    private void addEvent(long timeMs, Event event) {
        history.addEvents(startMs + timeMs, scenario.group(), event);
    }
}
