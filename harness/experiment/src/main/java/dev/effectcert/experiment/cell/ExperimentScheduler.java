package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.cell.CellPool.Job;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * Turns this agent's share of a run's experiments into jobs: traces, then the experiments that follow from each, and
 * retries. Thread-safe.
 *
 * <p>Agents exchange nothing. Each traces every fault-free workflow, and takes its share of the single faults. One agent
 * traces a fault, and runs all pairs that begin with it.
 */
final class ExperimentScheduler {
    private static final int MAX_TRACE_ATTEMPTS = 3;
    private static final int MAX_REQUIRED_ATTEMPTS = 6;
    private static final int MAX_OPTIONAL_ATTEMPTS = 2;
    // A record must fit a batch of the witness.
    private static final int EXPERIMENTS_PER_RECORD = 32;

    private final RunDescription run;
    private final int agent;
    private final Set<Experiment> requiredExperiments = ConcurrentHashMap.newKeySet();
    private final Set<Experiment> optionalExperiments = ConcurrentHashMap.newKeySet();
    private final AtomicInteger finishedCount = new AtomicInteger();
    private final Map<Experiment, LastAttempt> lastAttempts = new ConcurrentHashMap<>();
    private final AtomicInteger retryCount = new AtomicInteger();
    private final Map<Experiment, Trace> traces = new ConcurrentHashMap<>();
    private final Set<Integer> droppedAgents = ConcurrentHashMap.newKeySet();

    private record LastAttempt(ExperimentCell cell, int number) {}

    ExperimentScheduler(RunDescription run, int agent) {
        this.run = run;
        this.agent = agent;
    }

    /** The first job, from which all others follow. Run again, it adds only what has joined the share since. */
    List<Job<ExperimentCell>> planRun(ExperimentCell cell) {
        if (run.replay() != null) {
            return planExperiments(cell, List.of(run.replay()), /* isRequired= */ true);
        }
        List<Experiment> bases = Enumerator.listBases(
                        run.manifest(), getSettings().pairsPerFault())
                .stream()
                .filter(base -> base.injections().isEmpty() || isOwn(base))
                .toList();
        cell.recordEvent(new TracesPlanned(bases));
        List<Job<ExperimentCell>> jobs = new ArrayList<>();
        for (Experiment base : bases) {
            Trace trace = traces.get(base);
            jobs.addAll(trace == null ? List.of(createTraceJob(base, MAX_TRACE_ATTEMPTS)) : planFromTrace(cell, trace));
        }
        return jobs;
    }

    /** Returns false if {@code otherAgent} had been dropped before. */
    boolean dropAgent(int otherAgent) {
        return droppedAgents.add(otherAgent);
    }

    List<Integer> listDroppedAgents() {
        return droppedAgents.stream().sorted().toList();
    }

    /** Lists the retries of finished experiments that a later record of a stall has discarded. No job may be running. */
    List<Job<ExperimentCell>> listLateRetries() {
        Map<ExperimentCell, List<ExperimentAttempt>> attemptsByCell = new HashMap<>();
        List<Job<ExperimentCell>> jobs = new ArrayList<>();
        lastAttempts.forEach((experiment, last) ->
                attemptsByCell.computeIfAbsent(last.cell(), ExperimentCell::listAttempts).reversed().stream()
                        .filter(attempt -> attempt.experiment().equals(experiment))
                        .findFirst()
                        .filter(attempt -> last.number() < getAttemptLimit(attempt))
                        .ifPresent(_ -> {
                            lastAttempts.remove(experiment);
                            jobs.add(createExperimentJob(experiment, last.number() + 1));
                        }));
        retryCount.addAndGet(jobs.size());
        finishedCount.addAndGet(-jobs.size());
        return jobs;
    }

    ExperimentProgress getProgress(int cellCount) {
        return new ExperimentProgress(
                traces.size(),
                finishedCount.get(),
                requiredExperiments.size() + optionalExperiments.size(),
                retryCount.get(),
                cellCount);
    }

    private Job<ExperimentCell> createTraceJob(Experiment base, int remainingAttempts) {
        return cell -> {
            Optional<Trace> trace = cell.traceExperiment(base);
            // The runs of a trace that have a fault are attempts too.
            cell.listAttempts()
                    .forEach(attempt -> lastAttempts.putIfAbsent(attempt.experiment(), new LastAttempt(cell, 1)));
            if (trace.isEmpty() && remainingAttempts > 1) {
                retryCount.incrementAndGet();
                return List.of(createTraceJob(base, remainingAttempts - 1));
            }
            trace.ifPresent(result -> traces.put(base, result));
            return trace.map(result -> planFromTrace(cell, result)).orElse(List.of());
        };
    }

