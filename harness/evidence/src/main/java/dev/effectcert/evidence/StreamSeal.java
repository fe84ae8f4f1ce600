package dev.effectcert.evidence;

/**
 * The final position and hash of a stream, as the registry stores them.
 *
 * @param closedByWriter false if the stream was fenced and recovered without its close record: an observation gap
 */
public record StreamSeal(StreamId stream, long batchCount, String chainHash, boolean closedByWriter) {
    private static final String LOST_HASH = "lost";

    /** Returns the seal of a stream whose shard has lost some of the first {@code batchCount} batches. No export matches it. */
    public static StreamSeal createDamaged(StreamId stream, long batchCount) {
        return new StreamSeal(stream, batchCount, LOST_HASH, false);
    }

    public boolean hasLostBatches() {
        return chainHash.equals(LOST_HASH);
    }
}
