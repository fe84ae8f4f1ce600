package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.RESTARTED_A;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import java.util.List;

/** Histories of engines whose manifest or adapter has a mistake. */
final class MistakeScripts {
    private MistakeScripts() {}

    static History createExample(Reason reason) {
        return (switch (reason) {
                    case EXECUTION_ID_REUSED -> runBody(runBody(scriptLoadStep(), A, "first", 10), B, "first", 20);
                    case GATE_NOT_AWAITED ->
                        scriptLoadStep().holdAtGate(A, "first", 10, 30).sendEffect(A, "first", 20);
                    case COMPLETION_PREMATURE ->
                        scriptLoadStep()
                                .holdAtGate(A, "first", 10, 30)
                                .completeWorkflow(20)
                                .sendEffect(A, "first", 40);
                    case HOST_OUTLIVED_COMMAND -> exitOwner(20);
                    case UNDECLARED_TAKEOVER -> recoverCrashedStep(B, 3000);
                    case RECOVERY_DEADLINE_EXCEEDED -> recoverCrashedStep(RESTARTED_A, 17_000);
                    case STEP_TIMEOUT_NOT_OBSERVED -> holdSlowStep(10_100).sendEffect(A, "first", 10_200);
                    case ACK_TIMEOUT_NOT_OBSERVED -> withholdAck(true).sendEffect(A, "first", 10_200);
                    default -> throw new IllegalArgumentException(reason + " is no mistake of a manifest or adapter");
                })
                .history;
    }

    static StepScript scriptLoadStep() {
        return History.create().scriptLoadStep();
    }

    static StepScript enterGate(StepScript script, Sender sender, String execution, long timeMs) {
        return script.addEvent(timeMs, new GateEntered(script.step, sender, execution + script.step));
    }

    /** Passes an open gate at {@code timeMs}, and sends 1 ms later. */
    static StepScript runBody(StepScript script, Sender sender, String execution, long timeMs) {
        return enterGate(script, sender, execution, timeMs).sendEffect(sender, execution, timeMs + 1);
    }

    /** Without {@code takeoverTimeout}, A is under a fault of {@code kind} at its gate from 20 ms until 6 s. */
    static StepScript interruptOwner(Guarantee guarantee, Fault.Kind kind) {
        History history = History.create(Runs.createManifest(guarantee, null));
        Fault fault = history.plan.getFaults().reversed().stream()
                .filter(planned ->
                        planned.kind() == kind && planned.role() == Fault.Role.EXECUTOR && planned.group() == 0)
                .findFirst()
                .orElseThrow();
        StepScript script = new StepScript(history, fault.step())
                .holdAtGate(A, "first", 10, kind == Fault.Kind.STOP ? 4000 : 30)
                .injectFault(fault::equals, List.of(A), 20, 6000);
        return kind == Fault.Kind.PAUSE ? script : script.addEvent(5000, new HostStarting(RESTARTED_A));
    }

    /** The step is dispatched to the host of {@code successor} just after the restart of A. */
    static StepScript recoverCrashedStep(Sender successor, long timeMs) {
        StepScript script = interruptOwner(Guarantee.EXACTLY_ONCE, Fault.Kind.CRASH);
        script.addEvent(6100, new Dispatched(script.step, 1, successor.host(), -1));
        return runBody(script, successor, "second", timeMs);
    }

    /** The gate of A opens at 30 ms, and its effect is read at 40 ms. */
    static StepScript exitOwner(long exitMs) {
        return scriptLoadStep()
                .holdAtGate(A, "first", 10, 30)
                .addEvent(exitMs, new HostExited(A, 137, true))
                .addEvent(50, new HostReady(RESTARTED_A))
                .sendEffect(A, "first", 40);
    }

    /** The ack of an attempt of A at 10 ms is withheld for 10 s. */
    static StepScript withholdAck(boolean hasTimedOut) {
        History history = History.create();
        Fault fault = history.plan.getFaults().stream()
                .filter(planned -> planned.kind() == Fault.Kind.WITHHELD_ACK && planned.group() == 0)
                .findFirst()
                .orElseThrow();
        return new StepScript(history, fault.step())
                .sendEffect(A, "first", 10)
                .injectFault(fault::equals, List.of(A), 11, 10_020)
                .addEvent(10_009, new ActionReleased(0, hasTimedOut))
                .delayAck(A, AckOutcome.WITHHELD, 10, 10_010);
    }

    static StepScript holdSlowStep(long endMs) {
        return createHistoryWithStepTimeout(Runs.TAKEOVER_TIMEOUT)
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP)
                .holdAtGate(A, "first", 10, endMs);
    }

    /** Declares a {@code stepTimeout} of 3 s. */
    static History createHistoryWithStepTimeout(Duration takeoverTimeout) {
        return History.create(
                Runs.createManifestWithStepTimeout(Guarantee.EFFECTIVELY_ONCE, takeoverTimeout, Duration.ofSeconds(3)));
    }
}
