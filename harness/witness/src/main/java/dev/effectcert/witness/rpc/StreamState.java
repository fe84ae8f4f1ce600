package dev.effectcert.witness.rpc;

import java.util.List;

/**
 * What one replica holds of a stream.
 *
 * @param writerId {@link #NO_WRITER} until the replica has heard of a batch
 * @param ranges the fsynced batches
 */
public record StreamState(StreamKey key, long writerId, boolean fenced, List<ByteRange> ranges) {
    public static final long NO_WRITER = 0;

    public boolean containsOffset(long offset) {
        return ranges.stream().anyMatch(range -> range.start() <= offset && offset < range.end());
    }
}
