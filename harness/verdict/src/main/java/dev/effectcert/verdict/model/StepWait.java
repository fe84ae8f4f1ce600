package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The signal, timer or tick that one step waits for. */
final class StepWait {
    private static final int WAITING_STEP_INDEX = 1;

    private final RunHistory history;
    private final StepRecords step;
    private final PlannedWorkflow workflow;
    private final Certainty certainty;

    /** By how much an engine's clock is taken to run ahead of the agent's. */
    private final long marginNs;
    /** A fault is recorded before it is applied, so a signal that follows that record can still have preceded it. */
    private final long signalMarginNs;

    private final long settlementNs;

    StepWait(RunHistory history, StepRecords step, Premises premises) {
        settlementNs = premises.timeouts().getSettlementNs();
        this.history = history;
        this.step = step;
        certainty = premises.certainty();
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        Duration skew = history.run().manifest().timings().clockSkewTolerance();
        boolean isSkewed = history.processFacts().streamClockSkews().findAny().isPresent();
        signalMarginNs = premises.needsProof() ? 0 : premises.getRecordDelayNs();
        marginNs = premises.getRecordDelayNs() + (isSkewed && skew != null ? skew.toNanos() : 0);
    }

    /**
     * Returns when the step was due on the clock of {@code agent}, or minus infinity if the engine is not bound by that.
     *
     * @param openingNs when the step's dependency was sent, on the same clock
     */
    long findDueNs(long openingNs, int agent) {
        if (workflow.waitKind() == null) {
            return -TimeRange.INFINITY_NS;
        }
        long firstStartNs = step.getExecutions().stream()
                .limit(Tolerances.MAX_EXECUTIONS)
                // A displaced owner that skips the wait does not show that the engine's timers are early.
                .filter(execution ->
                        certainty == Certainty.POSSIBLE || !(wasHeld(execution) || sharedDependency(execution)))
                .mapToLong(execution ->
                        history.clocks().convertTime(execution.start(), agent).maxNs())
                .reduce(TimeRange.INFINITY_NS, Math::min);
        // An engine that ran the step earlier, as one whose clock has jumped does, is not bound by that time.
        return streamDueTimesNs(openingNs, agent)
                .filter(dueNs -> dueNs <= firstStartNs)
                .reduce(-TimeRange.INFINITY_NS, Math::max);
    }

    /**
     * Returns how long before the step is due a disturbance can have ended, and still have cost its executor a claim. An owner that
     * claims ahead may have the next tick, or those of one lease. It has learned of its loss before any later one.
     */
    long findMaxLeadNs() {
        return workflow.isSchedule()
                ? streamFirstEvent(ScheduleDeclared.class)
                        .mapToLong(schedule -> schedule.event().periodNs())
                        .reduce(settlementNs, Math::max)
                : TimeRange.INFINITY_NS;
    }

    /** Of two executors of the previous step, either can have been displaced by the other's completion. */
    private boolean sharedDependency(Execution execution) {
        List<Sender> senders = step.getDependencyAttempts().stream()
                .map(attempt -> attempt.event().sender())
                .toList();
        return senders.contains(execution.executor())
                && senders.stream()
                        .anyMatch(
                                sender -> sender.host() != execution.executor().host());
    }

    private boolean wasHeld(Execution execution) {
        Recorded<?> start = execution.start();
        long submissionNs = history.log()
                .findSubmission(workflow)
                .map(submission -> history.clocks()
                        .convertTime(submission, start.getAgent())
                        .minNs())
                .orElse(-TimeRange.INFINITY_NS);
        return Stream.concat(
                        history.processFacts()
                                .streamForHost(execution.executor().host(), start.getAgent()),
                        history.linkFacts().streamForSender(execution.executor()))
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
                streamFirstEvent(SignalSent.class)
                        .mapToLong(signal -> convertTime(signal.timeNs(), signal, agent) - signalMarginNs),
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
