package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;

/**
 * Decides when one experiment asks for the status of its workflow. A status request can share a statement with a claim, so none is due
 * while the engine's own messages matter. Not thread-safe.
 */
final class StatusPolicy {
    private final HoldTimes times;
    private final TestedWorkflow workflow;
    private final InjectionSequence injections;
    private final WaitDriver waits;
    private final Guarantee guarantee;
    private final boolean isTraced;
    /** A status request may itself recover a step that makes no progress. Beside a fault, its delay would be noise. */
    private final boolean pollsSlowStep;

    StatusPolicy(
            Experiment experiment,
            boolean isTraced,
            Guarantee guarantee,
            HoldTimes times,
            TestedWorkflow workflow,
            InjectionSequence injections,
            WaitDriver waits) {
        this.isTraced = isTraced;
        this.guarantee = guarantee;
        this.times = times;
        this.workflow = workflow;
        this.injections = injections;
        this.waits = waits;
        pollsSlowStep = experiment.workflow().waitKind() == null
                && experiment.injections().stream().allMatch(injection -> injection.action() == ActionKind.HOLD_STEP);
    }

    boolean isPollDue(Stopwatch sinceEffect) {
        boolean awaitsMessage = injections
                .findNextPoint()
                .map(point -> point.kind().isMessage())
                .orElse(isTraced);
        boolean mayAbandon = injections.hasRefusedAttempt()
                || (injections.countApplied() > 0 && guarantee == Guarantee.AT_MOST_ONCE);
        Duration statusTimeout = isTraced ? waits.getProgressTimeout() : waits.getStatusTimeout();
        boolean isStatusDue = workflow.hasLastEffect()
                ? !awaitsMessage
                        || sinceEffect.hasReached(times.getReactionTime().multipliedBy(2))
                : (mayAbandon && !awaitsMessage) || sinceEffect.hasReached(statusTimeout);
        return isStatusDue || (pollsSlowStep && injections.countApplied() > 0);
    }
}
