package dev.effectcert.experiment.run;

import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.supervisor.task.TaskScope;
import io.vertx.core.Vertx;
import java.time.Duration;

/**
 * What the processes of one {@link Deployment} need.
 *
 * @param namePrefix begins the name of each process, and so those of its log and its directories
 * @param sharesNetwork whether the processes run in the machine's network and file system, for lack of namespaces
 * @param requestTimeout that of each request to a host
 * @param starvationListener see {@link RunContext}
 */
public record DeploymentContext(
        String namePrefix,
        Manifest manifest,
        boolean sharesNetwork,
        Duration requestTimeout,
        Duration stallThreshold,
        Duration serviceDelayThreshold,
        DeploymentGateway gateway,
        TaskScope tasks,
        Vertx vertx,
        Runnable starvationListener) {}
