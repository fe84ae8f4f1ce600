package dev.effectcert.experiment.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExperimentSchedulerTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final List<Point> POINTS = List.of(
            new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.ANY),
            Point.atStep(Point.Kind.GATE, 1),
            Point.atStep(Point.Kind.EFFECT, 1));
    private static final Profile THOROUGH = Profiles.load(Profiles.THOROUGH);
    private static final RunDescription RUN_WITH_CELL_AGENT =
            new RunDescription("run", "test", "sha256:0", 1, MANIFEST, THOROUGH, 3, 1, 1).withCellAgents(1);

    /** Agents with a few cells each, which finish their jobs in a seeded order and send every request twice. */
    private static final class ScriptedRun {
        final Map<Experiment, Boolean> isRequiredByExperiment = new HashMap<>();
        final List<Experiment> tracedBases = new ArrayList<>();
        final Map<Integer, List<Experiment>> attemptsByAgent = new TreeMap<>();
        final Map<Integer, List<Job>> runningJobsByAgent = new HashMap<>();
        final ExperimentScheduler scheduler;
        final Random random = new Random(1);
        Status status = Status.LANDED;

        @Nullable
        Status firstStatus;

        IntFunction<List<Point>> pointsOfAgent = _ -> POINTS;
        boolean isTraceable = true;
        long sequence;

        ScriptedRun(Profile profile, @Nullable Experiment replay) {
            this(profile, replay, List.of());
        }

        ScriptedRun(Profile profile, @Nullable Experiment replay, List<Scenario> scenarios) {
            this(
                    new RunDescription("run", "test", "sha256:0", 1, MANIFEST, profile, 3, 1, 1).withReplay(replay),
                    scenarios);
        }

        ScriptedRun(RunDescription run, List<Scenario> scenarios) {
            scheduler = new ExperimentScheduler(run, scenarios, event -> {
                if (event instanceof ExperimentsPlanned planned) {
                    planned.experiments()
                            .forEach(experiment ->
                                    isRequiredByExperiment.merge(experiment, planned.required(), Boolean::logicalOr));
                }
            });
            scheduler.planRun();
        }

        /** Returns the attempts of {@code agents}. */
        List<Experiment> finishRun(int... agents) {
            while (!advanceAgent(agents[random.nextInt(agents.length)], List.of())) {}
            return IntStream.of(agents)
                    .mapToObj(this::listAttempts)
                    .flatMap(List::stream)
                    .toList();
        }

        boolean advanceAgent(int agent, List<JobResult> corrections) {
            List<JobResult> results = new ArrayList<>(corrections);
            runningJobsByAgent.getOrDefault(agent, List.of()).forEach(job -> results.add(runJob(agent, job)));
            JobSource.Request request = new JobSource.Request(agent, sequence++, results, 1 + random.nextInt(3));
            JobSource.Reply reply = scheduler.exchangeJobs(request);
            assertThat(scheduler.exchangeJobs(request)).isEqualTo(reply);
            runningJobsByAgent.put(agent, reply.jobs());
            return reply.finished();
        }

        List<Experiment> listAttempts(int agent) {
            return attemptsByAgent.computeIfAbsent(agent, _ -> new ArrayList<>());
        }

        private JobResult runJob(int agent, Job job) {
            Experiment experiment = job.experiment();
            Duration duration = Duration.ofSeconds(isSlow(experiment) ? 100 : 1);
            if (job.traced()) {
                tracedBases.add(experiment);
                return new JobResult(
                        job,
                        status,
                        isTraceable ? new Trace(experiment, pointsOfAgent.apply(agent), true, false) : null,
                        duration);
            }
            assertThat(isRequiredByExperiment.get(experiment))
                    .as("the record of the plan")
                    .isNotNull();
            Status attemptStatus =
                    firstStatus == null || listAttempts(agent).contains(experiment) ? status : firstStatus;
            listAttempts(agent).add(experiment);
            return new JobResult(job, attemptStatus, null, duration);
        }
    }

    private final ScriptedRun run = new ScriptedRun(THOROUGH, null);

    @Test
    void shouldRunSameExperimentsOnAnyNumberOfAgentsInAnyOrder() {
        List<Experiment> expected = listExpectedExperiments();

        assertThat(expected)
                .doesNotHaveDuplicates()
                .anyMatch(experiment -> experiment.injections().size() == 2);
        assertThat(run.finishRun(0, 1, 2)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(run.attemptsByAgent.values()).hasSize(3).allMatch(share -> share.size() > expected.size() / 10);
        assertThat(run.tracedBases).doesNotHaveDuplicates();
    }

    @Test
    void shouldRunScenariosInEveryProfileAndTraceOnlyForExperiments() {
        List<Scenario> scenarios = ScenarioCatalog.listScenarios(MANIFEST, 2);
        List<Experiment> expected = scenarios.stream()
                .map(Scenario::experiment)
                .sorted(Comparator.comparing(SurvivedFaults::runsLast))
                .toList();
        ScriptedRun quick = new ScriptedRun(Profiles.load(Profiles.QUICK), null, scenarios);

        assertThat(quick.finishRun(0)).containsExactlyElementsOf(expected);
        assertThat(quick.tracedBases).isEmpty();
        assertThat(new ScriptedRun(THOROUGH, null, scenarios).finishRun(0)).containsAll(expected);
    }

    @Test
    void shouldRunEveryFaultAtPointThatOnlyOneAgentWouldTrace() {
        run.pointsOfAgent = agent -> List.of(new Point(Point.Kind.REPLY, 0, "CLAIM " + agent, Point.Filter.ANY));
        run.advanceAgent(2, List.of());
        Trace trace = new Trace(
                run.runningJobsByAgent.get(2).getFirst().experiment(), run.pointsOfAgent.apply(2), true, false);

        assertThat(run.finishRun(0, 1, 2))
                .containsAll(Enumerator.listRequired(MANIFEST, trace))
                .anyMatch(experiment -> experiment.describeExperiment().contains("CLAIM 2"));
    }

    @ParameterizedTest
    @CsvSource({
        "LANDED, 1, 1",
        "INAPPLICABLE, 2, 2",
        "POINT_NOT_REACHED, 6, 2",
        "LAB_NOISE, 6, 6",
        "ENGINE_NOISE, 6, 6",
        "ACTION_NOT_APPLIED, 6, 2"
    })
    void shouldRetryByStatus(Status status, long requiredAttemptCount, long optionalAttemptCount) {
        run.status = status;
        List<Point> points = new ArrayList<>(POINTS);
        points.add(new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.NAMES_WORKFLOW, 7));
        run.pointsOfAgent = _ -> points;

        Map<Experiment, Long> attemptCounts =
                run.finishRun(0, 1).stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

        assertThat(run.isRequiredByExperiment)
                .containsValues(true, false)
                .allSatisfy((experiment, isRequired) -> assertThat(attemptCounts.get(experiment))
                        .isEqualTo(
                                isRequired || (status == Status.POINT_NOT_REACHED && hasOnlyOneMessagePoint(experiment))
                                        ? requiredAttemptCount
                                        : optionalAttemptCount));
        assertThat(run.isRequiredByExperiment.entrySet())
                .filteredOn(entry -> !entry.getValue() && hasOnlyOneMessagePoint(entry.getKey()))
                .extracting(entry -> entry.getKey().injections().size())
                .contains(1, 2);
    }

    private static boolean hasOnlyOneMessagePoint(Experiment experiment) {
        return experiment.injections().stream()
                                .filter(injection -> injection.point().kind() != Point.Kind.PREVIOUS_FAULT)
                                .count()
                        == 1
                && experiment.injections().getFirst().point().kind().isMessage();
    }

    @ParameterizedTest
    @CsvSource({"LAB_NOISE, POINT_NOT_REACHED", "UNFINISHED, ACTION_NOT_APPLIED", "ENGINE_NOISE, INAPPLICABLE"})
    void shouldNotCountDisturbedAttemptAtOptionalExperiment(Status firstStatus, Status laterStatus) {
        run.firstStatus = firstStatus;
        run.status = laterStatus;

        List<Experiment> attempts = run.finishRun(0);

        assertThat(attempts.stream()
                        .filter(experiment -> !run.isRequiredByExperiment.getOrDefault(experiment, true))
                        .filter(experiment ->
                                laterStatus != Status.POINT_NOT_REACHED || !hasOnlyOneMessagePoint(experiment))
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .values())
                .containsOnly(3L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 5000})
    void shouldRepeatExactlyTheJobsOfDroppedAgent(int exchangeCount) {
        IntStream.range(0, exchangeCount).forEach(index -> run.advanceAgent((index + 1) % 3, List.of()));

        run.scheduler.dropAgent(1);

        assertThat(run.advanceAgent(1, List.of())).isTrue();
        assertThat(run.finishRun(0, 2)).containsExactlyInAnyOrderElementsOf(listExpectedExperiments());
    }

    @Test
    void shouldNotCountInapplicableAttemptsOfDroppedAgent() {
        run.status = Status.INAPPLICABLE;
        List<Experiment> expected = run.finishRun(0, 1);

        run.scheduler.dropAgent(1);

        assertThat(run.finishRun(0)).hasSameSizeAs(expected).hasSameElementsAs(expected);
    }

    @Test
    void shouldGiveOptionalExperimentTwoAttemptsOnTheRemainingAgents() {
        run.status = Status.ACTION_NOT_APPLIED;
        var _ = run.finishRun(0, 1);

        run.scheduler.dropAgent(1);

        List<Experiment> attempts = run.finishRun(0);
        assertThat(run.isRequiredByExperiment.entrySet())
                .filteredOn(entry -> !entry.getValue())
                .map(entry -> Collections.frequency(attempts, entry.getKey()))
                .containsOnly(2);
    }

    @Test
    void shouldNotCountInapplicableAttemptThatLaterRecordDiscards() {
        run.status = Status.INAPPLICABLE;
        Experiment experiment = run.finishRun(0).stream()
                .filter(attempt -> run.isRequiredByExperiment.getOrDefault(attempt, false))
                .findFirst()
                .orElseThrow();
        JobResult correction = new JobResult(new Job(experiment, false), Status.LAB_NOISE, null, Duration.ZERO);

        run.advanceAgent(0, List.of(correction));

        assertThat(Collections.frequency(run.finishRun(0), experiment)).isEqualTo(3);
    }

    @Test
    void shouldRetryExperimentThatLaterRecordDiscards() {
        Experiment experiment = run.finishRun(0).getFirst();
        JobResult correction = new JobResult(new Job(experiment, false), Status.LAB_NOISE, null, Duration.ZERO);

        assertThat(run.advanceAgent(1, List.of(correction, correction))).isFalse();
        assertThat(run.finishRun(1)).containsExactly(experiment);
    }

    @Test
    void shouldRunSlowKindsBeforeTheOthers() {
        List<Experiment> attempts = run.finishRun(0);

        assertThat(attempts).anyMatch(ExperimentSchedulerTest::isSlow);
        assertThat(attempts.subList(attempts.size() - 30, attempts.size())).noneMatch(ExperimentSchedulerTest::isSlow);
    }

    @Test
    void shouldRetryFailedTracesAndPlanNothingFromThem() {
        run.isTraceable = false;
        Set<Experiment> initialExperiments = Set.copyOf(run.isRequiredByExperiment.keySet());

        assertThat(run.finishRun(0)).hasSameElementsAs(initialExperiments);
        assertThat(run.tracedBases).isNotEmpty().allMatch(base -> Collections.frequency(run.tracedBases, base) == 3);
    }

    @Test
    void shouldReplayOneExperimentWithoutTracing() {
        Experiment experiment = run.finishRun(0).getLast();
        ScriptedRun replay = new ScriptedRun(THOROUGH, experiment);

        assertThat(replay.finishRun(0)).containsExactly(experiment);
        assertThat(replay.tracedBases).isEmpty();
    }

    @Test
    void shouldRunOneClockFaultAtATimeEvenIfItsAgentIsDropped() {
        ScriptedRun run = new ScriptedRun(Profiles.parseYaml("test", "experiments: {filter: clock}"), null);
        do {
            run.advanceAgent(1, List.of());
        } while (run.runningJobsByAgent.get(1).stream().noneMatch(Job::needsClockCell));
        run.advanceAgent(0, List.of());

        assertThat(run.runningJobsByAgent.values().stream()
                        .flatMap(List::stream)
                        .filter(Job::needsClockCell))
                .hasSize(1);

        // An agent starts a cell for each queued job.
        assertThat(run.scheduler
                        .exchangeJobs(new JobSource.Request(1, run.sequence++, List.of(), 1000))
                        .queuedCount())
                .isZero();

        run.scheduler.dropAgent(1);
        assertThat(run.finishRun(0)).hasSize(11);
    }

    @Test
    void shouldRetryFinishedOptionalExperimentThatATraceMakesRequired() {
        Trace trace = new Trace(Enumerator.listBases(MANIFEST, 1).getFirst(), POINTS, true, false);
        Experiment experiment = Enumerator.listRequired(MANIFEST, trace).stream()
                .filter(single -> single.injections().getFirst().point().equals(POINTS.getFirst()))
                .filter(single -> !SurvivedFaults.runsLast(single))
                .findFirst()
                .orElseThrow();
        ScriptedRun late = new ScriptedRun(THOROUGH, null, List.of(new Scenario("optional", experiment, false)));
        late.status = Status.ACTION_NOT_APPLIED;
        // Agent 1 takes the traces, and reports them only after agent 0 has run everything else.
        int traceCount = Enumerator.listBases(MANIFEST, 1).size();
        late.runningJobsByAgent.put(
                1,
                late.scheduler
                        .exchangeJobs(new JobSource.Request(1, late.sequence++, List.of(), traceCount))
                        .jobs());
        IntStream.range(0, 5000).forEach(_ -> late.advanceAgent(0, List.of()));
        assertThat(Collections.frequency(late.listAttempts(0), experiment)).isEqualTo(2);

        assertThat(Collections.frequency(late.finishRun(0, 1), experiment)).isEqualTo(6);
    }

    @Test
    void shouldLeaveEveryAttemptToOtherAgentsIfCellAgentAlwaysStalls() {
        ScriptedRun stalled = new ScriptedRun(RUN_WITH_CELL_AGENT, List.of());
        stalled.status = Status.LAB_NOISE;
        List<Experiment> disturbed = stalled.finishRun(2);

        assertThat(disturbed).isNotEmpty().doesNotHaveDuplicates();
        assertThat(Collections.frequency(stalled.finishRun(0), disturbed.getFirst()))
                .isEqualTo(6);
        assertThat(stalled.listAttempts(0)).hasSize(6 * disturbed.size());
    }

    @Test
    void shouldRetryOnStalledCellAgentIfFirstAgentHasFinished() {
        ScriptedRun late = new ScriptedRun(RUN_WITH_CELL_AGENT, List.of());
        Experiment experiment = late.finishRun(2).getLast();
        late.finishRun(0);

        late.advanceAgent(2, List.of(new JobResult(new Job(experiment, false), Status.LAB_NOISE, null, Duration.ZERO)));

        assertThat(Collections.frequency(late.finishRun(2), experiment)).isEqualTo(2);
    }

    @Test
    void shouldRunFaultsThatCauseNoRestartAfterAllOthers() {
        assertThat(listExpectedExperiments().stream().dropWhile(experiment -> !SurvivedFaults.runsLast(experiment)))
                .isNotEmpty()
                .allMatch(SurvivedFaults::runsLast);
    }

    @Test
    void shouldRunOnlyExperimentsThatMatchFilter() {
        Profile profile = Profiles.parseYaml("test", "experiments: {filter: '3-step.*pause the host'}");

        assertThat(new ScriptedRun(profile, null).finishRun(0))
                .isNotEmpty()
                .allSatisfy(experiment ->
                        assertThat(experiment.describeExperiment()).contains("3-step", "pause the host"));
    }

    private static List<Experiment> listExpectedExperiments() {
        return new ScriptedRun(THOROUGH, null).finishRun(0);
    }

    private static boolean isSlow(Experiment experiment) {
        return experiment.injections().stream().anyMatch(injection -> injection.action() == ActionKind.STOP_HOST);
    }
}
