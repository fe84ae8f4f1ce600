package dev.effectcert.evidence.scenario;

import static dev.effectcert.evidence.event.ScenarioResult.ANCHOR_NOT_REACHED;
import static dev.effectcert.evidence.event.ScenarioResult.DISTURBED;
import static dev.effectcert.evidence.event.ScenarioResult.HOLD_NOT_CONFIRMED;
import static dev.effectcert.evidence.scenario.NotStagedException.requireCondition;
import static dev.effectcert.evidence.scenario.ScenarioTrace.NEVER;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.scenario.ScenarioTrace.GateHold;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import java.util.Objects;

/** The conditions of the scenarios whose owner waits at the gate under no fault. */
final class GateRules {
    private final ScenarioTrace trace;
    private final GateHold gate;
    private final int rival;

    /** Checks that an execution was held at the gate, and that no other scenario disturbed it. */
    GateRules(ScenarioTrace trace) throws NotStagedException {
        this.trace = trace;
        gate = trace.requireGateHold();
        rival = trace.scenario.rival();
        // Around the crash of the services, the rival may share a crash and contend once it has restarted.
        int owner = gate.owner().host();
        trace.requireUndisturbedHosts(
                gate.entryNs(), owner, trace.scenario.kind() == Scenario.Kind.SERVICE_RESTART ? owner : rival);
    }

    void checkSlowStep() throws NotStagedException {
        trace.requireHold(
                ScenarioHold.createForLiveOwner(trace.plan.getManifest().timings()), gate.entryNs(), gate.openingNs());
    }

    /** Checks a restart of the rival or of the services. */
    void checkRestart() throws NotStagedException {
        FaultPeriod restart = trace.requireFaultPeriod(Objects.requireNonNull(trace.scenario.fault()));
        ScenarioTrace.requireLanding(restart);
        requireCondition(!restart.targetsHost(gate.owner().host()), DISTURBED, "the restarted rival was the owner");
        requireCondition(
                gate.entryNs() <= restart.startNs() && restart.endNs() <= gate.openingNs(),
                HOLD_NOT_CONFIRMED,
                "the owner was not at the gate throughout the restart");
        trace.requireHold(ScenarioHold.createForRestart(trace.plan), restart.endNs(), gate.openingNs());
    }

    void checkRepeatedSubmission() throws NotStagedException {
        long completionNs = trace.findCompletionNs();
        requireCondition(
                countSubmissions(Long.MIN_VALUE, gate.entryNs()) > 1
                        && countSubmissions(gate.entryNs(), gate.openingNs()) > 0
                        && countSubmissions(completionNs, NEVER) > 0,
                ANCHOR_NOT_REACHED,
                "the workflow was not submitted again before the gate, at it and after completion");
        // The scenario does not wait for the claim that follows its last dispatch.
        requireCondition(
                trace.hasClaim(rival, gate.entryNs(), gate.openingNs())
                        && trace.countEvents(Dispatched.class, _ -> true, completionNs, NEVER) > 0,
                HOLD_NOT_CONFIRMED,
                "the rival did not contend after each repeated submission");
    }

    void checkParallelBranches() throws NotStagedException {
        trace.requireSettledSibling(gate.openingNs());
    }

    private long countSubmissions(long fromNs, long toNs) {
        return trace.countEvents(WorkflowSubmitted.class, _ -> true, fromNs, toNs);
    }
}
