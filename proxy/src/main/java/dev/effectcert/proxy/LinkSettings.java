package dev.effectcert.proxy;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.time.Duration;

/**
 * What a proxy knows about its deployment.
 *
 * @param stallThreshold a longer stall of an event loop or a tunnel is recorded
 */
public record LinkSettings(Manifest manifest, int hostCount, Duration stallThreshold) {
    boolean hasClaimLink() {
        return manifest.services().stream().anyMatch(ServiceSpec::claimLink);
    }
}
