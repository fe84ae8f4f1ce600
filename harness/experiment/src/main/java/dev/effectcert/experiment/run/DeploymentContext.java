package dev.effectcert.experiment.run;

import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.monitor.ClaimShapes;
import dev.effectcert.supervisor.task.TaskScope;
import io.vertx.core.Vertx;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the processes of one {@link Deployment} need.
 *
 * @param namePrefix begins the name of each process, and so those of its log and its directories
 * @param requestTimeout that of each request to a host
 * @param claimShapes shared by all deployments of the agent; null without connection ownership
 */
public record DeploymentContext(
        String namePrefix,
        Manifest manifest,
        Duration requestTimeout,
        Duration stallThreshold,
        Duration serviceDelayThreshold,
        DeploymentGateway gateway,
        TaskScope tasks,
        Vertx vertx,
        @Nullable ClaimShapes claimShapes) {}
