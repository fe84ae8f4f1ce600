package dev.effectcert.experiment.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExperimentPlannerTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final List<Point> POINTS = List.of(
            Point.SUBMISSION,
            new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.ANY),
            Point.atStep(Point.Kind.GATE, 0),
            Point.atStep(Point.Kind.ATTEMPT, 0),
            Point.atStep(Point.Kind.EFFECT, 0),
            Point.atStep(Point.Kind.GATE, 1),
            Point.atStep(Point.Kind.ATTEMPT, 1),
            Point.atStep(Point.Kind.EFFECT, 1),
            Point.COMPLETION);
    private static final Profile THOROUGH = Profiles.load(Profiles.THOROUGH);
    private static final List<Scenario> SCENARIOS = ScenarioCatalog.listScenarios(MANIFEST, 2);

    @Test
    void shouldPlanScenariosInEveryProfileAndTraceOnlyForExperiments() {
        List<Job> expected = SCENARIOS.stream()
                .map(scenario -> new Job(scenario.experiment(), false, scenario.required()))
                .toList();

        assertThat(createPlanner(Profiles.load(Profiles.QUICK), null).listInitialJobs())
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(createPlanner(THOROUGH, null).listInitialJobs())
                .anyMatch(Job::traced)
                .extracting(Job::experiment)
                .containsAll(expected.stream().map(Job::experiment).toList());
    }

    @Test
    void shouldRequireEveryFaultAtATracedPoint() {
        Trace trace = new Trace(Enumerator.listBases(MANIFEST, 1).getFirst(), POINTS, true, false);

        assertThat(createPlanner(THOROUGH, null).listFollowUps(trace))
                .doesNotHaveDuplicates()
                .anyMatch(job -> !job.required())
                .filteredOn(Job::required)
                .extracting(Job::experiment)
                .hasSameElementsAs(Enumerator.listRequired(MANIFEST, trace));
    }

    @Test
    void shouldReplayOneExperimentWithoutTracing() {
        Experiment experiment = SCENARIOS.getFirst().experiment();

        assertThat(createPlanner(THOROUGH, experiment).listInitialJobs())
                .containsExactly(new Job(experiment, false, true));
    }

    @Test
    void shouldPlanOnlyExperimentsThatMatchFilter() {
        Profile profile = Profiles.parseYaml("test", "experiments: {filter: '3-step.*pause the host'}");
        ExperimentPlanner planner = createPlanner(profile, null);

        assertThat(listAllJobs(planner).stream()
                        .filter(job -> !planner.listInitialJobs().contains(job)))
                .isNotEmpty()
                .allSatisfy(
                        job -> assertThat(job.experiment().describeExperiment()).contains("3-step", "pause the host"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64})
    void shouldPlanTheSameJobsUnderEveryBatchSize(int batchSize) {
        ExperimentPlanner planner =
                createPlanner(Profiles.parseYaml("test", "experiments: {batchSize: %d}".formatted(batchSize)), null);
        List<List<Job>> batches = listAllBatches(planner);

        assertThat(batches).allMatch(batch -> batch.size() <= batchSize).isEqualTo(listAllBatches(planner));
        assertThat(batches.stream().anyMatch(batch -> batch.size() > 1)).isEqualTo(batchSize > 1);
        assertThat(batches.stream().flatMap(List::stream).collect(Collectors.toSet()))
                .isEqualTo(Set.copyOf(listAllJobs(createPlanner(Profiles.load(Profiles.CERTIFICATION), null))));
    }

    @Test
    void shouldRunTracesScenariosAndOneExperimentOfEachActionAlone() {
        Map<Boolean, List<Job>> jobsByIsolation =
                listAllBatches(createPlanner(Profiles.parseYaml("test", "experiments: {batchSize: 64}"), null)).stream()
                        .collect(Collectors.partitioningBy(
                                batch -> batch.size() == 1, Collectors.flatMapping(List::stream, Collectors.toList())));
        List<Experiment> scenarios =
                SCENARIOS.stream().map(Scenario::experiment).toList();

        assertThat(jobsByIsolation.get(false)).noneMatch(job -> job.traced() || scenarios.contains(job.experiment()));
        assertThat(jobsByIsolation.get(true))
                .filteredOn(job -> !job.traced() && !scenarios.contains(job.experiment()))
                .map(ExperimentPlannerTest::getLastAction)
                .containsAll(jobsByIsolation.get(false).stream()
                        .map(ExperimentPlannerTest::getLastAction)
                        .toList());
    }

    @Test
    void shouldStartTheFollowUpsThatRunAloneAndNeedNoMessageBeforeTheirTrace() {
        ExperimentPlanner planner = createPlanner(THOROUGH, null);
        List<Job> earlyJobs =
                planner.planInitialBatches().stream().flatMap(List::stream).toList();

        assertThat(earlyJobs)
                .doesNotHaveDuplicates()
                .anyMatch(job -> job.experiment().hasPowerLoss())
                .anyMatch(job -> job.experiment().findClockAction().isPresent())
                .anyMatch(job -> !job.traced() && job.experiment().workflow().waitKind() == WaitKind.TICK)
                .isSubsetOf(listAllJobs(planner));
    }

    @Test
    void shouldReplayABatchWholeAndRequireOnlyItsOwnExperiment() {
        List<Experiment> batch = Enumerator.listUntracedExperiments(MANIFEST).subList(0, 3);
        RunDescription run = createRun(THOROUGH).withReplay(batch.get(1), batch);

        assertThat(new ExperimentPlanner(run, List.of()).planInitialBatches())
                .containsExactly(List.of(
                        new Job(batch.get(0), false, false),
                        new Job(batch.get(1), false, true),
                        new Job(batch.get(2), false, false)));
    }

    @Test
    void shouldQueueEachExperimentOfABudgetOnceAndRunAnEarlierFindingFirstAndAlone() {
        Experiment finding = Enumerator.listUntracedExperiments(MANIFEST).stream()
                .filter(experiment -> BatchKey.findKey(experiment).isPresent())
                .toList()
                .getLast();
        Profile profile = EarlierFindings.replaceExperiments(Profiles.load(Profiles.PULL_REQUEST), List.of(finding));
        BudgetedSelection selection =
                createRun(profile).selectWithinBudget(SCENARIOS).orElseThrow();
        Stream<Experiment> followUps = selection.listBases().stream()
                .flatMap(base -> selection.selectFollowUps(new Trace(base, POINTS, true, false)).listAll().stream());

        List<List<Job>> batches = listAllBatches(createPlanner(profile, null));

        Job findingJob = new Job(finding, false, true, true);
        assertThat(batches).contains(List.of(findingJob)).anyMatch(batch -> batch.size() > 1);
        assertThat(batches.stream().flatMap(List::stream).filter(job -> !job.traced()))
                .extracting(Job::experiment)
                .containsExactlyInAnyOrderElementsOf(Stream.of(
                                SCENARIOS.stream().map(Scenario::experiment),
                                selection.getInitialExperiments().listAll().stream(),
                                followUps)
                        .flatMap(experiments -> experiments)
                        .toList());
    }

    private static ActionKind getLastAction(Job job) {
        return job.experiment().injections().getLast().action();
    }

    private static List<List<Job>> listAllBatches(ExperimentPlanner planner) {
        return Stream.concat(
                        planner.planInitialBatches().stream(),
                        planner.listInitialJobs().stream()
                                .filter(Job::traced)
                                .map(job -> planner.listFollowUps(new Trace(job.experiment(), POINTS, true, false)))
                                .flatMap(followUps -> planner.planFollowUpBatches(followUps).stream()))
                .toList();
    }

    private static RunDescription createRun(Profile profile) {
        return new RunDescription("run", "test", "sha256:0", 1, MANIFEST, profile, 1, 1, 1);
    }

    private static ExperimentPlanner createPlanner(Profile profile, @Nullable Experiment replay) {
        return new ExperimentPlanner(createRun(profile).withReplay(replay), SCENARIOS);
    }

    private static List<Job> listAllJobs(ExperimentPlanner planner) {
        return planner.listInitialJobs().stream()
                .flatMap(job -> Stream.concat(
                        Stream.of(job),
                        job.traced()
                                ? planner.listFollowUps(new Trace(job.experiment(), POINTS, true, false)).stream()
                                : Stream.of()))
                .toList();
    }
}
