package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import org.jspecify.annotations.Nullable;

/** The trace of a fault keeps only the points of its recovery, so the later steps need not wait a lease for a heartbeat. Not thread-safe. */
final class TracedRecovery {
    private final @Nullable Point fault;
    private boolean hasRepeatedStep;

    TracedRecovery(Experiment base) {
        fault = base.injections().isEmpty() ? null : base.injections().getLast().point();
    }

    void observeGate(Gate gate) {
        hasRepeatedStep |= fault != null && gate.step() == fault.step() && gate.isRepeat();
    }

    /** After a fault at an effect, the heartbeats that count are the successor's. If it skips the body, only the next gate shows them. */
    boolean hasEndedBefore(Gate gate, int effectCount) {
        return fault != null
                && gate.step() > fault.step()
                && effectCount > fault.step()
                && (fault.kind() != Point.Kind.EFFECT || hasRepeatedStep);
    }
}
