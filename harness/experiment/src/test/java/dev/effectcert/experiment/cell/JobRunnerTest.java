package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.cell.JobRunner.JobReport;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.RetryRules.Outcome;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobRunnerTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final ExperimentPlanner PLANNER = new ExperimentPlanner(
            new RunDescription(
                    "run",
                    "test",
                    "sha256:0",
                    1,
                    MANIFEST,
                    Profiles.parseYaml("test", "experiments: {batchSize: 64}"),
                    1,
                    1,
                    1),
            List.of());
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Job RESET = createJob(GATE, ActionKind.RESET_CONNECTIONS, true);
    private static final Job TRACE = PLANNER.listInitialJobs().getFirst();
    private static final List<Job> PAUSES = Stream.of(0, 1)
            .flatMap(step -> Stream.of(Point.atStep(Point.Kind.GATE, step), Point.atStep(Point.Kind.EFFECT, step)))
            .map(point -> createJob(point, ActionKind.PAUSE_HOST, true))
            .toList();
    private static final JobReport FINISHED = new JobReport(false, List.of());

    /** Each job that is not restaged restarts the hosts first. */
    private static final class ScriptedCell implements ExperimentCell {
        final List<Outcome> outcomes = new ArrayList<>();
        final List<Experiment> restaged = new ArrayList<>();
        final List<Event> events = new ArrayList<>();
        final List<List<Job>> restagedBatches = new ArrayList<>();
        final Map<Job, Status> statusesInBatch = new HashMap<>();
        Status status = Status.LANDED;
        boolean erasesBatches;
        int maxAttemptedCount = Integer.MAX_VALUE;
        int maxJobCount = Integer.MAX_VALUE;
        boolean hasFailedTrace;
        boolean hasRepeatInDoubtByWait;
        boolean hasFailedOver;

        @Override
        public boolean startCell() {
            return true;
        }

        @Override
        public JobResult runJob(Job job) {
            outcomes.replaceAll(
                    outcome -> new Outcome(outcome.experiment(), outcome.status(), true, outcome.isBatched()));
            outcomes.add(new Outcome(job.experiment(), status, false));
            boolean hasTrace = job.traced() && status == Status.LANDED;
            return new JobResult(status, hasTrace ? new Trace(job.experiment(), List.of(GATE), true, false) : null);
        }

        @Override
        public JobResult restageJob(Job job) {
            restaged.add(job.experiment());
            outcomes.add(new Outcome(job.experiment(), status, false));
            return new JobResult(status, null);
        }

        @Override
        public void runBatch(List<Job> jobs) {
            outcomes.replaceAll(
                    outcome -> new Outcome(outcome.experiment(), outcome.status(), true, outcome.isBatched()));
            jobs.stream()
                    .limit(maxAttemptedCount)
                    .forEach(job -> outcomes.add(
                            new Outcome(job.experiment(), statusesInBatch.getOrDefault(job, status), false, true)));
        }

        @Override
        public void restageBatch(List<Job> jobs) {
            restagedBatches.add(jobs);
            jobs.forEach(job -> outcomes.add(new Outcome(job.experiment(), status, erasesBatches, true)));
        }

        @Override
        public boolean isReusable() {
            return canRestage() && !hasFailedOver;
        }

        @Override
        public boolean canRestage() {
            return outcomes.size() < maxJobCount;
        }

        @Override
        public List<Outcome> listOutcomes() {
            return List.copyOf(outcomes);
        }

        @Override
        public boolean hasRepeatInDoubtByWait() {
            return hasRepeatInDoubtByWait;
        }

        @Override
        public boolean hasFailedTrace(Experiment base) {
            return hasFailedTrace;
        }

        @Override
        public void recordEvent(Event event) {
            events.add(event);
        }
    }

    private final ScriptedCell cell = new ScriptedCell();
    private final JobRunner runner = new JobRunner(cell, PLANNER, Duration.ZERO);

    @ParameterizedTest
    @CsvSource({
        "LANDED, true, GATE, 1",
        "INAPPLICABLE, true, GATE, 2",
        "INAPPLICABLE, false, GATE, 2",
        "POINT_NOT_REACHED, true, GATE, 6",
        "POINT_NOT_REACHED, false, GATE, 2",
        "POINT_NOT_REACHED, false, REPLY, 6",
        "POINT_NOT_REACHED, true, REPLY, 48",
        "ACTION_NOT_APPLIED, true, REPLY, 6",
        "ACTION_NOT_APPLIED, true, GATE, 6",
        "ACTION_NOT_APPLIED, false, REPLY, 2"
    })
    void shouldRepeatUndisturbedMiss(Status status, boolean isRequired, Point.Kind kind, int expectedAttemptCount) {
        cell.status = status;
        Point point = kind == Point.Kind.GATE ? GATE : new Point(kind, 0, "CLAIM ?", Point.Filter.ANY);

        assertThat(runner.runJob(createJob(point, ActionKind.CRASH_HOST, isRequired)))
                .isEqualTo(FINISHED);
        runner.finishJobs(Runnable::run);

        assertThat(cell.outcomes).hasSize(expectedAttemptCount);
    }

    @Test
    void shouldGiveAnOptionalPairAtAMessageAllAttempts() {
        cell.status = Status.POINT_NOT_REACHED;
        Point message = new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.ANY);
        Experiment pair = RESET.experiment()
                .withInjections(List.of(
                        new Injection(message, ActionKind.CRASH_HOST, Release.AT_ONCE),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_SERVICES, Release.AT_ONCE)));

        runner.runJob(new Job(pair, false, false));

        assertThat(cell.outcomes).hasSize(6);
    }

    @ParameterizedTest
    @EnumSource(names = {"LAB_NOISE", "ENGINE_NOISE", "UNFINISHED"})
    void shouldReturnDisturbedJobToTheQueue(Status status) {
        cell.status = status;

        assertThat(runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, false))).isEqualTo(JobReport.RETRY);
        runner.finishJobs(Runnable::run);

        assertThat(cell.outcomes).hasSize(1);
    }

    @Test
    void shouldReturnJobWhoseRepeatAWaitLeavesUndetermined() {
        cell.hasRepeatInDoubtByWait = true;

        assertThat(runner.runJob(RESET)).isEqualTo(JobReport.RETRY);
        assertThat(cell.outcomes).hasSize(1);
    }

    @Test
    void shouldReturnJobWhoseCellIsLostBetweenAttempts() {
        cell.status = Status.INAPPLICABLE;
        cell.maxJobCount = 1;

        assertThat(runner.runJob(RESET)).isEqualTo(JobReport.RETRY);
        assertThat(cell.outcomes).hasSize(1);
    }

    @Test
    void shouldRepeatAttemptThatALaterRecordDiscards() {
        Job job = createJob(GATE, ActionKind.CRASH_HOST, false);
        assertThat(runner.runJob(job)).isEqualTo(FINISHED);
        cell.outcomes.set(0, new Outcome(job.experiment(), Status.LAB_NOISE, false));

        runner.finishJobs(Runnable::run);

        assertThat(cell.outcomes).extracting(Outcome::status).containsExactly(Status.LAB_NOISE, Status.LANDED);
    }

    /** Only {@code runJob} restarts hosts, and so could bring about a message that only a new process sends. */
    @Test
    void knownIssueRestagingNeverRestartsHostsAfterMisses() {
        Point message = new Point(Point.Kind.REPLY, 0, "BEGIN", Point.Filter.ANY);
        Job survivedFault = createJob(message, ActionKind.PAUSE_HOST, true);
        runner.runJob(survivedFault);
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));
        cell.status = Status.POINT_NOT_REACHED;

        runner.finishJobs(Runnable::run);

        assertThat(cell.restaged).hasSize(48).containsOnly(survivedFault.experiment());
        assertThat(cell.outcomes).hasSize(2 + 48);
    }

    @Test
    void shouldRestageButTakeNoJobAfterAFailover() {
        runner.runJob(RESET);
        runner.runJob(createJob(GATE, ActionKind.CRASH_SERVICES, true));
        cell.hasFailedOver = true;

        assertThat(runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true))).isEqualTo(JobReport.RETRY);
        runner.finishJobs(Runnable::run);

        assertThat(cell.restaged).containsExactly(RESET.experiment());
    }

    @Test
    void shouldRestageOnlySurvivedFaultsThatLandedBeforeARestart() {
        runner.runJob(RESET);
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));
        cell.status = Status.POINT_NOT_REACHED;
        runner.runJob(createJob(GATE, ActionKind.DROP_ACK, false));
        cell.status = Status.LANDED;
        runner.runJob(createJob(GATE, ActionKind.PAUSE_HOST, true));

        runner.finishJobs(Runnable::run);

        assertThat(cell.restaged).containsExactly(RESET.experiment());
    }

    @ParameterizedTest
    @CsvSource({"LANDED, 1", "INAPPLICABLE, 2", "POINT_NOT_REACHED, 6", "LAB_NOISE, 6"})
    void shouldRestageUntilEnoughAttemptsHaveSurvived(Status status, int expectedAttemptCount) {
        runner.runJob(RESET);
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));
        cell.status = status;

        runner.finishJobs(Runnable::run);

        assertThat(cell.restaged).hasSize(expectedAttemptCount);
    }

    @ParameterizedTest
    @CsvSource({"true, 48", "false, 6"})
    void shouldRestageARequiredFaultUntilItsMessageComes(boolean isRequired, int expectedAttemptCount) {
        Point message = new Point(Point.Kind.REPLY, 0, "CLAIM ?", Point.Filter.ANY);
        runner.runJob(createJob(message, ActionKind.PAUSE_HOST, isRequired));
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));
        cell.status = Status.POINT_NOT_REACHED;

        runner.finishJobs(Runnable::run);

        assertThat(cell.restaged).hasSize(expectedAttemptCount);
    }

    @Test
    void shouldStartNoAttemptOnceWorkIsSkipped() {
        runner.runJob(RESET);
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));

        runner.skipRemainingAttempts();
        assertThat(runner.runJob(TRACE)).isEqualTo(JobReport.RETRY);
        runner.finishJobs(Runnable::run);

        assertThat(cell.outcomes).hasSize(2);
    }

    @Test
    void shouldRecordEveryExperimentThatItReports() {
        runner.startCell();
        JobReport report = runner.runJob(TRACE);

        List<Job> recordedJobs = cell.events.stream()
                .filter(ExperimentsPlanned.class::isInstance)
                .map(ExperimentsPlanned.class::cast)
                .flatMap(planned -> planned.experiments().stream()
                        .map(experiment -> new Job(experiment, false, planned.required())))
                .distinct()
                .toList();
        // The initial batches also have jobs that the other traces will record.
        assertThat(Stream.concat(
                        report.followUps().stream().flatMap(List::stream),
                        PLANNER.planInitialBatches().stream()
                                .flatMap(List::stream)
                                .filter(recordedJobs::contains)))
                .anyMatch(Job::required)
                .containsExactlyInAnyOrderElementsOf(recordedJobs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldGiveUpTraceOnlyIfTheEngineMadeItFail(boolean hasFailedTrace) {
        cell.status = Status.UNFINISHED;
        cell.hasFailedTrace = hasFailedTrace;

        assertThat(runner.runJob(TRACE)).isEqualTo(new JobReport(!hasFailedTrace, List.of()));
        assertThat(cell.outcomes).hasSize(3);
    }

    @ParameterizedTest
    @EnumSource(names = {"INAPPLICABLE", "POINT_NOT_REACHED", "ACTION_NOT_APPLIED", "UNEXPLAINED_IN_BATCH"})
    void shouldPassOnAMissOfABatchToRunAlone(Status status) {
        cell.statusesInBatch.put(PAUSES.get(1), status);
        cell.statusesInBatch.put(PAUSES.get(2), status);
        runner.runBatch(PAUSES);

        assertThat(runner.runBatch(PAUSES))
                .isEqualTo(new JobReport(false, List.of(PAUSES.subList(1, 2), PAUSES.subList(2, 3))));
    }

    @Test
    void shouldPassOnADisturbedBatchInHalves() {
        cell.status = Status.LAB_NOISE;

        assertThat(runner.runBatch(PAUSES))
                .isEqualTo(new JobReport(false, List.of(PAUSES.subList(0, 2), PAUSES.subList(2, 4))));
        assertThat(runner.runBatch(PAUSES.subList(0, 2)).followUps())
                .containsExactly(PAUSES.subList(0, 1), PAUSES.subList(1, 2));
    }

    @ParameterizedTest
    @CsvSource({"0, 2, 2", "1, 3, 1", "2, 1, 2"})
    void shouldPassOnTheJobsThatTheCellDidNotBegin(int attemptedCount, int expectedBatchCount, int expectedSize) {
        cell.maxAttemptedCount = attemptedCount;

        List<List<Job>> followUps = runner.runBatch(PAUSES).followUps();

        assertThat(followUps).hasSize(expectedBatchCount).allMatch(batch -> batch.size() == expectedSize);
        assertThat(followUps.stream().flatMap(List::stream)).isEqualTo(PAUSES.subList(attemptedCount, PAUSES.size()));
    }

    @Test
    void shouldRepeatABatchThatALaterRecordDiscards() {
        assertThat(runner.runBatch(PAUSES)).isEqualTo(FINISHED);
        cell.outcomes.replaceAll(outcome -> new Outcome(outcome.experiment(), Status.LAB_NOISE, false, true));

        runner.finishJobs(Runnable::run);

        assertThat(cell.outcomes)
                .filteredOn(outcome -> outcome.status() == Status.LANDED && outcome.isBatched())
                .hasSameSizeAs(PAUSES);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 4"})
    void shouldRestageAnErasedBatchOnceAndThenEachJobAlone(boolean erasesBatches, int expectedAloneCount) {
        runner.runBatch(PAUSES);
        runner.runJob(createJob(GATE, ActionKind.CRASH_HOST, true));
        cell.erasesBatches = erasesBatches;

        runner.finishJobs(Runnable::run);

        assertThat(cell.restagedBatches).containsExactly(PAUSES);
        assertThat(cell.restaged).hasSize(expectedAloneCount);
    }

    private static Job createJob(Point point, ActionKind action, boolean isRequired) {
        Injection injection = new Injection(point, action, Release.AT_ONCE);
        return new Job(
                new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection)), false, isRequired);
    }
}
