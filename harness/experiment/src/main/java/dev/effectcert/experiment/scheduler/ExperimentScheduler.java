package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the one plan of a run's experiments, on its first agent, and hands jobs to whichever agent has an idle cell: traces, the
 * experiments that follow from each, and retries. Thread-safe.
 */
public final class ExperimentScheduler implements JobSource {
    /** It has hosts of the main deployment, so the run never continues without it. */
    public static final int AGENT = 0;

    private static final int MAX_TRACE_ATTEMPTS = 3;
    private static final int MAX_REQUIRED_ATTEMPTS = 6;
    // A record must fit a batch of the witness.
    private static final int EXPERIMENTS_PER_RECORD = 32;
    private static final Reply FINISHED = new Reply(List.of(), 0, true);

    private final RunDescription run;
    private final ExperimentSelector selector;
    private final Consumer<Event> recorder;
    private final JobQueue queue = new JobQueue();
    private final Map<Job, JobState> states = new LinkedHashMap<>();
    private final Set<Job> unfinishedJobs = new HashSet<>();
    private final Map<Integer, Exchange> lastExchanges = new HashMap<>();
    private final Set<Integer> droppedAgents = new HashSet<>();
    private final List<Job> traceJobs = new ArrayList<>();
    private final Set<Experiment> tracedBases = new HashSet<>();
    private @Nullable Job lastClockJob;
    private boolean hasPlan;
    private boolean hasTraces;
    private boolean isTracing;
    private int retryCount;

    private record Exchange(long sequence, Reply reply) {}

    private static final class JobState {
        static final int NO_AGENT = -1;

        boolean isRequired;
        int attemptCount;

        @Nullable
        JobResult lastResult;
        /** The agent of each inapplicable attempt that the judge will count. */
        final List<Integer> inapplicableAgents = new ArrayList<>();
        /** The same for each undisturbed attempt, which includes the inapplicable ones. */
        final List<Integer> undisturbedAgents = new ArrayList<>();
        /** The agents that hold only cells and stalled during an attempt. They get no further one. */
        final Set<Integer> excludedAgents = new HashSet<>();
        /** The agent of the running or last attempt, unless the job is queued. */
        int agent = NO_AGENT;
    }

    /** {@code recorder} records the plan, so that the judge sees any experiment that is missing. */
    public ExperimentScheduler(RunDescription run, List<Scenario> scenarios, Consumer<Event> recorder) {
        this.run = run;
        selector = new ExperimentSelector(run, scenarios);
        this.recorder = recorder;
    }

    public synchronized void planRun() {
        List<Experiment> bases = selector.listBases();
        hasTraces = !bases.isEmpty();
        if (hasTraces) {
            recorder.accept(new TracesPlanned(bases));
        }
        bases.forEach(base -> traceJobs.add(new Job(base, true)));
        traceJobs.forEach(job -> planJob(job, /* isRequired= */ true));
        for (boolean isRequired : List.of(true, false)) {
            planExperiments(selector.listInitialExperiments(isRequired), isRequired);
        }
        hasPlan = true;
    }

    /** Ends the other agents' wait for a plan, if {@link #planRun} has not been called. */
    public synchronized void skipPlanning() {
        hasPlan = true;
    }

    @Override
    public synchronized Reply exchangeJobs(Request request) {
        if (droppedAgents.contains(request.agent())) {
            return FINISHED;
        }
        Exchange last = lastExchanges.get(request.agent());
        if (last != null && last.sequence() >= request.sequence()) {
            return last.reply();
        }
        request.results().forEach(result -> acceptResult(request.agent(), result));
        isTracing = traceJobs.stream().anyMatch(unfinishedJobs::contains);
        List<Job> jobs = Stream.generate(() -> assignJob(request.agent()))
                .limit(request.idleCellCount())
                .flatMap(Optional::stream)
                .toList();
        Reply reply = new Reply(
                jobs,
                queue.countJobs(job -> isEligible(job, request.agent())),
                hasPlan && unfinishedJobs.stream().allMatch(job -> isExcluded(job, request.agent())));
        lastExchanges.put(request.agent(), new Exchange(request.sequence(), reply));
        return reply;
    }

    /** Queues the running jobs of {@code agent} again, and also its finished experiments, whose cells will have no quiet window. */
    public synchronized void dropAgent(int agent) {
        droppedAgents.add(agent);
        states.forEach((job, state) -> {
            state.attemptCount -= Collections.frequency(state.undisturbedAgents, agent);
            state.inapplicableAgents.removeAll(Set.of(agent));
            boolean hasLostResult = state.undisturbedAgents.removeAll(Set.of(agent)) && !unfinishedJobs.contains(job);
            if ((hasLostResult || state.agent == agent) && (!job.traced() || !tracedBases.contains(job.experiment()))) {
                state.attemptCount = 0;
                queueJob(job, state);
            }
        });
    }

    public synchronized ExperimentProgress getProgress(int cellCount) {
        int plannedCount = countExperiments(states.keySet());
        return new ExperimentProgress(
                tracedBases.size(),
                plannedCount - countExperiments(unfinishedJobs),
                plannedCount,
                retryCount,
                cellCount);
    }

