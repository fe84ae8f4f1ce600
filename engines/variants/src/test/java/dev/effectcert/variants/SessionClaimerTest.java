package dev.effectcert.variants;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StaleClaimException;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionClaimerTest {
    @Test
    void shouldStartNoStepAfterItsSessionHasEnded(@TempDir Path directory) throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (StoreServer store = new StoreServer(new InetSocketAddress(loopback, 0), directory);
                ServerSocket sessions = new ServerSocket(0, 1, loopback);
                HostContext context = openContext(store.getPort(), sessions.getLocalPort())) {
            FutureTask<Socket> session = new FutureTask<>(() -> {
                Socket socket = sessions.accept();
                socket.getOutputStream().write(1);
                return socket;
            });
            Thread.startVirtualThread(session);
            context.store()
                    .createWorkflow(new Workflow("workflow", true, List.of(new Step("step", "", List.of(), false))));
            SessionClaimer claimer = SessionClaimer.createCorrect(context);
            Snapshot snapshot =
                    claimer.claimWorkflow(context.store(), "workflow").orElseThrow();
            StepRunner runner = claimer.guardRunner(new StepRunner(context) {
                @Override
                public void runStep(Snapshot claimed, int stepIndex) {}
            });
            runner.runStep(snapshot, 0);

            session.get().close();

            assertThatThrownBy(() -> {
                        while (true) {
                            runner.runStep(snapshot, 0);
                            Thread.sleep(10);
                        }
                    })
                    .isInstanceOf(StaleClaimException.class);
        }
    }

    private static HostContext openContext(int storePort, int sessionPort) {
        HostEnvironment environment = new HostEnvironment(Map.of(
                EnvironmentVariables.GATEWAY_URL,
                "http://127.0.0.1:0",
                EnvironmentVariables.GATEWAY_TOKEN,
                "test",
                EnvironmentVariables.getServicePortName("store"),
                String.valueOf(storePort),
                EnvironmentVariables.getClaimPortName("store"),
                String.valueOf(storePort),
                EnvironmentVariables.getServicePortName(SessionService.NAME),
                String.valueOf(sessionPort)));
        return HostContext.open(environment, new GatewayClient(environment, HostContext.ACK_TIMEOUT));
    }
}
