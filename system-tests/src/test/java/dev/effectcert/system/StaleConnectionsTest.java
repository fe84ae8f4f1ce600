package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.HostSurvival;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs an engine whose pool keeps closed connections. Its README describes the options. */
@Tag("long")
class StaleConnectionsTest {
    private static final Path ENGINE = Path.of("src/test/engines/pooled-queue");
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Injection SLOW_STEP = new Injection(GATE, ActionKind.HOLD_STEP, Release.COMPLETION);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** The crash of the services closes the pools of all hosts, which would leave the slow step's repeat undetermined. */
    @ParameterizedTest
    @CsvSource({"no-renewals, 1, UNJUSTIFIED_REPEAT", "'', 2, SATISFIED"})
    void shouldRestartStaleHostsAndThenStageTheirFaultAgain(String options, int exitCode, Reason expected)
            throws Exception {
        writeEngine(options);
        // These two scenarios are too few for a pass.
        Files.writeString(
                directory.resolve("profile.yaml"),
                TestProfiles.readShortLoad()
                        .replaceFirst("scenarioFilter: .*", "scenarioFilter: service-restart|slow-step"));

        CommandProcess.runCommand(
                directory, "run --engine engine.yaml --profile profile.yaml --seed 1 --cells 1 --output out", exitCode);

        Verdict verdict = CommandProcess.readVerdict(directory.resolve("out"));
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).reason()).isEqualTo(expected);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findings())
                .filteredOn(finding -> finding.reason() == Reason.UNJUSTIFIED_REPEAT)
                .matches(findings ->
                        findings.stream().anyMatch(finding -> finding.message().contains("slow-step"))
                                == (expected != Reason.SATISFIED));
        assertThat(listFirstCellEvents())
                .containsSubsequence("CRASH_SERVICES", "exit", "exit", "exit", "HOLD_STEP", "CRASH_SERVICES")
                .last()
                .isEqualTo("CRASH_SERVICES");
    }

    /** After the first restaging no host sends the message, and a restart would erase that restaging. */
    @Test
    void shouldRestageAFaultOnADedicatedCellIfOnlyNewHostsSendItsMessage() throws Exception {
        writeEngine("announce");
        Files.writeString(directory.resolve("profile.yaml"), TestProfiles.readShortLoad("slow-step") + """
                experiments:
                  enabled: true
                  pairsPerFault: 0
                  batchSize: 1
                  filter: '^In a 2-step workflow: (?!.*;)(?=.*reply to "POST /announce")(?=.*crash the services)'
                """);

        // One scenario is too few for a pass.
        CommandProcess.runCommand(
                directory, "run --engine engine.yaml --profile profile.yaml --seed 1 --cells 1 --output out", 2);

        Map<Experiment, Boolean> survivalByExperiment = new HashMap<>();
        List<Long> missCounts = new ArrayList<>();
        for (CellEvidence cell : CellEvidence.readCells(Bundle.open(directory.resolve("out/evidence")))) {
            HostSurvival survival = new HostSurvival(cell.getRecords());
            List<ExperimentAttempt> attempts =
                    ExperimentAttempt.listAttempts(
                                    cell.getRecords(), cell.getPlan().getStallThreshold())
                            .stream()
                            .filter(attempt ->
                                    attempt.experiment().describeExperiment().contains("announce"))
                            .toList();
            attempts.forEach(attempt -> survivalByExperiment.merge(
                    attempt.experiment(), !attempt.needsRetry() && !survival.isErased(attempt), Boolean::logicalOr));
            missCounts.addAll(attempts.stream()
                    .filter(attempt -> attempt.status() == ExperimentAttempt.Status.POINT_NOT_REACHED)
                    .collect(Collectors.groupingBy(ExperimentAttempt::experiment, Collectors.counting()))
                    .values());
        }
        assertThat(survivalByExperiment).hasSizeGreaterThan(1).doesNotContainValue(false);
        assertThat(missCounts).isNotEmpty().allMatch(count -> count <= 3);
    }

    /** Only the engine with no-renewals is broken. */
    static Stream<Arguments> listDoubts() {
        return Stream.of(
                Arguments.of("closed-poll stall no-renewals", List.of(SLOW_STEP), "connection-end"),
                Arguments.of(
                        "idle-timeout",
                        List.of(new Injection(GATE, ActionKind.PAUSE_HOST, Release.COMPLETION)),
                        "stale-pool"),
                Arguments.of("host-lease", List.of(createReset(Point.COMPLETION)), "stale-pool"),
                Arguments.of("late-renewal", List.of(createReset(Point.SUBMISSION), SLOW_STEP), "stale-pool"));
    }

    @ParameterizedTest
    @MethodSource("listDoubts")
    void shouldNeitherPassNorFailARepeatAfterAClosedConnection(String options, List<Injection> injections, String rule)
            throws Exception {
        Verdict verdict = ReplayProcess.replayExperiment(
                directory,
                writeEngine(options),
                new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, injections));

        assertThat(verdict.outcome()).as(verdict.summary()).isIn(Outcome.BLOCKED, Outcome.RUNNER_BLOCKED);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findings())
                .anyMatch(finding -> finding.reason() == Reason.UNDETERMINED_REPEAT
                        && finding.message().contains(rule));
    }

    private static Injection createReset(Point point) {
        return new Injection(point, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE);
    }

    private Path writeEngine(String options) throws IOException {
        for (String file : List.of("host.py", "store.py")) {
            Files.copy(ENGINE.resolve(file), directory.resolve(file));
        }
        Files.copy(Path.of("../sdk/python/effectcert/__init__.py"), directory.resolve("effectcert.py"));
        return Files.writeString(directory.resolve("engine.yaml"), """
                name: pooled-queue
                guarantee: effectively-once
                files: [host.py, store.py, effectcert.py]
                timings: {takeoverTimeout: 2700ms, recoveryDeadline: 7s, ackTimeout: 1s, redeliveryHorizon: 2500ms}
                host: {command: [python3, host.py, %1$s]}
                services: [{name: store, command: [python3, store.py, %1$s], claimLink: true}]
                """.formatted(options.replace(" ", ", ")));
    }

    /** Lists the first action of each experiment, and each exit of a host. */
    private List<String> listFirstCellEvents() throws IOException {
        return CellEvidence.readCells(Bundle.open(directory.resolve("out/evidence"))).getFirst().getRecords().stream()
                .map(EvidenceRecord::event)
                .flatMap(event -> switch (event) {
                    case ExperimentStarted started ->
                        Stream.of(started.experiment()
                                .injections()
                                .getFirst()
                                .action()
                                .name());
                    case HostExited _ -> Stream.of("exit");
                    default -> Stream.<String>empty();
                })
                .toList();
    }
}
