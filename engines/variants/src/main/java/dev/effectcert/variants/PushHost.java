package dev.effectcert.variants;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import dev.effectcert.variants.PushLeases.Renewal;
import dev.effectcert.variants.PushStore.Lookup;
import dev.effectcert.variants.PushStore.Progress;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A host of the pushing engine. It claims nothing: it passes workflows to {@link PushServer}, and runs each step that it is sent. */
public final class PushHost implements EngineHost {
    static final int CALL_PORT = 9080;
    static final String CALL_PATH = "/run";
    static final String LEASED_CALL_PATH = "/start";
    static final String SUCCESS = "done";
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

    private final GatewayClient gateway;
    private final List<String> members;
    private final List<String> claimMembers;
    private final ExecutorService steps = Executors.newVirtualThreadPerTaskExecutor();

    record Call(String workflowId, int stepIndex, Step step) {}

    record LeasedCall(Call call, int callerIndex) {}

    private PushHost(GatewayClient gateway, int hostId) {
        this.gateway = gateway;
        members = listMembers(hostId, /* isClaimLink= */ false);
        claimMembers = listMembers(hostId, /* isClaimLink= */ true);
    }

    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        GroundTruthGateway gateway = new GroundTruthGateway(environment);
        PushHost host = new PushHost(gateway, environment.getHostId());
        HttpServer calls = JsonHttp.createServer(System.getenv(EnvironmentVariables.IP), CALL_PORT);
        calls.createContext(CALL_PATH, host::serveCall);
        JsonHttp.addRoute(calls, LEASED_CALL_PATH, LeasedCall.class, host::startLeasedStep);
        calls.start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> calls.stop(Math.toIntExact(DRAIN_TIMEOUT.toSeconds()))));
        HostServer.start(environment, new GroundTruthHost(host, gateway::appendEntry));
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        if (!workflow.awaitsDispatch()) {
            var _ = JsonHttp.callUntilAnswered(members, "/submit", workflow, Boolean.class);
        }
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        return Optional.of(JsonHttp.callUntilAnswered(members, "/status", workflowId, Lookup.class))
                .filter(Lookup::exists)
                .map(lookup -> new WorkflowStatus(lookup.isCompleted(), List.of()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        Workflow workflow = dispatch.workflow();
        var _ = gateway.probeClaim(
                dispatch.dispatchId(),
                createLogicalId(workflow.workflowId(), 0),
                () -> Optional.of(JsonHttp.callUntilAnswered(claimMembers, "/submit", workflow, Boolean.class))
                        .filter(isNew -> isNew));
    }

    /** Each heartbeat is a byte of the response. The step goes on if the connection ends. */
    private void serveCall(HttpExchange exchange) throws IOException {
        try (exchange) {
            Call call = Json.decode(exchange.getRequestBody().readAllBytes(), Call.class);
            Future<?> execution = steps.submit(() -> runStep(call));
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            OutputStream response = exchange.getResponseBody();
            while (!awaitEnd(execution)) {
                response.write('.');
                response.flush();
            }
            if (execution.state() == Future.State.SUCCESS) {
                response.write(SUCCESS.getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    /** Responds at once. The renewals and the result go to the member after the caller, unless that one is down. */
    private boolean startLeasedStep(LeasedCall leased) {
        Call call = leased.call();
        List<String> otherMembers = listMembers(-leased.callerIndex() - 1, /* isClaimLink= */ false);
        Future<?> execution = steps.submit(() -> {
            runStep(call);
            return JsonHttp.callUntilAnswered(
                    otherMembers, "/advance", new Progress(call.workflowId(), call.stepIndex() + 1), Boolean.class);
        });
        steps.execute(() -> {
            while (!awaitEnd(execution)) {
                var _ = JsonHttp.callUntilAnswered(
                        otherMembers, "/renew", new Renewal(call.workflowId(), call.stepIndex()), Boolean.class);
            }
        });
        return true;
    }

    private void runStep(Call call) {
        Step step = call.step();
        String executionId = gateway.runStepBody(step);
        gateway.deliverEffect(new Effect(
                step.stepToken(),
                createLogicalId(call.workflowId(), call.stepIndex()),
                UUID.randomUUID().toString(),
                executionId,
                step.payload()));
    }

    /** Returns whether {@code execution} has ended within one heartbeat interval. */
    private static boolean awaitEnd(Future<?> execution) {
        try {
            execution.get(HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException | InterruptedException _) {
            // The state of the future says how it ended.
        }
        return execution.isDone();
    }

    private static String createLogicalId(String workflowId, int stepIndex) {
        return workflowId + "/" + stepIndex;
    }

    /** Each host begins with another member. */
    private static List<String> listMembers(int hostId, boolean isClaimLink) {
        List<String> addresses = new ArrayList<>(
                List.of(System.getenv(EnvironmentVariables.getAddressesName("server", null, isClaimLink))
                        .split(",")));
        Collections.rotate(addresses, hostId);
        return addresses;
    }
}
