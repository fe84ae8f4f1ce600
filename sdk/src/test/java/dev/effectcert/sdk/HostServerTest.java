package dev.effectcert.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostServerTest implements EngineHost {
    private static final Workflow WORKFLOW = new Workflow(
            "first",
            true,
            List.of(new Step("token", "", List.of(), false), new Step("next", "", List.of(0), true, 250, true, true)));

    private final List<Object> calls = new CopyOnWriteArrayList<>();
    private final Semaphore dispatchPermits = new Semaphore(0);
    private HostServer server;
    private volatile Throwable healthFailure;

    @Override
    public void checkHealth() {
        if (healthFailure != null) {
            throwUndeclared(healthFailure);
        }
    }

    /** Throws as a host in Kotlin or Scala does. */
    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void throwUndeclared(Throwable failure) throws E {
        throw (E) failure;
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        calls.add(workflow);
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        return Optional.of(new WorkflowStatus(true, List.of(2))).filter(_ -> workflowId.equals("first"));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        dispatchPermits.acquireUninterruptibly();
        calls.add(dispatch);
    }

    @Override
    public void signalWorkflow(Signal signal) {
        calls.add(signal);
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        calls.add(schedule);
    }

    @Override
    public void deleteSchedule(String scheduleId) {
        calls.add(scheduleId);
    }

    @BeforeEach
    void startServer() throws IOException {
        server = HostServer.start(new HostEnvironment(Map.of(EnvironmentVariables.PORT, "0")), this);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void shouldServeHealthStartAndStatus() throws Exception {
        assertThat(sendRequest(Routes.HEALTH, null).statusCode()).isEqualTo(200);
        assertThat(sendRequest(Routes.WORKFLOWS, WORKFLOW).statusCode()).isEqualTo(204);
        assertThat(calls).containsExactly(WORKFLOW);
        assertThat(sendRequest(Routes.WORKFLOWS + "/first", null).body())
                .isEqualTo("{\"completed\":true,\"abandonedSteps\":[2]}");
        assertThat(sendRequest(Routes.WORKFLOWS + "/second", null).statusCode()).isEqualTo(404);
    }

    @Test
    void shouldAnswerDispatchBeforeExecutorEnds() throws Exception {
        Dispatch dispatch = new Dispatch("dispatch", WORKFLOW);
        assertThat(sendRequest(Routes.DISPATCHES, dispatch).statusCode()).isEqualTo(202);
        dispatchPermits.release();
        await().until(() -> calls.contains(dispatch));
    }

    @Test
    void shouldServeSignalsAndSchedules() throws Exception {
        Signal signal = new Signal("first", 1);
        RecurringSchedule schedule =
                new RecurringSchedule("ticks", 2, "Asia/Kathmandu", 1_800_000_000_000L, WORKFLOW.steps());

        assertThat(List.of(
                        sendRequest(Routes.SIGNALS, signal),
                        sendRequest(Routes.SCHEDULES, schedule),
                        sendRequest("DELETE", Routes.SCHEDULES + "/ticks", HttpRequest.BodyPublishers.noBody())))
                .allMatch(response -> response.statusCode() == 204);
        assertThat(calls).containsExactly(signal, schedule, "ticks");
    }

    @Test
    void shouldNameMissingField() throws Exception {
        HttpResponse<String> response = sendRequest(Routes.WORKFLOWS, Map.of("workflowId", "first"));
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("steps");
        assertThat(calls).isEmpty();
    }

    @Test
    void shouldAnswerUndeclaredCheckedExceptionWith500() throws Exception {
        for (Throwable failure : List.of(
                new IOException("store is down"),
                new TimeoutException("store is down"),
                new NoClassDefFoundError("store is down"))) {
            healthFailure = failure;

            HttpResponse<String> response = sendRequest(Routes.HEALTH, null);

            assertThat(response.statusCode()).isEqualTo(500);
            assertThat(response.body()).contains("store is down");
        }
    }

    @Test
    void shouldNameMissingVariable() {
        assertThatThrownBy(() -> HostServer.start(new HostEnvironment(Map.of()), this))
                .hasMessageContaining("EFFECTCERT_PORT is not set");
    }

    private HttpResponse<String> sendRequest(String path, Object body) throws Exception {
        return body == null
                ? sendRequest("GET", path, HttpRequest.BodyPublishers.noBody())
                : sendRequest("POST", path, HttpRequest.BodyPublishers.ofByteArray(Json.encode(body)));
    }

    private HttpResponse<String> sendRequest(String method, String path, HttpRequest.BodyPublisher body)
            throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path))
                .timeout(Duration.ofSeconds(30))
                .method(method, body);
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
