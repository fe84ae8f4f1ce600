package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits one direction into segments at the boundaries that a framer reports. A boundary is given by {@code
 * unreadBytes}, the number of bytes that follow it in the latest read.
 */
public final class Segmenter {
    static final int MAX_CONTENT_BYTES = 4 * 1024 * 1024;

    private final ByteBuf buffered = Unpooled.buffer(0);
    private final Queue<Segment> segments = new ArrayDeque<>();
    /** The parts of the current message that have become segments already. */
    private final StringBuilder content = new StringBuilder();

    /** The requests that have started since the last segment. */
    private final List<Request> startedRequests = new ArrayList<>();

    /** All segments wait for the first messages of these HTTP/2 streams, so that such a stream can be rejected whole. */
    private final Set<Integer> incompleteStreamIds = new HashSet<>();

    private boolean requiresWholeFrames;

    /** Whether the last segment ended at no boundary that a framer reported. */
    private boolean hasFlushedPart;

    /** Must be called with each read before the framer sees it. */
    void appendData(ByteBuf data) {
        buffered.discardReadBytes().writeBytes(data, data.readerIndex(), data.readableBytes());
    }

    /** Assigns {@code request} to the next segment, so a framer must start a request before it reports its end. */
    void addRequest(Request request) {
        startedRequests.add(request);
    }

    public @Nullable Segment pollSegment() {
        return incompleteStreamIds.isEmpty() ? segments.poll() : null;
    }

    /** Returns how many bytes of an incomplete message may be forwarded ahead of its end. */
    public int countFlushableBytes() {
        return requiresWholeFrames
                ? segments.stream()
                        .filter(_ -> !incompleteStreamIds.isEmpty())
                        .mapToInt(segment -> segment.data().readableBytes())
                        .sum()
                : buffered.readableBytes();
    }

    /** Makes the bytes of {@link #countFlushableBytes} available as segments. */
    public void flushPart() {
        incompleteStreamIds.clear();
        if (!requiresWholeFrames && buffered.isReadable()) {
            endPart(0);
            hasFlushedPart = true;
        }
    }

    /** Returns whether the data so far ends at a boundary, where the proxy can insert a message of its own. */
    public boolean isBetweenFrames() {
        return !buffered.isReadable() && !hasFlushedPart;
    }

    boolean hasFlushedPart() {
        return hasFlushedPart;
    }

    void addIncompleteStream(int streamId) {
        incompleteStreamIds.add(streamId);
    }

    /** Returns false if segments of the stream have been flushed. */
    boolean removeIncompleteStream(int streamId) {
        return incompleteStreamIds.remove(streamId);
    }

    /** Makes a segment of the incomplete message. Its last segment will still describe all of it. */
    public void endPart(int unreadBytes) {
        addSegment(takeContent(unreadBytes), Segment.CONNECTION_STREAM_ID, null);
    }

    /** Frames of different streams can be reordered, so none may be split. */
    void setRequiresWholeFrames(boolean requiresWholeFrames) {
        this.requiresWholeFrames = requiresWholeFrames;
        incompleteStreamIds.clear();
    }

    void endMessage(int unreadBytes, Function<String, Segment.Label> contentLabeler) {
        ByteBuf data = takeContent(unreadBytes);
        addSegment(data, Segment.CONNECTION_STREAM_ID, contentLabeler.apply(content.toString()));
        content.setLength(0);
    }

    void endSegment(int unreadBytes, Segment.@Nullable Label label) {
        addSegment(takeData(unreadBytes), Segment.CONNECTION_STREAM_ID, label);
        content.setLength(0);
    }

    /** Removes the bytes up to a boundary. The caller must add them, or their replacement, as a segment. */
    ByteBuf takeData(int unreadBytes) {
        hasFlushedPart = false;
        // A framer may be given bytes again that became segments before its protocol was detected.
        return Unpooled.copiedBuffer(buffered.readSlice(Math.max(0, buffered.readableBytes() - unreadBytes)));
    }

    void addSegment(ByteBuf data, int streamId, Segment.@Nullable Label label) {
        if (data.isReadable()) {
            segments.add(new Segment(data, streamId, label, List.copyOf(startedRequests)));
            startedRequests.clear();
        }
    }

    static void appendText(StringBuilder text, ByteBuf data, int maxLength) {
        int length = Math.min(data.readableBytes(), maxLength - text.length());
        text.append(data.toString(data.readerIndex(), length, StandardCharsets.ISO_8859_1));
    }

    private ByteBuf takeContent(int unreadBytes) {
        ByteBuf data = takeData(unreadBytes);
        appendText(content, data, MAX_CONTENT_BYTES);
        return data;
    }
}
