package dev.effectcert.proxy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * An armed lost-reply fault.
 *
 * @param duration how long replies are discarded after the first
 * @param discarded completes, on an event loop, when the fault ends, with whether a reply was discarded
 */
public record LostReply(boolean onClaimLinkOnly, Duration duration, CompletableFuture<Boolean> discarded) {
    boolean coversLink(LinkKind kind) {
        return kind == LinkKind.CLAIM
                || ((kind == LinkKind.SERVICE || kind == LinkKind.INCOMING_SERVICE) && !onClaimLinkOnly);
    }
}
