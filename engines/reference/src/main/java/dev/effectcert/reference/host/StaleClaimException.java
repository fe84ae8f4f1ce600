package dev.effectcert.reference.host;

import dev.effectcert.reference.store.Claim;

/** Another executor has taken over, so this one must send nothing new. */
public final class StaleClaimException extends RuntimeException {
    public StaleClaimException(Claim claim) {
        super("epoch " + claim.epoch() + " is stale");
    }
}
