package dev.effectcert.experiment.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.proxy.LinkFixture;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LivenessProbeTest {
    private final LinkFixture links = new LinkFixture(Profiles.load(Profiles.QUICK), true);

    @AfterEach
    void closeLinks() {
        links.close();
    }

    /** The last response is that to the probe, and the others those to the two calibrations. */
    @ParameterizedTest
    @CsvSource({
        "500 404 500, false",
        "close 404 500, false",
        "close close 404 close, false",
        "404 404, true",
        "500 500 500 500 500 500, true"
    })
    void shouldAcceptAnErrorStatusOnlyFromAnEngineThatNeverReturns404(String responses, boolean isAnswered) {
        Queue<String> pendingResponses = new ConcurrentLinkedQueue<>(List.of(responses.split(" ", -1)));
        Vertx vertx = VertxRuntime.createVertx(1);
        int port = VertxRuntime.awaitResult(vertx.createHttpServer()
                        .requestHandler(request -> {
                            String response = pendingResponses.remove();
                            var _ = response.equals("close")
                                    ? request.connection().close()
                                    : request.response()
                                            .setStatusCode(Integer.parseInt(response))
                                            .end();
                        })
                        .listen(0, "127.0.0.1"))
                .actualPort();
        try (HostClient client = new HostClient(vertx, port, Duration.ofSeconds(20))) {
            StatusProbe probe = new StatusProbe(List.of(client), _ -> true);
            probe.calibrateProbe(links.plan, 1);
            probe.calibrateProbe(links.plan, 4);

            assertThat(probe.isCalibrated()).isTrue();
            assertThat(probe.sendProbe(links.plan)).isEqualTo(isAnswered);
            assertThat(pendingResponses).isEmpty();
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    @Nested
    class SerialService {
        /** It serves one connection at a time, and deadlocks after the byte 1. */
        private static final String PROGRAM = """
                import os, socket, threading
                server = socket.create_server(("127.0.0.1", int(os.environ["EFFECTCERT_PORT"])))
                while True:
                    with server.accept()[0] as connection:
                        while data := connection.recv(1):
                            connection.send(data)
                            if data[0] == 1: threading.Event().wait()
                """;

        private final TaskScope tasks = new TaskScope(_ -> {});
        private EngineLauncher launcher;
        private Service service;
        private ConnectionProbe probe;

        @BeforeEach
        @Timeout(120)
        void calibrateProbe(@TempDir Path root) {
            launcher = new EngineLauncher(
                    root, new RunDirectory(root.resolve("run")), Sandbox.UNCONFINED, 3, ManifestSecrets::new);
            ServiceSpec spec = new ServiceSpec(
                    "audit", List.of("python3", "-c", PROGRAM), Map.of(), List.of(), false, Duration.ofMinutes(1));
            service = new Service("", spec, List.of(), launcher, tasks, links);
            service.ensureRunning();
            probe = new ConnectionProbe(service, _ -> false);
            while (!probe.isCalibrated() && !Thread.currentThread().isInterrupted()) {
                probe.calibrateProbe(links.plan, 1);
            }
        }

        @AfterEach
        void stopService() {
            tasks.close();
            launcher.close();
            service.close();
        }

        @Test
        void shouldTellAServiceAtCapacityFromAStoppedOne() throws IOException {
            try (Socket _ = connectClient(0)) {
                assertThat(probe.sendProbe(links.plan)).isTrue();

                assertThat(service.getIncarnation().pauseProcess()).isTrue();
                assertThat(probe.sendProbe(links.plan)).isFalse();
            }
        }

        @Test
        void shouldFindAHangThatBeganBeforeTheFinalCalibration() throws IOException {
            connectClient(1).close();
            probe.calibrateProbe(links.plan, 1);

            assertThat(probe.isCalibrated()).isTrue();
            assertThat(probe.sendProbe(links.plan)).isFalse();
        }

        @Test
        void knownIssueDeadlockOfAServiceWithANewClientCountsAsAnAnswer() throws IOException {
            try (Socket _ = connectClient(1)) {
                boolean isAnswered = probe.sendProbe(links.plan);

                assertThatThrownBy(() -> assertThat(isAnswered).isFalse()).isInstanceOf(AssertionError.class);
            }
        }

        private Socket connectClient(int request) throws IOException {
            Socket client = new Socket(InetAddress.getLoopbackAddress(), service.getPort());
            client.getOutputStream().write(request);
            assertThat(client.getInputStream().read()).isEqualTo(request);
            return client;
        }
    }
}
