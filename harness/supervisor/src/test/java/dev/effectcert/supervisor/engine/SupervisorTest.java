package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.BuiltInService;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.TaskScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SupervisorTest {
    private static final ServiceStarting STARTING = new ServiceStarting("store");
    private static final ServiceReady READY = new ServiceReady("store");
    private static final String EXIT_ON_REQUEST =
            "cd ${EFFECTCERT_DATA_DIRECTORY}; until rm exit 2>/dev/null; do sleep 0.01; done; exit 5";

    @TempDir
    Path root;

    private final FakeRecorder recorder = new FakeRecorder();
    private final ManifestSecrets secrets = new ManifestSecrets();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final TaskScope tasks = new TaskScope(failure::complete);
    private RunDirectory directory;
    private EngineLauncher launcher;
    private Service service;

    @AfterEach
    void stopService() {
        tasks.close();
        launcher.close();
        service.close();
    }

    @Test
    void shouldReportCommandExitCodeAndOutputOfProcessThatDoesNotStart() {
        createService("echo no license for ${EFFECTCERT_HOST_COUNT} hosts; exit 7", List.of(), 30);
        assertThatThrownBy(service::ensureRunning)
                .isInstanceOf(EngineStartException.class)
                .hasMessageContainingAll(
                        "service-store exited with code 7", "command: sh (redacted)\n", "no license for 8 hosts");
        assertThat(recorder.events)
                .hasSize(2 * Supervisor.MAX_START_ATTEMPTS)
                .containsOnly(STARTING, new ServiceExited("store", 7));
    }

    @Test
    void shouldQuoteNoOutputOfAnEarlierIncarnation() {
        createService(
                "if [ -e started ]; then echo no license; else touch started; echo ERROR earlier; fi; exit 7",
                List.of(),
                30);

        assertThatThrownBy(service::ensureRunning)
                .hasMessageEndingWith("last output:\n    no license")
                .hasMessageNotContaining("earlier");
    }

    @Test
    void shouldNotBlameTheEngineForAProcessThatTheHarnessHasNotEnded() {
        createService("trap '' TERM; touch running; while true; do sleep 60; done", List.of("false"), 1);
        assertThatThrownBy(service::ensureRunning).isInstanceOf(EngineStartException.class);
        await().until(() -> Files.exists(root.resolve("running")));
        var _ = service.getIncarnation().terminateProcess();

        assertThatThrownBy(service::restoreReadiness)
                .isExactlyInstanceOf(IllegalStateException.class)
                .hasMessageContaining("ending incarnation 1 of service-store");
    }

    @Test
    void shouldNotQuoteAPasswordOfAnotherCommand() {
        secrets.addCommand(List.of("check", "--password", "hunter2"));
        createService("printf 'refused hunter%s' 2", List.of(), 30);

        assertThatThrownBy(service::ensureRunning)
                .hasMessageContaining("refused (redacted)")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void shouldRetryAFailedStartOnlyOnceItsDependencyIsReady() {
        // The outage outlasts the delay before the client's second attempt.
        createService("sleep 2; touch ready; sleep 60", List.of("test", "-e", "ready"), 30);
        ServiceSpec spec = createSpec(
                "client", "test -e ready && touch connected && sleep 60", List.of("test", "-e", "connected"), 30);
        try (Service client = new Service("", spec, List.of(service), launcher, tasks, recorder)) {
            tasks.startTask(service::ensureRunning);

            client.ensureRunning();

            assertThat(client.getIncarnation().getNumber()).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void shouldReportProcessThatNeverBecomesReady() {
        createService("sleep 60", List.of(), 1);
        assertThatThrownBy(service::ensureRunning)
                .isInstanceOf(EngineStartException.class)
                .hasMessageContaining("startTimeout of 1 s");
    }

    @Test
    void shouldRestartAfterUnrequestedExitsUpToTheLimit() throws IOException {
        createService(EXIT_ON_REQUEST, List.of("true"), 30);
        service.ensureRunning();
        for (int exitCount = 1; exitCount <= Supervisor.MAX_UNREQUESTED_EXITS; exitCount++) {
            requestExit();
            int expectedEventCount = 2 + 3 * exitCount;
            await().pollInterval(Duration.ofMillis(5)).until(() -> recorder.events.size() == expectedEventCount);
            assertThat(recorder.events).endsWith(new ServiceExited("store", 5), STARTING, READY);
        }
        requestExit();
        await().until(failure::isDone);
        assertThat(failure.join()).isInstanceOf(EngineStartException.class).hasMessageContaining("last with code 5");
    }

    @Test
    void shouldCountOnlyExitsSinceTheLastReset() throws IOException {
        createService(EXIT_ON_REQUEST, List.of("true"), 30);
        service.ensureRunning();
        for (int exitCount = 1; exitCount <= Supervisor.MAX_UNREQUESTED_EXITS + 1; exitCount++) {
            service.resetExitCount();
            requestExit();
            int expectedEventCount = 2 + 3 * exitCount;
            await().pollInterval(Duration.ofMillis(5))
                    .until(() -> failure.isDone() || recorder.events.size() == expectedEventCount);
        }

        assertThat(failure).isNotDone();
    }

    @Test
    void shouldLeaveReservedProcessToItsFault() {
        createService("sleep 60", List.of("true"), 30);
        service.ensureRunning();
        assertThat(service.tryReserve()).isTrue();
        assertThat(service.tryReserve()).isFalse();
        assertThat(service.getIncarnation().killProcess()).isTrue();
        assertThat(service.getIncarnation().killProcess()).isFalse();
        service.restoreReadiness();
        assertThat(service.isAvailable()).isFalse();
        service.releaseReservation();
        assertThat(service.isAvailable()).isTrue();
        assertThat(recorder.events).containsExactly(STARTING, READY, STARTING, READY);
    }

    @Test
    void shouldRecordTheProgramBehindAWrapperScript() throws IOException {
        Path program = Files.copy(Path.of("/bin/sh"), root.resolve("program")).toRealPath();
        createService("./program -c 'true >ready; sleep 60; true'; true", List.of("test", "-e", "ready"), 30);
        List<ProgramStarted> programs = new CopyOnWriteArrayList<>();
        directory.getPrograms().setListener(programs::add);

        service.ensureRunning();

        assertThat(programs).contains(new ProgramStarted("program", Sha256.digestFile(program)));
    }

    @Tag("adapters")
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--requirepass,two words",
                "--RequirePass secret,--daemonize,yes",
                "--user,default,on,>secret,+@all"
            })
    void shouldFindARedisWithAPasswordReady(String arguments) {
        createService(new ServiceSpec(
                "store",
                List.of(),
                Map.of(),
                List.of(),
                false,
                Duration.ofSeconds(20),
                null,
                BuiltInService.REDIS,
                List.of(arguments.split(",")),
                null,
                null,
                null));

        service.ensureRunning();

        assertThat(recorder.events).containsExactly(STARTING, READY);
    }

    private void requestExit() throws IOException {
        Files.createFile(directory.createDataDirectory("service-store").resolve("exit"));
    }

    private void createService(String script, List<String> readinessCommand, int startTimeoutSeconds) {
        createService(createSpec("store", script, readinessCommand, startTimeoutSeconds));
    }

    private void createService(ServiceSpec spec) {
        directory = new RunDirectory(root.resolve("run"));
        launcher = new EngineLauncher(root, directory, Sandbox.UNCONFINED, 8, () -> secrets);
        service = new Service("", spec, List.of(), launcher, tasks, recorder);
    }

    private static ServiceSpec createSpec(
            String name, String script, List<String> readinessCommand, int startTimeoutSeconds) {
        return new ServiceSpec(
                name,
                List.of("sh", "-c", script),
                Map.of(),
                readinessCommand,
                false,
                Duration.ofSeconds(startTimeoutSeconds));
    }
}
