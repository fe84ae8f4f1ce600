package dev.effectcert.coordinator;

import dev.effectcert.registry.RegistryClient;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import io.vertx.core.Vertx;
import java.time.Duration;

/**
 * What all runs of one coordinator share.
 *
 * @param epoch acquired from {@code registry}; agents and the registry refuse this coordinator once a higher one exists
 * @param outageTimeout how long an agent or a witness majority may be unavailable before a run is aborted
 */
public record CoordinatorContext(
        Vertx vertx,
        Credentials credentials,
        RegistryClient registry,
        long epoch,
        Duration outageTimeout,
        SigningKey signingKey) {}