    private static int countExperiments(Set<Job> jobs) {
        return (int) jobs.stream().filter(job -> !job.traced()).count();
    }

    private boolean isExcluded(Job job, int agent) {
        return Objects.requireNonNull(states.get(job)).excludedAgents.contains(agent);
    }

    /** Clock faults run one at a time, so that they share their cells. */
    private boolean isEligible(Job job, int agent) {
        if (isExcluded(job, agent) || (isTracing && job.runsLast())) {
            return false;
        }
        return !job.needsClockCell()
                || !unfinishedJobs.contains(lastClockJob)
                || Objects.requireNonNull(states.get(lastClockJob)).agent == JobState.NO_AGENT;
    }

    private Optional<Job> assignJob(int agent) {
        Optional<Job> nextJob = queue.pollJob(job -> isEligible(job, agent));
        nextJob.ifPresent(job -> {
            JobState state = Objects.requireNonNull(states.get(job));
            state.agent = agent;
            state.attemptCount++;
            if (job.needsClockCell()) {
                lastClockJob = job;
            }
        });
        return nextJob;
    }

    private void acceptResult(int agent, JobResult result) {
        Job job = result.job();
        // The runs of a trace that have a fault are attempts too, so a correction can name an experiment that was not
        // planned.
        JobState state = states.computeIfAbsent(job, _ -> new JobState());
        if (result.duration().isZero()) {
            state.inapplicableAgents.remove(Integer.valueOf(agent));
            state.undisturbedAgents.remove(Integer.valueOf(agent));
            if (unfinishedJobs.contains(job)) {
                return;
            }
        } else {
            queue.addDuration(job, result.duration());
        }
        unfinishedJobs.remove(job);
        if (!result.status().isDisturbed()) {
            state.undisturbedAgents.add(agent);
        }
        if (result.status() == Status.INAPPLICABLE) {
            state.inapplicableAgents.add(agent);
        }
        if (result.status() == Status.LAB_NOISE && run.isCellAgent(agent) && isFirstAgentPolling()) {
            // An optional agent must not use up the attempts that the run would have had without it.
            state.excludedAgents.add(agent);
            state.attemptCount = Math.max(0, state.attemptCount - 1);
        }
        if (result.trace() != null) {
            planFromTrace(result.trace(), state.agent);
        } else {
            state.lastResult = result;
            retryIfDue(result, state);
        }
    }

    private boolean isFirstAgentPolling() {
        Exchange last = lastExchanges.get(AGENT);
        return last == null || !last.reply().finished();
    }

    private void retryIfDue(JobResult result, JobState state) {
        if (state.attemptCount < getAttemptLimit(result, state)) {
            retryCount++;
            queueJob(result.job(), state);
        }
    }

    private static int getAttemptLimit(JobResult result, JobState state) {
        if (result.job().traced()) {
            return MAX_TRACE_ATTEMPTS;
        }
        if (result.status() == Status.LANDED
                || state.inapplicableAgents.size() >= ExperimentAttempt.MIN_INAPPLICABLE_COUNT) {
            return 1;
        }
        // A pass does not need a message that may not recur, but it gets as many chances as one that must.
        List<Injection> injections = result.job().experiment().injections();
        boolean hasMissedMessage = result.status() == Status.POINT_NOT_REACHED
                && injections.getFirst().point().kind().isMessage()
                && injections.stream().skip(1).map(Injection::point).allMatch(Point.PREVIOUS_FAULT::equals);
        return state.isRequired
                        || hasMissedMessage
                        || state.undisturbedAgents.size() < ExperimentAttempt.MIN_UNDISTURBED_COUNT
                ? MAX_REQUIRED_ATTEMPTS
                : 1;
    }

    private void planFromTrace(Trace trace, int tracingAgent) {
        tracedBases.add(trace.base());
        // The judge counts only the traces that this agent has planned from.
        if (tracingAgent != AGENT) {
            recorder.accept(new WorkflowTraced(trace));
        }
        planExperiments(selector.listRequired(trace), /* isRequired= */ true);
        planExperiments(selector.listOptional(trace), /* isRequired= */ false);
    }

    private void planExperiments(List<Experiment> experiments, boolean isRequired) {
        experiments.stream()
                .gather(Gatherers.windowFixed(EXPERIMENTS_PER_RECORD))
                .forEach(part -> recorder.accept(new ExperimentsPlanned(part, isRequired)));
        experiments.forEach(experiment -> planJob(new Job(experiment, false), isRequired));
    }

    private void planJob(Job job, boolean isRequired) {
        JobState state = states.get(job);
        if (state == null) {
            state = new JobState();
            states.put(job, state);
            queueJob(job, state);
        }
        state.isRequired |= isRequired;
        // It may have used up the fewer attempts of an optional experiment.
        if (state.lastResult != null && !unfinishedJobs.contains(job)) {
            retryIfDue(state.lastResult, state);
        }
    }

    private void queueJob(Job job, JobState state) {
        state.agent = JobState.NO_AGENT;
        unfinishedJobs.add(job);
        if (hasTraces) {
            queue.addJob(job);
        } else {
            // The scenarios are too few for their durations to be measured.
            queue.addOrderedJob(job);
        }
    }
}
