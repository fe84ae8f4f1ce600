package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressReporterTest {
    private static final String MANIFEST = """
            name: engine
            guarantee: exactly-once
            timings: {recoveryDeadline: 5s, ackTimeout: 1s, redeliveryHorizon: 2s}
            host: {command: [host]}
            """;

    /** The quiet window can pass, and the tasks seal, before a new coordinator first polls them. */
    @ParameterizedTest
    @CsvSource({"DRAINING, quiet", "FENCING, quiet judging"})
    void shouldReportOnlyTheLastPhasesOfMainWorkThatEndedBeforeItsFirstPoll(
            TaskRecord.State state, String expectedLastStages, @TempDir Path directory) throws IOException {
        RunDescription description = new RunDescription(
                "run",
                "test",
                "sha256:0",
                1,
                Manifests.load(Files.writeString(directory.resolve("engine.yaml"), MANIFEST)),
                Profiles.load("quick"),
                1,
                1,
                1);
        Plan plan = description.createPlan();
        WorkItem main = new WorkItem("main", 1);
        ScheduledRun run = new ScheduledRun(
                "run",
                "red",
                Instant.EPOCH,
                List.of(main),
                List.of(8),
                ScheduledRun.LoadPolicy.AFTER_CELLS,
                Duration.ofHours(1));
        TaskRecord task = new TaskRecord(
                new TaskId("run", 0),
                List.of(new TaskMember("agent", 1)),
                state,
                List.of(new TaskRecord.Attempt(main, new WorkReport(false, true, List.of()), null)),
                List.of());
        List<String> stages = new ArrayList<>();
        ProgressReporter reporter = new ProgressReporter(
                plan, () -> new RunModel(description, plan, 4), progress -> stages.add(progress.stage()));

        reporter.reportTasks(run, List.of(task), _ -> List.of(), Optional.empty());
        assertThat(String.join(" ", stages)).isEqualTo("healing " + expectedLastStages);

        String currentStage = stages.getLast();
        stages.clear();
        reporter.reportTasks(run, List.of(task), _ -> List.of(), Optional.empty());
        assertThat(stages).containsExactly(currentStage);
    }
}
