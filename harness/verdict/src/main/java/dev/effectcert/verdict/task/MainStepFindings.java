package dev.effectcert.verdict.task;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.checker.CheckerSuite;
import dev.effectcert.verdict.checker.JudgedCells.RowFinding;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.result.Retention;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps what the steps of a main task contribute if another task replaces it. The judging thread owns it. */
final class MainStepFindings implements CheckerSuite.StepListener {
    private final EvidenceSource source;
    private final RunHistory history;
    private final boolean isLost;
    private final Map<Integer, AgentActivity> activitiesByAgent = new HashMap<>();
    private final List<RowFinding> countedFindings = new ArrayList<>();
    private final List<Finding> undecidedFindings = new ArrayList<>();

    MainStepFindings(EvidenceSource source, RunHistory history) {
        this.source = source;
        this.history = history;
        isLost = history.streams().hasUnclosedStream()
                || !history.log().listEvents(HarnessFailed.class).isEmpty();
    }

    /** Lists those that are not {@link Retention#isUnconditional unconditional}. */
    List<RowFinding> getCountedFindings() {
        return countedFindings;
    }

    List<Finding> getUndecidedFindings() {
        return undecidedFindings;
    }

    @Override
    public void acceptFinding(StepRecords step, Requirement requirement, Finding finding) {
        Reason reason = finding.reason();
        if (Retention.isUnconditional(reason) || reason.getStatus() == Status.MET || isFull(reason)) {
            return;
        }
        Finding located = finding.withTask(history.run().findTaskNumber());
        Retention retention = reason == Reason.REPEAT_DURING_LAB_NOISE && followsPause(step)
                ? Retention.UNDECIDED
                : Retention.classifyFinding(finding, () -> !isLost || hasAllLossRecords(step));
        if (retention == Retention.COUNTED) {
            countedFindings.add(new RowFinding(requirement, located));
        } else if (retention == Retention.UNDECIDED && undecidedFindings.size() < Finding.MAX_LISTED_COUNT) {
            undecidedFindings.add(located);
        }
    }

    private boolean isFull(Reason reason) {
        return countedFindings.stream()
                        .filter(row -> row.finding().reason() == reason)
                        .count()
                >= Finding.MAX_LISTED_COUNT;
    }

    /** Returns whether an agent stood still for a whole lease during {@code step}. Each repeat needs a pause or a fault of its own. */
    private boolean followsPause(StepRecords step) {
        Recorded<?> first = step.getExecutions().getFirst().start();
        long pauseCount = 0;
        long faultCount = 0;
        for (int agent = 0; agent < history.run().agentCount(); agent++) {
            // The first execution may have been claimed before the pause, and have sent nothing until its end.
            TimeRange period = new TimeRange(
                    history.clocks().convertTime(first, agent).minNs()
                            - history.plan().getOverrunTime().toNanos(),
                    findLatestTimeNs(
                            step.getExecutions().stream()
                                    .map(execution -> execution.attempts().getFirst()),
                            agent));
            if (period.isBounded()) {
                pauseCount += getActivity(agent).countPauses(period);
                faultCount +=
                        streamFaultPeriods(agent).filter(period::overlapsRange).count();
            }
        }
        return pauseCount > 0 && step.getExecutions().size() - 1 <= pauseCount + faultCount;
    }

    /** Most losses are recorded only when they end, so every member must have recorded on until then. */
    private boolean hasAllLossRecords(StepRecords step) {
        return !step.getAttempts().isEmpty()
                && IntStream.range(0, history.run().agentCount()).allMatch(agent -> hasAllLossRecords(step, agent));
    }

    private boolean hasAllLossRecords(StepRecords step, int agent) {
        long stallThresholdNs = history.plan().getStallThreshold().toNanos();
        TimeRange followingPeriod = new TimeRange(
                findLatestTimeNs(step.getAttempts().stream(), agent),
                getActivity(agent).completeUntilNs() - stallThresholdNs);
        // A disk stall gets its first record up to 1.5 stall thresholds after it began.
        if (followingPeriod.getLengthNs() < stallThresholdNs
                || streamFaultPeriods(agent)
                        .anyMatch(fault ->
                                fault.minNs() <= followingPeriod.minNs() && fault.maxNs() > followingPeriod.maxNs())) {
            return false;
        }
        Set<Sender> executors = findPossibleExecutors(step, agent, followingPeriod.minNs());
        return executors.stream().allMatch(executor -> hasEndedStall(executor, followingPeriod))
                && !mayHaveLongPoll(step, executors, agent, followingPeriod.minNs());
    }

    /** Without a gate entry, any host can have produced the delivery that another sent from an outbox. */
    private Set<Sender> findPossibleExecutors(StepRecords step, int agent, long repeatNs) {
        boolean isGated = step.getExecutions().stream()
                .allMatch(execution -> execution.start().event() instanceof GateEntered);
        return (isGated
                        ? step.listEvents(GateEntered.class).stream()
                                .map(entry -> entry.event().sender())
                        : history.incarnations().listAll().stream())
                .filter(sender -> history.incarnations().getAgent(sender) == agent
                        && history.incarnations().getLifetime(sender).minNs() <= repeatNs)
                .collect(Collectors.toSet());
    }

    /** A stall is on record once its host has exited, or has sent anything. */
    private boolean hasEndedStall(Sender executor, TimeRange followingPeriod) {
        return history.incarnations().getLifetime(executor).maxNs() <= followingPeriod.maxNs()
                || history.streams()
                                .listPeriodsWithoutAttempts(executor.host(), followingPeriod)
                                .size()
                        > 1;
    }

    /** A long poll can grant a step to a paused host, and it may take the quiet window to show that a wait is one. */
    private boolean mayHaveLongPoll(StepRecords step, Set<Sender> executors, int agent, long repeatNs) {
        TimeRange period = new TimeRange(
                history.log()
                        .findSubmission(history.plan().getWorkflowOfStep(step.getStep()))
                        .map(submission ->
                                history.clocks().convertTime(submission, agent).minNs())
                        .orElse(-TimeRange.INFINITY_NS),
                repeatNs);
        return history.log().listEvents(ServiceDelayed.class, agent).stream()
                .anyMatch(delay -> executors.contains(delay.event().sender())
                        && !history.log()
                                .getCellTraits()
                                .isClassified(delay.event().request())
                        && period.overlapsRange(
                                new TimeRange(delay.timeNs() - delay.event().durationNs(), delay.timeNs())));
    }

    private Stream<TimeRange> streamFaultPeriods(int agent) {
        RunLog log = history.log();
        return history.plan().getFaults().stream()
                .flatMap(fault -> log
                        .findFaultEvent(fault, FaultStarted.class)
                        .filter(start -> start.getAgent() == agent)
                        .map(start -> new TimeRange(start.timeNs(), log.getFaultEndNs(fault)))
                        .stream());
    }

    /** Returns the latest time that the last of {@code attempts} can have on the clock of {@code agent}. */
    private long findLatestTimeNs(Stream<? extends Recorded<?>> attempts, int agent) {
        return attempts.mapToLong(
                        attempt -> history.clocks().convertTime(attempt, agent).maxNs())
                .max()
                .orElseThrow();
    }

    private AgentActivity getActivity(int agent) {
        return activitiesByAgent.computeIfAbsent(agent, _ -> AgentActivity.readActivity(source, agent));
    }
}
