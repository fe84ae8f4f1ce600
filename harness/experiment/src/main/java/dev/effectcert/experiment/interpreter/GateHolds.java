package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Decides for how long one experiment holds the gates of its workflow. Not thread-safe. */
final class GateHolds {
    private static final int SECOND_BRANCH = 2;

    private final HoldTimes times;
    private final TestedWorkflow workflow;
    private final InjectionSequence injections;
    private final Setup setup;
    private final WaitDriver waits;
    private final TracedRecovery recovery;
    private final boolean isTraced;
    /** Branches that left their gates together would interleave their messages and effects differently in each run. */
    private final boolean tracesBranches;
    /** By step, the age of its first gate entry since the last point. */
    private final Map<Integer, Stopwatch> entryAges = new HashMap<>();

    GateHolds(
            Experiment experiment,
            boolean isTraced,
            HoldTimes times,
            TestedWorkflow workflow,
            InjectionSequence injections,
            Setup setup,
            WaitDriver waits) {
        this.isTraced = isTraced;
        this.times = times;
        this.workflow = workflow;
        this.injections = injections;
        this.setup = setup;
        this.waits = waits;
        recovery = new TracedRecovery(experiment);
        tracesBranches = isTraced && experiment.workflow().branched();
    }

    void observeGate(Gate gate) {
        entryAges.putIfAbsent(gate.step(), gate.age());
        recovery.observeGate(gate);
    }

    /** Must be called when an injection starts. */
    void clearEntryAges() {
        entryAges.clear();
    }

    /** Returns whether the trace itself holds a gate, and no injection does. */
    boolean hasTracedHold() {
        return isTraced
                && workflow.listHeldGates().stream()
                        .anyMatch(gate -> entryAges.containsKey(gate.step()) && !holdsGateForInjection(gate));
    }

    boolean holdsGate(Gate gate) {
        return holdsGateAlone(gate)
                || injections
                        .findParticipant()
                        .filter(participant -> participant.holdsGate(gate))
                        .isPresent();
    }

    /** Returns whether the experiment would hold {@code gate} if it had no siblings. */
    boolean holdsGateAlone(Gate gate) {
        boolean awaitsHeartbeat = injections
                .findNextPoint()
                .map(point -> needsTracedHold(point, gate))
                .orElse(isTraced
                        && waits.needsTracedHeartbeats(gate.step())
                        && !recovery.hasEndedBefore(gate, workflow.getEffectCount()));
        Stopwatch entryAge = entryAges.get(gate.step());
        Duration hold =
                tracesBranches && gate.step() == SECOND_BRANCH ? times.getSecondBranchHold() : times.getHeartbeatTime();
        return (awaitsHeartbeat && entryAge != null && !entryAge.hasReached(hold))
                || setup.holdsGate(gate)
                || holdsGateForInjection(gate);
    }

    private boolean holdsGateForInjection(Gate gate) {
        return injections.streamStarted().anyMatch(injection -> injection.holdsGate(gate));
    }

    /** The message may be a heartbeat of the running step. With an outbox, that step can be ahead of the effects. */
    private boolean needsTracedHold(Point point, Gate gate) {
        if (!point.kind().isMessage()) {
            return isTraced && point.kind() == Point.Kind.ATTEMPT;
        }
        int effectCount = workflow.getEffectCount();
        return effectCount <= point.step() && point.step() <= Math.max(effectCount, gate.step());
    }
}
