package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.PredictedTraces;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Says which jobs a run has. Every method is a pure function. */
public final class ExperimentPlanner {
    // A record must fit a batch of the witness.
    private static final int EXPERIMENTS_PER_RECORD = 32;

    private final RunDescription run;
    private final List<Scenario> scenarios;
    private final Optional<BudgetedSelection> selection;

    public ExperimentPlanner(RunDescription run, List<Scenario> scenarios) {
        this.run = run;
        this.scenarios = scenarios;
        selection = run.selectWithinBudget(scenarios);
    }

    /** Lists the traces, and the experiments that need none. */
    public List<Job> listInitialJobs() {
        if (run.replay() != null) {
            return Objects.requireNonNullElse(run.replayBatch(), List.of(run.replay())).stream()
                    .map(experiment -> new Job(experiment, /* traced= */ false, experiment.equals(run.replay())))
                    .toList();
        }
        PlannedExperiments untraced = listUntracedExperiments();
        return Stream.concat(
                        listBases().stream().map(base -> new Job(base, /* traced= */ true, /* required= */ true)),
                        createJobs(
                                Stream.of(
                                                streamScenarios(true),
                                                untraced.required().stream(),
                                                run.listUpgradeExperiments().stream())
                                        .flatMap(experiments -> experiments)
                                        .toList(),
                                Stream.concat(streamScenarios(false), untraced.optional().stream())
                                        .toList()))
                .toList();
    }

    private List<Experiment> listBases() {
        return selection
                .map(BudgetedSelection::listBases)
                .orElseGet(() -> run.profile()
                        .findExperiments()
                        .map(settings -> Enumerator.listBases(run.manifest(), settings.pairsPerFault()))
                        .orElse(List.of()));
    }

    private PlannedExperiments listUntracedExperiments() {
        return selection
                .map(BudgetedSelection::getInitialExperiments)
                .orElseGet(() -> new PlannedExperiments(
                        run.profile().findExperiments().isPresent()
                                ? selectSample(Enumerator.listUntracedExperiments(run.manifest()))
                                : List.of(),
                        List.of()));
    }

    public List<Job> listFollowUps(Trace trace) {
        return selection
                .map(budget -> budget.selectFollowUps(trace))
                .map(followUps ->
                        createJobs(followUps.required(), followUps.optional()).toList())
                .orElseGet(() -> listFollowUps(trace, getSettings().pairsPerFault()));
    }

    private List<Job> listFollowUps(Trace trace, int pairsPerFault) {
        return createJobs(
                        selectSample(Enumerator.listRequired(run.manifest(), trace)),
                        selectSample(Enumerator.listOptional(run.manifest(), trace, run.seed(), pairsPerFault)))
                .toList();
    }

    /** Divides the jobs that wait for no trace into batches. A batch of one job runs alone. */
    public List<List<Job>> planInitialBatches() {
        return run.replay() != null
                ? List.of(listInitialJobs())
                : createBatchPlanner().planBatches(listEarlyJobs());
    }

    /** Divides the {@code followUps} of one trace into batches, without those that have not waited for it. */
    public List<List<Job>> planFollowUpBatches(List<Job> followUps) {
        Set<Job> earlyJobs = new HashSet<>(listEarlyJobs());
        return createBatchPlanner()
                .planBatches(followUps.stream()
                        .filter(job -> !earlyJobs.contains(job))
                        .toList());
    }

    /** Adds the follow-ups that every trace will have, which use the processors meanwhile. Those that share a fault await their siblings. */
    private List<Job> listEarlyJobs() {
        if (selection.isPresent()) {
            // Its initial experiments include the selected ones among these.
            return listInitialJobs();
        }
        Stream<Job> predictedJobs = run.profile().findExperiments().stream()
                .flatMap(_ -> PredictedTraces.listTraces(run.manifest()).stream())
                .flatMap(trace -> listFollowUps(trace, /* pairsPerFault= */ 0).stream())
                .filter(job -> BatchKey.findKey(job.experiment()).isEmpty());
        return Stream.concat(listInitialJobs().stream(), predictedJobs)
                .distinct()
                .toList();
    }

    private BatchPlanner createBatchPlanner() {
        return new BatchPlanner(
                run.seed(),
                run.profile()
                        .findExperiments()
                        .map(Profile.Experiments::resolveBatchSize)
                        .orElse(1),
                scenarios.stream().map(Scenario::experiment).collect(Collectors.toSet()));
    }

    /** Returns the records from which the judge sees that one of {@code jobs} is missing. */
    public static List<Event> describePlan(List<Job> jobs) {
        List<Event> events = new ArrayList<>();
        List<Experiment> bases =
                jobs.stream().filter(Job::traced).map(Job::experiment).toList();
        if (!bases.isEmpty()) {
            events.add(new TracesPlanned(bases));
        }
        for (boolean isRequired : List.of(true, false)) {
            jobs.stream()
                    .filter(job -> !job.traced() && job.required() == isRequired)
                    .map(Job::experiment)
                    .gather(Gatherers.windowFixed(EXPERIMENTS_PER_RECORD))
                    .forEach(part -> events.add(new ExperimentsPlanned(part, isRequired)));
        }
        return events;
    }

    private Stream<Job> createJobs(List<Experiment> required, List<Experiment> optional) {
        Set<Experiment> requiredSet = new HashSet<>(required);
        List<Experiment> earlierFindings =
                selection.map(BudgetedSelection::getEarlierFindings).orElse(List.of());
        return Stream.concat(required.stream(), optional.stream())
                .distinct()
                .map(experiment -> new Job(
                        experiment,
                        /* traced= */ false,
                        requiredSet.contains(experiment),
                        earlierFindings.contains(experiment)));
    }

    private Stream<Experiment> streamScenarios(boolean isRequired) {
        return scenarios.stream()
                .filter(scenario -> scenario.required() == isRequired)
                .map(Scenario::experiment);
    }

    private List<Experiment> selectSample(List<Experiment> experiments) {
        return experiments.stream()
                .filter(getSettings().compileFilter().and(this::isSampled))
                .toList();
    }

    private boolean isSampled(Experiment experiment) {
        return new SplittableRandom(run.seed() + HexFormat.fromHexDigitsToLong(experiment.computeId())).nextInt(100)
                < getSettings().samplePercent();
    }

    private Profile.Experiments getSettings() {
        return run.profile().findExperiments().orElseThrow();
    }
}
