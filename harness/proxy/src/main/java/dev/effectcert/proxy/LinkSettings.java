package dev.effectcert.proxy;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.time.Duration;

/**
 * What a proxy knows about its deployment.
 *
 * @param stallThreshold a longer stall of an event loop or a tunnel is recorded
 * @param outageTimeout how long the proxy tries to open a tunnel
 */
public record LinkSettings(Manifest manifest, int hostCount, Duration stallThreshold, Duration outageTimeout) {
    boolean hasClaimLink() {
        return manifest.services().stream().anyMatch(ServiceSpec::claimLink);
    }
}
