package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.protocol.Json;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class IsolationTest {
    private static final Path ENGINES = CommandProcess.LAUNCHER.resolveSibling("engines");
    private static final Path REFERENCE = ENGINES.resolve("reference/engine.yaml");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldStopAFloodingEngineAndChangeNoOtherVerdict() throws Exception {
        Path floodingManifest = createFloodingBuild();
        // On two cores the flood would not reach the default rate.
        try (DaemonLab lab = new DaemonLab(directory, "isolation: {requestsPerSecond: 500}")) {
            TaskCoordinator coordinator = lab.acquireCoordinator();
            FutureTask<Verdict> reference = startRun(lab.createExecution(coordinator, "reference", REFERENCE));
            FutureTask<Verdict> flooding = startRun(lab.createExecution(coordinator, "flooding", floodingManifest));

            assertThat(flooding.get().outcome()).as(flooding.get().summary()).isEqualTo(Outcome.BLOCKED);
            assertThat(flooding.get().getResult(Requirement.EVIDENCE_COMPLETE).findings())
                    .extracting(Finding::message)
                    .singleElement()
                    .asString()
                    .contains("isolation.requestsPerSecond");
            assertThat(reference.get().outcome()).as(reference.get().summary()).isEqualTo(Outcome.PASS);
            assertThat(reference.get().counts().effects())
                    .isEqualTo(reference.get().counts().steps());
        }
    }

    @Test
    void shouldHideTheLabAndOtherRunsFromABuildAndEndItWithItsAgent() throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            TaskCoordinator coordinator = lab.acquireCoordinator();
            Path otherManifest = createServiceBuild(
                    "other",
                    List.of(
                            "sh",
                            "-c",
                            "echo private | tee $EFFECTCERT_LOG_DIRECTORY/file $EFFECTCERT_DATA_DIRECTORY/file; exec sleep 600"));
            FutureTask<Verdict> otherRun = startRun(lab.createExecution(coordinator, "other", otherManifest));
            // Either agent can be the member that runs the services.
            String task = await().dontCatchUncaughtExceptions()
                    .atMost(Duration.ofMinutes(2))
                    .until(
                            () -> Stream.of("a0/runs/other/task-0/", "a1/runs/other/task-0/")
                                    .filter(path -> Files.exists(directory.resolve(path + "data/service-test/file")))
                                    .findFirst(),
                            Optional::isPresent)
                    .orElseThrow();

            List<Path> files = Stream.of(
                            "internal.token",
                            "lab.yaml",
                            "w0",
                            "other/engine.yaml",
                            task + "data/service-test/file",
                            task + "logs/service-test/file",
                            task + "output/service-test.log")
                    .map(directory::resolve)
                    .toList();
            List<ProcessHandle> processes = lab.listProcesses();
            assertThat(files).allMatch(Files::exists);

            List<String> command = new ArrayList<>(List.of("bash", "probe.bash"));
            files.forEach(file -> command.add(file.toString()));
            processes.forEach(process -> command.add(Long.toString(process.pid())));
            Path manifest = createServiceBuild("probe", command);
            Files.copy(Path.of("src/test/resources/probe.bash"), manifest.resolveSibling("probe.bash"));
            startRun(lab.createExecution(coordinator, "probe", manifest)).get();
            otherRun.cancel(true);

            Path logs = directory.resolve("out-probe/logs/task-0/service-test");
            assertThat(Files.readAllLines(logs.resolve("targets.txt")))
                    .hasSize(2 * (files.size() + processes.size()))
                    .allMatch(line -> line.startsWith("refused"));
            assertThat(Files.readAllLines(logs.resolve("controls.txt")))
                    .hasSize(3)
                    .allMatch(line -> line.startsWith("allowed"));
            assertThat(logs.resolve("environment.txt"))
                    .content()
                    .contains("EFFECTCERT_PORT=")
                    .doesNotContain(coordinator.getContext().credentials().token());
            assertThat(logs).isDirectoryNotContaining("glob:**/link-*");
            // Closing the lab sends SIGKILL to the agent, and asserts that the other run's service exits.
        }
    }

    @Test
    void shouldNameTheLogLimitInTheVerdict() throws Exception {
        Path manifest = createServiceBuild(
                "logging", List.of("sh", "-c", "head -c 3M /dev/zero >$EFFECTCERT_LOG_DIRECTORY/file; sleep 600"));
        try (DaemonLab lab = new DaemonLab(directory, "isolation: {logMib: 2}")) {
            Verdict verdict = startRun(lab.createExecution(lab.acquireCoordinator(), "logging", manifest))
                    .get();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.BLOCKED);
            RequirementResult result = verdict.getResult(Requirement.SINGLE_EFFECT);
            assertThat(result.reason()).isEqualTo(Reason.LIMIT_EXCEEDED);
            assertThat(result.findings().getFirst().message()).contains("isolation.logMib");
        }
    }

    @Test
    void shouldRefuseToStartAnAgentThatCannotCreateNamespaces() throws Exception {
        // Only the config file and the token are needed.
        new DaemonLab(directory).close();
        // A process whose user id has no mapping cannot create further namespaces.
        List<String> command = List.of(
                "unshare",
                "--user",
                CommandProcess.LAUNCHER.toString(),
                "agent",
                "--name",
                "a0",
                "--config",
                "lab.yaml");
        try (CommandProcess agent = new CommandProcess(directory, command)) {
            agent.assertExitCode(64);
            assertThat(agent.readStderr()).contains("cannot isolate builds", "user.max_user_namespaces", "util-linux");
        }
    }

    @Test
    void shouldBlameTheLabIfASandboxCannotSetItsLimits() throws Exception {
        Path manifest = createServiceBuild("exiting", List.of("false"));
        try (DaemonLab lab = new DaemonLab(directory, "isolation: {threads: 10000}")) {
            TaskCoordinator coordinator = lab.acquireCoordinator();
            Verdict control = startRun(lab.createExecution(coordinator, "control", manifest))
                    .get();
            assertThat(control.outcome()).as(control.summary()).isEqualTo(Outcome.BLOCKED);
            for (ProcessHandle process : lab.listProcesses()) {
                new ProcessBuilder("prlimit", "--nproc=19999", "--pid=" + process.pid())
                        .start()
                        .waitFor();
            }

            Verdict verdict = startRun(lab.createExecution(coordinator, "limited", manifest))
                    .get();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(verdict.getResult(Requirement.EVIDENCE_COMPLETE).findings())
                    .anyMatch(finding -> finding.message().contains("NPROC"));
        }
    }

    @Tag("adapters")
    @Test
    void shouldPassAnEngineOnPostgresInTheSandbox() throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            Verdict verdict = startRun(lab.createExecution(
                            lab.acquireCoordinator(), "postgres", ENGINES.resolve("db-scheduler/engine.yaml")))
                    .get();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        }
    }

    private static FutureTask<Verdict> startRun(RunExecution execution) {
        FutureTask<Verdict> task = new FutureTask<>(() -> {
            try (execution) {
                return execution.executeRun().verdict();
            }
        });
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    /** Returns the manifest of a build whose only service runs {@code command} and never becomes ready. */
    private Path createServiceBuild(String name, List<String> command) throws IOException {
        return Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("engine.yaml"), """
                name: %s
                guarantee: exactly-once
                timings: {recoveryDeadline: 5s, ackTimeout: 1s, redeliveryHorizon: 3s}
                host: {command: ["false"]}
                services: [{name: test, command: %s}]
                """.formatted(
                        name, Json.MAPPER.writeValueAsString(command)));
    }

    private Path createFloodingBuild() throws IOException {
        Path build = Files.createDirectory(directory.resolve("flooding"));
        PathUtils.copyDirectory(REFERENCE.getParent(), build);
        String classFile = FloodingHost.class.getName().replace('.', '/') + ".class";
        try (var jar = FileSystems.newFileSystem(build.resolve("target/reference.jar"))) {
            Files.createDirectories(jar.getPath(classFile).getParent());
            Files.copy(Path.of("target/test-classes", classFile), jar.getPath(classFile));
        }
        return Files.writeString(
                build.resolve("engine.yaml"),
                Files.readString(REFERENCE).replace(ReferenceHost.class.getName(), FloodingHost.class.getName()));
    }
}
