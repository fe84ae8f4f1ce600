package dev.effectcert.lab.queue;

import java.time.Instant;

/** The durable state of the archive of one team's build. */
record BuildRecord(String team, String buildId, String archiveDigest, long byteCount, Instant uploadedAt, State state) {
    /** A record only advances in this order. */
    enum State {
        /** The archive may be on too few nodes. It is recorded first, so that it expires even if the upload fails. */
        RESERVED,
        STORED,
        /** The archive is deleted wherever it appears. */
        EXPIRED
    }

    BuildRecord withState(State newState) {
        return new BuildRecord(team, buildId, archiveDigest, byteCount, uploadedAt, newState);
    }
}