    private List<Job<ExperimentCell>> planFromTrace(ExperimentCell cell, Trace trace) {
        List<Experiment> required = Enumerator.listRequired(run.manifest(), trace);
        List<Experiment> pairs = Enumerator.listOptional(
                run.manifest(), trace, run.seed(), getSettings().pairsPerFault());
        List<Job<ExperimentCell>> jobs =
                new ArrayList<>(planExperiments(cell, selectOwn(trace, required), /* isRequired= */ true));
        jobs.addAll(planExperiments(cell, selectOwn(trace, pairs), /* isRequired= */ false));
        return jobs;
    }

    private List<Job<ExperimentCell>> planExperiments(
            ExperimentCell cell, List<Experiment> candidates, boolean isRequired) {
        List<Experiment> experiments = new ArrayList<>(candidates);
        experiments.removeIf(experiment -> requiredExperiments.contains(experiment)
                || !(isRequired ? requiredExperiments : optionalExperiments).add(experiment));
        experiments.stream()
                .gather(Gatherers.windowFixed(EXPERIMENTS_PER_RECORD))
                .forEach(part -> cell.recordEvent(new ExperimentsPlanned(part, isRequired)));
        return experiments.stream()
                .map(experiment -> createExperimentJob(experiment, 1))
                .toList();
    }

    /** A retry joins the end of the queue, so one period of noise does not use up all attempts. */
    private Job<ExperimentCell> createExperimentJob(Experiment experiment, int attemptNumber) {
        return cell -> {
            if (attemptNumber
                    < cell.runExperiment(experiment).map(this::getAttemptLimit).orElse(MAX_REQUIRED_ATTEMPTS)) {
                retryCount.incrementAndGet();
                return List.of(createExperimentJob(experiment, attemptNumber + 1));
            }
            lastAttempts.put(experiment, new LastAttempt(cell, attemptNumber));
            finishedCount.incrementAndGet();
            return List.of();
        };
    }

    private int getAttemptLimit(ExperimentAttempt attempt) {
        if (!attempt.needsRetry()) {
            return 1;
        }
        if (attempt.status() == Status.LAB_NOISE || requiredExperiments.contains(attempt.experiment())) {
            return MAX_REQUIRED_ATTEMPTS;
        }
        // A pair whose second point does not occur after its first fault would miss it again.
        return attempt.status() == Status.POINT_NOT_REACHED ? 1 : MAX_OPTIONAL_ATTEMPTS;
    }

    private List<Experiment> selectOwn(Trace trace, List<Experiment> experiments) {
        boolean isTracedByEveryAgent = trace.base().injections().isEmpty();
        return experiments.stream()
                .filter(this::matchesFilter)
                .filter(experiment -> isSampled(experiment) && (!isTracedByEveryAgent || isOwn(experiment)))
                .toList();
    }

    private boolean matchesFilter(Experiment experiment) {
        String filter = getSettings().filter();
        return filter == null
                || Pattern.compile(filter)
                        .matcher(experiment.describeExperiment())
                        .find();
    }

    private boolean isSampled(Experiment experiment) {
        return new SplittableRandom(run.seed() + computeDrawSeed(experiment)).nextInt(100)
                < getSettings().samplePercent();
    }

    /** The owner is the first remaining agent in the experiment's own random sequence, so a drop moves no other agent's share. */
    private boolean isOwn(Experiment experiment) {
        // An agent with only cells is drawn twice as often, since it does not pause for the main deployment.
        int cellAgentCount = run.agentCount() - run.countHostAgents();
        return new SplittableRandom(~computeDrawSeed(experiment))
                        .ints(0, run.agentCount() + cellAgentCount)
                        .map(draw -> draw < run.agentCount() ? draw : draw - cellAgentCount)
                        .filter(candidate -> !droppedAgents.contains(candidate))
                        .findFirst()
                        .orElseThrow()
                == agent;
    }

    /** Ignores the filters, because two agents can trace one point with different ones and must agree on its owner. */
    private static long computeDrawSeed(Experiment experiment) {
        List<Injection> injections = experiment.injections().stream()
                .map(injection -> new Injection(
                        new Point(
                                injection.point().kind(),
                                injection.point().step(),
                                injection.point().shape(),
                                Point.Filter.ANY),
                        injection.action(),
                        injection.release()))
                .toList();
        return HexFormat.fromHexDigitsToLong(
                experiment.withInjections(injections).computeId());
    }

    private Profile.Experiments getSettings() {
        return run.profile().findExperiments().orElseThrow();
    }
}
