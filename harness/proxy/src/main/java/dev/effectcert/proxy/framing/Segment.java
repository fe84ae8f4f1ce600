package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive bytes of one direction. Segments of different streams may be forwarded in either order.
 *
 * @param data an unpooled heap buffer, which needs no release
 * @param streamId the HTTP/2 stream, or {@link #CONNECTION_STREAM_ID}
 * @param label null unless the segment completes a message
 * @param requests those that the server cannot answer before it has this segment
 */
public record Segment(ByteBuf data, int streamId, @Nullable Label label, List<Request> requests) {
    /** No later segment may overtake one of this stream. */
    public static final int CONNECTION_STREAM_ID = 0;

    /**
     * Describes a complete message.
     *
     * @param content its whole payload in ISO 8859-1
     * @param rejection null unless it is a request that a store can fail
     * @param isPartlyForwarded whether its receiver already has a part that no rejection can undo
     */
    public record Label(
            Kind kind,
            Exchange exchange,
            Outcome outcome,
            String content,
            @Nullable Rejection rejection,
            boolean isPartlyForwarded) {
        Label(Kind kind, Exchange exchange, Outcome outcome, String content) {
            this(kind, exchange, outcome, content, null, false);
        }
    }
}
