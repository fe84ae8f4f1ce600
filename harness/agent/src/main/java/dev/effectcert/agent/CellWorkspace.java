package dev.effectcert.agent;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.experiment.cell.SupervisedCell;
import dev.effectcert.experiment.interpreter.SharedObservations;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.proxy.LinkSettings;
import dev.effectcert.proxy.RunProxy;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.util.Objects;

/** A {@link Workspace} with the event loops that the gateways and proxies of its cells share, so that a cell starts no thread. */
final class CellWorkspace implements AutoCloseable {
    private static final int GATEWAY_EVENT_LOOP_COUNT = 4;

    private final Workspace workspace;
    private final Vertx gatewayVertx = VertxRuntime.createVertx(GATEWAY_EVENT_LOOP_COUNT);
    private final RunProxy proxy;
    private final SharedObservations observations = new SharedObservations();

    /** Owns {@code workspace}. */
    CellWorkspace(Workspace workspace, RunAssignment assignment, Plan plan, JsonClient client) {
        this.workspace = workspace;
        proxy = new RunProxy(
                new LinkSettings(
                        plan.getManifest(),
                        plan.getProfile().hosts(),
                        plan.getStallThreshold(),
                        assignment.outageTimeout()),
                assignment.run().runId(),
                _ -> null,
                client,
                workspace);
    }

    Workspace getWorkspace() {
        return workspace;
    }

    Vertx getGatewayVertx() {
        return gatewayVertx;
    }

    /** Starts no process. The cell has the number of its task. */
    SupervisedCell createCell(RunContext context) {
        return SupervisedCell.createCell(
                Objects.requireNonNull(context.share().run().findTaskNumber()),
                context,
                proxy,
                context.createLauncher(workspace.getDirectory(), workspace.getSandbox(), Experiment.HOST_COUNT),
                observations);
    }

    @Override
    public void close() {
        try (workspace;
                proxy) {
            VertxRuntime.awaitResult(gatewayVertx.close());
        }
    }
}
