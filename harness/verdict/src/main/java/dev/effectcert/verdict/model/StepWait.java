package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The signal, timer or tick that one step waits for. An engine may claim the step ahead of it, but no record shows such
 * a claim. So a loss before the step was due proves nothing, and leaves doubt.
 */
final class StepWait {
    private static final int WAITING_STEP_INDEX = 1;

    private final RunHistory history;
    private final StepRecords step;
    private final PlannedWorkflow workflow;
    private final Certainty certainty;

    /** By how much an engine's clock is taken to run ahead of the agent's. */
    private final long marginNs;

    StepWait(RunHistory history, StepRecords step, EngineTimeouts timeouts, Certainty certainty) {
        this.history = history;
        this.step = step;
        this.certainty = certainty;
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        marginNs = timeouts.getRecordDelayNs();
    }

    /**
     * Returns when the step was due on the clock of {@code agent}, or minus infinity if that bounds no claim.
     *
     * @param openingNs when the step's dependency was sent, on the same clock
     */
    long findDueNs(long openingNs, int agent) {
        if (workflow.waitKind() == null || certainty == Certainty.POSSIBLE) {
            return -TimeRange.INFINITY_NS;
        }
        long firstStartNs = step.getExecutions().stream()
                .limit(LossMatcher.MAX_EXECUTIONS)
                // A displaced owner that skips the wait does not show that the engine's timers are early.
                .filter(execution -> !wasHeld(execution))
                .mapToLong(execution ->
                        history.clocks().convertTime(execution.start(), agent).maxNs())
                .reduce(TimeRange.INFINITY_NS, Math::min);
        // An engine that ran the step earlier, as one whose clock has jumped does, is not bound by that time.
        return streamDueTimesNs(openingNs, agent)
                .filter(dueNs -> dueNs <= firstStartNs)
                .reduce(-TimeRange.INFINITY_NS, Math::max);
    }

    private boolean wasHeld(Execution execution) {
        Recorded<?> start = execution.start();
        long submissionNs = history.log()
                .findSubmission(workflow)
                .map(submission -> history.clocks()
                        .convertTime(submission, start.getAgent())
                        .minNs())
                .orElse(-TimeRange.INFINITY_NS);
        return history.processFacts()
                .streamForHost(execution.executor().host(), start.getAgent())
                .anyMatch(hold -> hold.kind().isHold()
                        && hold.period().overlapsRange(new TimeRange(submissionNs, start.timeNs())));
    }

    private LongStream streamDueTimesNs(long openingNs, int agent) {
        int index = step.getStep() - workflow.firstStep();
        if (workflow.isSchedule()) {
            return streamFirstEvent(ScheduleDeclared.class).mapToLong(schedule -> {
                long dueNs = schedule.event().firstTickNs()
                        + index * schedule.event().periodNs();
                return convertTime(dueNs, schedule, agent) - marginNs;
            });
        }
        if (index != WAITING_STEP_INDEX) {
            return LongStream.empty();
        }
        return LongStream.concat(
                streamFirstEvent(SignalSent.class).mapToLong(signal -> convertTime(signal.timeNs(), signal, agent)),
                // An outbox can send the dependency after its timer began, but no timer begins before it is declared.
                streamFirstEvent(TimerDeclared.class)
                        .flatMapToLong(timer -> LongStream.of(openingNs, convertTime(timer.timeNs(), timer, agent))
                                .map(startNs -> startNs + timer.event().delayNs() - marginNs)));
    }

    private <E extends WorkflowEvent> Stream<Recorded<E>> streamFirstEvent(Class<E> type) {
        return history.log().listEvents(type).stream()
                .filter(record -> record.event().workflow() == workflow.index())
                .limit(1);
    }

    private long convertTime(long timeNs, Recorded<?> source, int agent) {
        return certainty.selectStartNs(
                history.clocks().convertRange(new TimeRange(timeNs, timeNs), source.getAgent(), agent));
    }
}
