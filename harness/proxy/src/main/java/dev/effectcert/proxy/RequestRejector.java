package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.MessageSplitter;
import dev.effectcert.proxy.framing.Rejection;
import dev.effectcert.proxy.framing.Segment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the client's segments of one connection, and carries out the selected {@link Rejection}s. A rejection waits for
 * the replies to earlier requests, and later requests wait for it, so the replies keep their order.
 */
final class RequestRejector {
    private final MessageSplitter splitter;
    private final Pipe requests;
    private final Pipe replies;
    private final Queue<Segment> waitingSegments = new ArrayDeque<>();

    private @Nullable Rejection activeRejection;
    private int waitingBytes;
    private boolean hasServerEnded;
    private boolean hasEndedConnection;

    RequestRejector(MessageSplitter splitter, Pipe requests, Pipe replies) {
        this.splitter = splitter;
        this.requests = requests;
        this.replies = replies;
    }

    int getWaitingBytes() {
        return waitingBytes;
    }

    void forwardSegments(List<Segment> segments) {
        waitingSegments.addAll(segments);
        segments.forEach(segment -> waitingBytes += segment.data().readableBytes());
        advanceSegments();
    }

    /** Takes over {@code data}, and passes on what the client is to see of it. */
    void readServerData(ByteBuf data) {
        if (activeRejection == null) {
            replies.processData(data);
        } else {
            translateReply(activeRejection, data);
            data.release();
        }
        resumeSegments();
    }

    /** No rejection can be completed any more, so its request is lost with the connection. */
    void endServerInput() {
        hasServerEnded = true;
        if (activeRejection != null || !waitingSegments.isEmpty()) {
            discardSegments();
            requests.flushUnlessHeld();
        }
    }

    void discardSegments() {
        waitingSegments.clear();
        waitingBytes = 0;
    }

    private void resumeSegments() {
        if (!waitingSegments.isEmpty()) {
            advanceSegments();
            requests.flushUnlessHeld();
        }
    }

    private void advanceSegments() {
        List<ByteBuf> output = new ArrayList<>();
        while (activeRejection == null && !hasEndedConnection && !waitingSegments.isEmpty()) {
            Rejection rejection = splitter.findSelectedRejection(waitingSegments.element());
            Rejection.Turn turn = rejection == null ? Rejection.Turn.NEVER : rejection.findTurn();
            if (rejection == null || turn == Rejection.Turn.NEVER) {
                output.add(takeData());
            } else if (turn == Rejection.Turn.NOW
                    && splitter.getSegmenter(/* fromClient= */ false).isBetweenFrames()
                    && !hasServerEnded) {
                output.add(rejection.createSubstitute(takeData()));
                writeOutput(output);
                translateReply(rejection, Unpooled.EMPTY_BUFFER);
            } else {
                break;
            }
        }
        writeOutput(output);
        if (hasServerEnded || hasEndedConnection) {
            discardSegments();
        }
    }

    private ByteBuf takeData() {
        ByteBuf data = waitingSegments.remove().data();
        waitingBytes -= data.readableBytes();
        return data;
    }

    private void translateReply(Rejection rejection, ByteBuf data) {
        ByteBuf reply = rejection.translateReply(data);
        activeRejection = rejection.isComplete() ? null : rejection;
        if (reply.isReadable()) {
            replies.processData(reply);
        }
        if (rejection.isComplete() && rejection.endsConnection()) {
            hasEndedConnection = true;
            replies.endOutput();
        }
    }

    /** The segments of one read are forwarded in one write, as they would be without interception. */
    private void writeOutput(List<ByteBuf> output) {
        ByteBuf data = Unpooled.wrappedBuffer(output.toArray(ByteBuf[]::new));
        output.clear();
        if (data.isReadable()) {
            requests.forwardData(data);
        }
    }
}
