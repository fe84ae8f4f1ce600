package dev.effectcert.coordinator;

import dev.effectcert.registry.RegistryClient;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * What all runs of one coordinator share.
 *
 * @param epoch acquired from {@code registry}; agents and the registry refuse this coordinator once a higher one exists
 * @param outageTimeout how long an agent or a witness majority may be unavailable before a run is aborted
 * @param availableMemoryBytes measures the free memory of the machine, or of its container
 */
public record CoordinatorContext(
        Vertx vertx,
        Credentials credentials,
        RegistryClient registry,
        long epoch,
        Duration outageTimeout,
        SigningKey signingKey,
        LongSupplier availableMemoryBytes) {
    /** For a coordinator without a successor, which is the only reader of a recorded shortage of memory. */
    public CoordinatorContext(
            Vertx vertx,
            Credentials credentials,
            RegistryClient registry,
            long epoch,
            Duration outageTimeout,
            SigningKey signingKey) {
        this(vertx, credentials, registry, epoch, outageTimeout, signingKey, () -> Long.MAX_VALUE);
    }
}
