package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.cell.JobRunner.JobReport;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.Job.Rerun.Kind;
import dev.effectcert.experiment.scheduler.JobResult;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
    private static final Job CRASH = createJob(GATE, ActionKind.CRASH_HOST, true);
    private static final Point BEGIN_REPLY = new Point(Point.Kind.REPLY, 0, "BEGIN", Point.Filter.ANY);
    private static final Job TRACE = PLANNER.listInitialJobs().getFirst();
    private static final List<Job> PAUSES = Stream.of(0, 1)
            .flatMap(step -> Stream.of(Point.atStep(Point.Kind.GATE, step), Point.atStep(Point.Kind.EFFECT, step)))
            .map(point -> createJob(point, ActionKind.PAUSE_HOST, true))
            .toList();
    private static final JobReport FINISHED = new JobReport(false, List.of());

    /** Each job that is not a restaging restarts the hosts first. */
    private static final class ScriptedCell implements ExperimentCell {
        final List<AttemptOutcome> outcomes = new ArrayList<>();
        final List<Event> events = new ArrayList<>();
        final Map<Job, Status> statusesInBatch = new HashMap<>();
        List<List<Job>> groups = List.of();
        Status status = Status.LANDED;
        int attemptCount;
        boolean erasesBatches;
        int maxAttemptedCount = Integer.MAX_VALUE;
        int roundSize = Integer.MAX_VALUE;
        int maxJobCount = Integer.MAX_VALUE;
        boolean hasFailedTrace;
        boolean hasRepeatInDoubtByWait;
        boolean givesCoverage = true;

        @Override
        public boolean startCell() {
            return true;
        }

        @Override
        public JobResult runJob(Job job) {
            restartHostsFor(job);
            if (!job.experiment().injections().isEmpty()) {
                outcomes.add(new AttemptOutcome(job.experiment(), status, false, false, outcomes.size()));
            }
            attemptCount++;
            boolean hasTrace = job.traced() && status == Status.LANDED;
            return new JobResult(status, hasTrace ? new Trace(job.experiment(), List.of(GATE), true, false) : null);
        }

        @Override
        public List<List<Job>> runBatch(List<Job> jobs) {
            if (!groups.isEmpty()) {
                return groups;
            }
            restartHostsFor(jobs.getFirst());
            int start = outcomes.size();
            jobs.stream()
                    .limit(maxAttemptedCount)
                    .forEach(job -> outcomes.add(new AttemptOutcome(
                            job.experiment(),
                            statusesInBatch.getOrDefault(job, status),
                            erasesBatches,
                            true,
                            start + jobs.indexOf(job) / roundSize)));
            return List.of();
        }

        private void restartHostsFor(Job job) {
            if (!job.keepsHosts()) {
                outcomes.replaceAll(outcome -> new AttemptOutcome(
                        outcome.experiment(), outcome.status(), true, outcome.isBatched(), outcome.startSequence()));
            }
        }

        void setStatus(int index, Status laterStatus) {
            AttemptOutcome outcome = outcomes.get(index);
            outcomes.set(
                    index,
                    new AttemptOutcome(
                            outcome.experiment(),
                            laterStatus,
                            outcome.isErased(),
                            outcome.isBatched(),
                            outcome.startSequence()));
        }

        @Override
        public boolean isReusable() {
            return outcomes.size() < maxJobCount;
        }

        @Override
        public List<AttemptOutcome> listOutcomes() {
            return List.copyOf(outcomes);
        }

        @Override
        public boolean judgeRecords() {
            return givesCoverage;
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

        assertThat(runner.finishJobs()).isEmpty();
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

        assertThat(runner.finishJobs()).isEmpty();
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

    @ParameterizedTest
    @EnumSource(names = {"LAB_NOISE", "ENGINE_NOISE"})
    void shouldPassOnAJobThatALaterRecordDiscardsEvenIfTheCellIsUnfit(Status laterStatus) {
        assertThat(runner.runJob(CRASH)).isEqualTo(FINISHED);
        cell.setStatus(0, laterStatus);
        cell.maxJobCount = 1;

        assertThat(runner.finishJobs()).containsExactly(List.of(CRASH.createRerun(Kind.CORRECTION)));
    }

    @Test
    void shouldPassOnADiscardedJobOnceWithTheNextReport() {
        runner.runJob(CRASH);
        cell.setStatus(0, Status.LAB_NOISE);

        assertThat(runner.runJob(PAUSES.getFirst()).followUps())
                .containsExactly(List.of(CRASH.createRerun(Kind.CORRECTION)));
        assertThat(runner.finishJobs()).isEmpty();
    }

    /** The cell itself would give it no seventh attempt. */
    @Test
    void shouldPassOnAnOptionalJobWhoseLastMissALaterRecordDiscards() {
        Job job = createJob(BEGIN_REPLY, ActionKind.CRASH_HOST, false);
        cell.status = Status.POINT_NOT_REACHED;
        runner.runJob(job);
        cell.setStatus(5, Status.LAB_NOISE);

        assertThat(runner.finishJobs()).containsExactly(List.of(job.createRerun(Kind.CORRECTION)));
    }

    @Test
    void shouldPassOnEveryJobOfACellThatGivesNoCoverage() {
        Job restaging = RESET.createRerun(Kind.RESTAGING);
        runner.runJob(TRACE);
        runner.runJob(CRASH);
        runner.runJob(restaging);
        cell.givesCoverage = false;

        assertThat(runner.finishJobs())
                .containsExactlyInAnyOrder(
                        List.of(TRACE.createRerun(Kind.CORRECTION)),
                        List.of(CRASH.createRerun(Kind.CORRECTION)),
                        List.of(restaging.createRerun(Kind.RESTAGING)));
    }

    @Test
    void shouldEndAChainOfCorrections() {
        cell.givesCoverage = false;
        List<List<Job>> batches = List.of(List.of(CRASH));
        while (!batches.isEmpty() && cell.attemptCount < 100) {
            runner.runBatch(batches.getFirst());
            batches = runner.finishJobs();
        }

        assertThat(cell.attemptCount).isEqualTo(7);
    }

    @ParameterizedTest
    @EnumSource(names = {"POINT_NOT_REACHED", "PREMISE_NOT_MET", "ENGINE_NOISE"})
    void shouldPassARestagingToADedicatedCellAfterThreeMisses(Status status) {
        Job restaging = createJob(BEGIN_REPLY, ActionKind.CRASH_SERVICES, true).createRerun(Kind.RESTAGING);
        cell.status = status;

        JobReport report = runner.runJob(restaging);

        Job dedicated = restaging.createRerun(Kind.DEDICATED_RESTAGING);
        assertThat(report).isEqualTo(new JobReport(false, List.of(List.of(dedicated))));
        assertThat(cell.outcomes).hasSize(3);
        assertThat(runner.finishJobs()).isEmpty();
        assertThat(dedicated.keepsHosts()).isFalse();
        assertThat(dedicated.getCellKind()).isEqualTo(Job.DEDICATED_CELL_KIND);
    }

    @Test
    void shouldGiveADedicatedRestagingAllAttemptsAtItsMessage() {
        cell.status = Status.POINT_NOT_REACHED;

        runner.runJob(createJob(BEGIN_REPLY, ActionKind.CRASH_SERVICES, true).createRerun(Kind.DEDICATED_RESTAGING));

        assertThat(cell.outcomes).hasSize(48);
    }

    @Test
    void shouldPassOnOnlySurvivedFaultsThatLandedBeforeARestart() {
        assertThat(runner.runJob(RESET)).isEqualTo(FINISHED);
        assertThat(runner.runJob(CRASH).followUps()).containsExactly(List.of(RESET.createRerun(Kind.RESTAGING)));
        cell.status = Status.POINT_NOT_REACHED;
        assertThat(runner.runJob(createJob(GATE, ActionKind.DROP_ACK, false))).isEqualTo(FINISHED);
        cell.status = Status.LANDED;
        assertThat(runner.runJob(PAUSES.getFirst())).isEqualTo(FINISHED);

        assertThat(runner.finishJobs()).isEmpty();
    }

    @Test
    void shouldPassOnTheErasedFaultOfATrace() {
        runner.runJob(new Job(RESET.experiment(), true, true));

        assertThat(runner.runJob(CRASH).followUps())
                .containsExactly(List.of(new Job(RESET.experiment(), false, false).createRerun(Kind.RESTAGING)));
    }

    @ParameterizedTest
    @CsvSource({"LANDED, true, 1", "INAPPLICABLE, true, 2", "POINT_NOT_REACHED, false, 6"})
    void shouldRestageUntilEnoughAttemptsHaveSurvived(Status status, boolean isRequired, int expectedAttemptCount) {
        runner.runJob(createJob(BEGIN_REPLY, ActionKind.RESET_CONNECTIONS, isRequired));
        List<Job> restaging = runner.runJob(CRASH).followUps().getFirst();
        cell.status = status;

        assertThat(runner.runBatch(restaging)).isEqualTo(FINISHED);

        assertThat(cell.outcomes).hasSize(2 + expectedAttemptCount);
        assertThat(runner.finishJobs()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"LANDED", "POINT_NOT_REACHED"})
    void shouldPassOnARestagingThatARestartHasErased(Status status) {
        Job restaging = createJob(GATE, ActionKind.RESET_CONNECTIONS, false).createRerun(Kind.RESTAGING);
        cell.status = status;
        runner.runJob(restaging);
        cell.status = Status.LANDED;

        assertThat(runner.runJob(CRASH).followUps()).containsExactly(List.of(restaging.createRerun(Kind.RESTAGING)));
    }

    @Test
    void shouldStartNoAttemptOnceWorkIsSkipped() {
        runner.runJob(CRASH);

        runner.skipRemainingAttempts();

        assertThat(runner.runJob(TRACE)).isEqualTo(JobReport.RETRY);
        assertThat(cell.attemptCount).isEqualTo(1);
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
        assertThat(cell.attemptCount).isEqualTo(3);
    }

    @Test
    void shouldReturnAFailedTraceToTheQueueIfTheLabDisturbedOneOfItsRuns() {
        cell.status = Status.LAB_NOISE;
        cell.hasFailedTrace = true;

        assertThat(runner.runJob(new Job(CRASH.experiment(), true, true))).isEqualTo(JobReport.RETRY);
    }

    @ParameterizedTest
    @EnumSource(names = {"INAPPLICABLE", "POINT_NOT_REACHED", "ACTION_NOT_APPLIED", "UNEXPLAINED_IN_BATCH"})
    void shouldPassOnAMissOfABatchToRunAlone(Status status) {
        cell.statusesInBatch.put(PAUSES.get(1), status);
        cell.statusesInBatch.put(PAUSES.get(2), status);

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
    void shouldPassOnTheGroupsOfABatchAndNeverRerunThem() {
        cell.groups = List.of(PAUSES.subList(0, 3), PAUSES.subList(3, 4));

        assertThat(runner.runBatch(PAUSES)).isEqualTo(new JobReport(false, cell.groups));
        assertThat(runner.finishJobs()).isEmpty();
    }

    @Test
    void shouldPassOnARoundThatALaterRecordDiscardsAsOneBatch() {
        assertThat(runner.runBatch(PAUSES)).isEqualTo(FINISHED);
        cell.setStatus(0, Status.LAB_NOISE);
        cell.setStatus(1, Status.LAB_NOISE);
        cell.setStatus(2, Status.UNEXPLAINED_IN_BATCH);
        cell.setStatus(3, Status.UNEXPLAINED_IN_BATCH);

        List<Job> corrections = createReruns(PAUSES, Kind.CORRECTION);
        assertThat(runner.finishJobs())
                .containsExactlyInAnyOrder(
                        corrections.subList(0, 2), corrections.subList(2, 3), corrections.subList(3, 4));
    }

    @Test
    void shouldPassOnEachErasedRoundAsABatchOfItsOwn() {
        cell.roundSize = 2;
        runner.runBatch(PAUSES);

        List<Job> restagings = createReruns(PAUSES, Kind.RESTAGING);
        assertThat(runner.runJob(CRASH).followUps())
                .containsExactly(restagings.subList(0, 2), restagings.subList(2, 4));
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 4"})
    void shouldRestageAnErasedBatchOnceAndThenEachJobAlone(boolean erasesBatches, int expectedAloneCount) {
        runner.runBatch(PAUSES);
        Deque<List<Job>> queue = new ArrayDeque<>(runner.runJob(CRASH).followUps());
        cell.erasesBatches = erasesBatches;
        List<List<Job>> batches = new ArrayList<>();

        while (!queue.isEmpty()) {
            batches.add(queue.remove());
            queue.addAll(runner.runBatch(batches.getLast()).followUps());
        }

        assertThat(batches.getFirst()).isEqualTo(createReruns(PAUSES, Kind.RESTAGING));
        assertThat(batches.stream().skip(1)).hasSize(expectedAloneCount).allMatch(batch -> batch.size() == 1);
    }

    @Test
    void shouldNotTakeAnErasedAttemptForThatOfARestagingInABatch() {
        runner.runBatch(PAUSES);
        List<Job> restagings = runner.runJob(CRASH).followUps().getFirst();
        cell.statusesInBatch.put(restagings.getFirst(), Status.POINT_NOT_REACHED);

        assertThat(runner.runBatch(restagings).followUps()).containsExactly(restagings.subList(0, 1));
    }

    private static List<Job> createReruns(List<Job> jobs, Kind kind) {
        return jobs.stream().map(job -> job.createRerun(kind)).toList();
    }

    private static Job createJob(Point point, ActionKind action, boolean isRequired) {
        Injection injection = new Injection(point, action, Release.AT_ONCE);
        return new Job(
                new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection)), false, isRequired);
    }
}
