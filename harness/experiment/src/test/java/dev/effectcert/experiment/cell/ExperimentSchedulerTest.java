package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExperimentSchedulerTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final List<Point> POINTS = List.of(
            new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.ANY),
            Point.atStep(Point.Kind.GATE, 1),
            Point.atStep(Point.Kind.EFFECT, 1));

    private static final class ScriptedCell implements ExperimentCell {
        final Map<Experiment, Boolean> isRequiredByExperiment = new HashMap<>();
        final List<Experiment> tracedBases = new ArrayList<>();
        final List<Experiment> attempts = new ArrayList<>();
        Status status = Status.LANDED;
        boolean isTraceable = true;
        List<Point> points = POINTS;

        @Override
        public void recordEvent(Event event) {
            if (event instanceof ExperimentsPlanned planned) {
                planned.experiments()
                        .forEach(experiment ->
                                isRequiredByExperiment.merge(experiment, planned.required(), Boolean::logicalOr));
            }
        }

        @Override
        public Optional<Trace> traceExperiment(Experiment base) {
            tracedBases.add(base);
            return Optional.of(new Trace(base, points, true, false)).filter(_ -> isTraceable);
        }

        @Override
        public Optional<ExperimentAttempt> runExperiment(Experiment experiment) {
            assertThat(isRequiredByExperiment)
                    .as("experiments recorded as planned")
                    .containsKey(experiment);
            attempts.add(experiment);
            return Optional.of(new ExperimentAttempt(experiment, status, "", List.of()));
        }

        @Override
        public List<ExperimentAttempt> listAttempts() {
            return attempts.stream()
                    .map(experiment -> new ExperimentAttempt(experiment, status, "", List.of()))
                    .toList();
        }

        @Override
        public boolean startCell() {
            return true;
        }

        @Override
        public boolean isReusable() {
            return true;
        }

        @Override
        public boolean isStopped() {
            return false;
        }

        @Override
        public void stopCell(String cause) {
            throw new AssertionError(cause);
        }
    }

    private final ScriptedCell cell = new ScriptedCell();

    @Test
    void shouldRunSameExperimentsOnAnyNumberOfAgentsInAnyOrder() {
        List<Experiment> expected = runJobs(cell, createRun(1, null), 0);

        List<List<Experiment>> shares = IntStream.range(0, 3)
                .mapToObj(agent -> runJobs(new ScriptedCell(), createRun(3, null), agent))
                .toList();

        assertThat(expected)
                .doesNotHaveDuplicates()
                .anyMatch(experiment -> experiment.injections().size() == 2);
        assertThat(shares).allMatch(share -> share.size() > expected.size() / 10);
        assertThat(shares.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "LANDED, 1, 1",
        "INAPPLICABLE, 1, 1",
        "POINT_NOT_REACHED, 6, 1",
        "LAB_NOISE, 6, 6",
        "ENGINE_NOISE, 6, 2",
        "ACTION_NOT_APPLIED, 6, 2"
    })
    void shouldRetryByStatus(Status status, int requiredAttemptCount, int optionalAttemptCount) {
        cell.status = status;

        List<Experiment> attempts = runJobs(cell, createRun(1, null), 0);

        assertThat(cell.isRequiredByExperiment)
                .containsValues(true, false)
                .allSatisfy((experiment, isRequired) -> assertThat(Collections.frequency(attempts, experiment))
                        .isEqualTo(isRequired ? requiredAttemptCount : optionalAttemptCount));
    }

    @Test
    void shouldRepeatExactlyTheShareOfDroppedAgent() {
        List<Experiment> attempts = new ArrayList<>();
        for (int agent : List.of(0, 2)) {
            ScriptedCell ownCell = new ScriptedCell();
            ExperimentScheduler scheduler =
                    new ExperimentScheduler(createRun(3, null).withCellAgents(2), agent);
            runJobs(ownCell, scheduler, new Random(agent));
            scheduler.dropAgent(1);
            attempts.addAll(runJobs(ownCell, scheduler, new Random(agent)));
        }

        assertThat(attempts).containsExactlyInAnyOrderElementsOf(runJobs(cell, createRun(1, null), 0));
    }

    @Test
    void shouldRetryExperimentThatLaterRecordDiscards() {
        ExperimentScheduler scheduler = new ExperimentScheduler(createRun(1, null), 0);
        int experimentCount = runJobs(cell, scheduler, new Random(1)).size();
        assertThat(scheduler.listLateRetries()).isEmpty();

        cell.status = Status.LAB_NOISE;

        assertThat(scheduler.listLateRetries()).hasSize(experimentCount);
        assertThat(scheduler.listLateRetries()).isEmpty();
    }

    @Test
    void shouldRetryFailedTracesAndPlanNothingFromThem() {
        cell.isTraceable = false;

        assertThat(runJobs(cell, createRun(1, null), 0)).isEmpty();

        assertThat(cell.tracedBases).isNotEmpty().allMatch(base -> Collections.frequency(cell.tracedBases, base) == 3);
    }

    @Test
    void shouldReplayOneExperimentWithoutTracing() {
        Experiment experiment =
                runJobs(new ScriptedCell(), createRun(1, null), 0).getLast();

        assertThat(runJobs(cell, createRun(1, experiment), 0)).containsExactly(experiment);

        assertThat(cell.tracedBases).isEmpty();
    }

    @Test
    void shouldRunEverySingleFaultAtPointThatAgentsTracedWithDifferentFilters() {
        ScriptedCell otherCell = new ScriptedCell();
        otherCell.points = new ArrayList<>(POINTS);
        otherCell.points.set(0, new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.HAS_ROWS));
        List<Experiment> attempts = new ArrayList<>(runJobs(new ScriptedCell(), createRun(2, null), 0));
        attempts.addAll(runJobs(otherCell, createRun(2, null), 1));

        List<String> omitted = new ArrayList<>(runJobs(cell, createRun(1, null), 0).stream()
                .filter(cell.isRequiredByExperiment::get)
                .map(Experiment::describeExperiment)
                .filter(description -> description.contains("CLAIM"))
                .toList());
        int requiredCount = omitted.size();
        omitted.removeAll(attempts.stream().map(Experiment::describeExperiment).toList());
        assertThat(omitted.size()).as("omitted of %s", requiredCount).isZero();
    }

    @Test
    void shouldRunOnlyExperimentsThatMatchFilter() {
        Profile profile = Profiles.parseYaml("test", "experiments: {filter: '3-step.*pause'}");
        RunDescription run = new RunDescription("run", "test", "sha256:0", 1, MANIFEST, profile, 1, 1, 1, null);

        assertThat(runJobs(cell, run, 0))
                .map(Experiment::describeExperiment)
                .isNotEmpty()
                .allMatch(description -> description.contains("3-step") && description.contains("pause the host"));
    }

    private static RunDescription createRun(int agentCount, @Nullable Experiment replay) {
        return new RunDescription(
                "run", "test", "sha256:0", 1, MANIFEST, Profiles.load(Profiles.THOROUGH), agentCount, 1, 1, replay);
    }

    /** Runs the jobs in an order that depends on the agent, and returns the attempted experiments. */
    private static List<Experiment> runJobs(ScriptedCell cell, RunDescription run, int agent) {
        return runJobs(cell, new ExperimentScheduler(run, agent), new Random(31L * run.agentCount() + agent));
    }

    private static List<Experiment> runJobs(ScriptedCell cell, ExperimentScheduler scheduler, Random random) {
        List<CellPool.Job<ExperimentCell>> jobs = new ArrayList<>(scheduler.planRun(cell));
        while (!jobs.isEmpty()) {
            jobs.addAll(jobs.remove(random.nextInt(jobs.size())).runJob(cell));
        }
        return cell.attempts;
    }
}
