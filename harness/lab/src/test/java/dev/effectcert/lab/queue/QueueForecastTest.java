package dev.effectcert.lab.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.Estimate;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All runs have one profile, and those of team e an estimate of 70 s. The first letter of a run id is its team, and the forecast is made at second 100. */
class QueueForecastTest {
    private final List<MainRequest> admittedRuns = new ArrayList<>();
    private final QueueForecast forecast = new QueueForecast(Instant.ofEpochSecond(100));

    @Test
    void shouldStartEachRunWhenTheEarliestReservationEnds() {
        addFinishedRun("b0", 150, null);
        addRunningRun("a1", createProgress("quiet", "quietRemaining", 300));
        addRunningRun("b1", createProgress("quiet", "quietRemaining", 50));

        assertThat(predictSeconds(2, "b2", "b3", "b4")).containsExactly(150L, 300L, 400L);
    }

    @Test
    void shouldUseTheDurationOfTheSameEngineOrElseTheEstimateAndIgnoreAbortedRuns() {
        addFinishedRun("a1", 10, null);
        addFinishedRun("b1", 50, null);
        addFinishedRun("a2", 1, "cancelled");

        assertThat(predictSeconds(1, "a3", "e1", "e2")).containsExactly(100L, 110L, 180L);
    }

    @Test
    void shouldPreferTheEstimateOfARunToTheDurationOfAnEarlierOne() {
        addFinishedRun("a1", 500, null);
        addRunningRun("a2", createProgress("load", "remaining", 10));
        addRunningRun("a3", createProgress("load", "remaining", 600));

        assertThat(predictSeconds(2, "a4", "a5")).containsExactly(110L, 610L);
    }

    @Test
    void shouldPredictNoStartInThePastBehindAnOverdueRun() {
        addFinishedRun("a1", 10, null);
        addRunningRun("a2", RunProgress.STARTING);

        assertThat(predictSeconds(1, "a3")).containsExactly(100L);
    }

    @Test
    void shouldPredictNothingBehindRunsOfUnknownDuration() {
        addRunningRun("a1", RunProgress.STARTING);

        assertThat(predictSeconds(2, "a2", "a3")).containsExactly(100L);
    }

    @Test
    void shouldPredictNothingForARunThatDoesNotFit() {
        assertThat(predictSeconds(0, "a1")).isEmpty();
    }

    @Test
    void shouldPredictThatASmallRunOvertakesALargeOne() {
        Stream.of("a1", "a2", "a3").forEach(runId -> addRunningRun(runId, createProgress("load", "remaining", 600)));

        assertThat(predictSeconds(4, "a4", "e1", "e2")).containsExactly(700L, 100L, 170L);
    }

    private List<Long> predictSeconds(int maxRuns, String... runIds) {
        Map<String, Estimate> estimates = forecast.estimateRuns(
                Stream.of(runIds).map(QueueForecastTest::createQueuedRun).toList(),
                admittedRuns,
                TestSnapshots.createIdleAgent(100, maxRuns));
        return Stream.of(runIds)
                .filter(estimates::containsKey)
                .map(runId -> estimates.get(runId).start().getEpochSecond())
                .toList();
    }

    private void addRunningRun(String runId, RunProgress progress) {
        RunRecord run = createStartedRun(runId);
        admittedRuns.add(run.spec().createRequest());
        forecast.addRunningRun(run, progress);
    }

    private void addFinishedRun(String runId, long durationSeconds, String abortCause) {
        forecast.addFinishedRun(createStartedRun(runId)
                .withCompletion(
                        new RunArchives.Archive("", 0),
                        new Completion(
                                Instant.ofEpochSecond(durationSeconds),
                                Outcome.FAIL,
                                false,
                                "",
                                "",
                                abortCause,
                                null,
                                List.of())));
    }

    private static RunProgress createProgress(String stage, String field, long seconds) {
        ObjectNode progress = Json.MAPPER.valueToTree(RunProgress.STARTING);
        return Json.MAPPER.convertValue(
                progress.put("stage", stage)
                        .put(field, Duration.ofSeconds(seconds).toString()),
                RunProgress.class);
    }

    private static RunRecord createStartedRun(String runId) {
        return createQueuedRun(runId).withAllocation(new Allocation(Instant.EPOCH, List.of(), 1));
    }

    private static RunRecord createQueuedRun(String runId) {
        Submission submission = new Submission(runId.substring(0, 1), "engine", null, "", "quick", 8, 1, 1);
        RunEstimate estimate = runId.startsWith("e") ? new RunEstimate(Duration.ofSeconds(70), 0.1, 0, 1) : null;
        return RunRecord.createQueued(new RunSpec(
                runId, Instant.EPOCH, 1, null, submission, "", "", "", List.of(8), null, "", null, estimate));
    }
}
