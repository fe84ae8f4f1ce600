package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CellsTest {
    private static final String PROFILE = "{extends: thorough, experiments: {pairsPerFault: 0, samplePercent: 1}}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRunExperimentsInSandboxesAndRepeatThoseOfLostAgent() throws Exception {
        Path output = Files.createDirectory(directory.resolve("output"));
        AtomicBoolean isRestarted = new AtomicBoolean();
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(PROFILE);
            Verdict verdict;
            try (RunExecution execution = lab.takeOverRun(run, output, progress -> {
                if (progress.stage().equals("quiet") && !isRestarted.getAndSet(true)) {
                    lab.restartSecondAgent();
                }
            })) {
                verdict = execution.executeRun().verdict();
            }

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(verdict.counts().experiments()).isGreaterThan(5);
            assertThat(lab.streamDescendants())
                    .noneMatch(
                            process -> process.info().commandLine().orElse("").contains("@jvm.args"));
        }
        List<CellEvidence> cells = CellEvidence.readCells(Bundle.open(output.resolve("evidence")));
        assertThat(cells).isNotEmpty().allMatch(cell -> cell.getCell() == cell.findTaskNumber());
        assertThat(cells.stream()
                        .flatMap(cell -> cell.getRecords().stream())
                        .flatMap(record -> record.event() instanceof RequestsProfiled profile
                                ? profile.promptShapes().stream()
                                : Stream.empty()))
                .as("the requests of a submission are profiled")
                .contains("CREATEWORKFLOW");
        assertThat(output.resolve("logs/task-%d/cell-%<d-host-2.log"
                        .formatted(cells.getFirst().getCell())))
                .exists();
    }
}
