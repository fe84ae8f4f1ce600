package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.Segment;
import dev.effectcert.proxy.framing.Segmenter;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Rejectability;
import dev.effectcert.proxy.message.ReleasedMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies the interceptor's decisions to the segments of one {@link Pipe}. The pipe's event loop owns it. */
final class MessageQueue {
    /** The sender of an incomplete message may be waiting for its receiver, as after {@code Expect: 100-continue}. */
    private static final Duration INCOMPLETE_MESSAGE_TIMEOUT = Duration.ofMillis(20);

    private static final int MAX_INCOMPLETE_BYTES = 64 * 1024;

    private final MessageHolds holds;
    private final MessageHolds.Origin origin;
    private final Segmenter segmenter;
    private final Connection connection;
    private final Pipe pipe;

    /** Null for the server's direction. */
    private final @Nullable RequestRejector rejector;
    /** The held segments and those behind them, in the order of arrival. */
    private final List<Entry> waitingEntries = new ArrayList<>();

    private final Set<Entry> heldEntries = new HashSet<>();
    private final Set<Integer> blockedStreamIds = new HashSet<>();
    /** The segments of one read are forwarded in one write, as they would be without interception. */
    private final List<Segment> output = new ArrayList<>();

    private int waitingBytes;
    private @Nullable Future<?> incompleteMessageTimer;

    MessageQueue(
            MessageHolds holds,
            MessageHolds.Origin origin,
            Segmenter segmenter,
            Connection connection,
            Pipe pipe,
            @Nullable RequestRejector rejector) {
        this.rejector = rejector;
        this.holds = holds;
        this.origin = origin;
        this.segmenter = segmenter;
        this.connection = connection;
        this.pipe = pipe;
    }

    int getWaitingBytes() {
        return waitingBytes + (rejector == null ? 0 : rejector.getWaitingBytes());
    }

    /** Presents and forwards the segments that the framer has completed. */
    void processSegments() {
        if (segmenter.countFlushableBytes() >= MAX_INCOMPLETE_BYTES) {
            segmenter.flushPart();
        }
        for (Segment segment = segmenter.pollSegment(); segment != null; segment = segmenter.pollSegment()) {
            cancelTimer();
            Entry entry = new Entry(segment);
            if (segment.label() != null && !applyDecision(entry, segment.label())) {
                writeOutput();
                connection.noteDroppedMessage();
                connection.resetSockets();
                return;
            }
            if (!routeEntry(entry)) {
                segment.requests().forEach(connection.getObserver()::onRequestHeld);
            }
        }
        writeOutput();
        if (incompleteMessageTimer == null && segmenter.countFlushableBytes() > 0) {
            incompleteMessageTimer = holds.getEventLoop()
                    .schedule(this::flushIncompleteMessage, INCOMPLETE_MESSAGE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    /** Called at the end of the input. */
    void flushRemainingData() {
        segmenter.flushPart();
        segmenter.endPart(0);
        processSegments();
    }

    private void flushIncompleteMessage() {
        segmenter.flushPart();
        processSegments();
    }

    void discardSegments() {
        cancelTimer();
        clearWaitingEntries();
        if (rejector != null) {
            rejector.discardSegments();
        }
    }

    /** Returns false if the connection must be reset. */
    private boolean applyDecision(Entry entry, Segment.Label label) {
        List<Entry> blockers =
                heldEntries.stream().filter(held -> held.blocks(entry)).toList();
        blockers.forEach(held -> held.blockedMessageCount++);
        Message message = holds.createMessage(origin, label, !blockers.isEmpty(), findRejectability(label));
        return switch (holds.interceptMessage(message)) {
            case PASS -> true;
            case HOLD -> {
                heldEntries.add(entry);
                holds.addHold(message, connection, () -> releaseEntry(entry, message));
                yield true;
            }
            case RESET -> false;
            case REJECT -> {
                if (message.rejectability() == Rejectability.REJECTABLE) {
                    Objects.requireNonNull(label.rejection()).selectRequest();
                }
                yield true;
            }
        };
    }

    private Rejectability findRejectability(Segment.Label label) {
        if (rejector == null || label.rejection() == null || label.content().length() >= MAX_INCOMPLETE_BYTES) {
            return Rejectability.NEVER;
        }
        return label.isPartlyForwarded() ? Rejectability.PARTLY_FORWARDED : Rejectability.REJECTABLE;
    }

    private ReleasedMessage releaseEntry(Entry entry, Message message) {
        ReleasedMessage released = new ReleasedMessage(
                message,
                entry.blockedMessageCount,
                connection.isUsable(
                        Objects.requireNonNull(entry.segment.label()).kind()));
        heldEntries.remove(entry);
        List<Entry> entries = List.copyOf(waitingEntries);
        clearWaitingEntries();
        for (Entry waiting : entries) {
            if (routeEntry(waiting)) {
                waiting.segment.requests().forEach(connection.getObserver()::onRequestReleased);
            }
        }
        writeOutput();
        pipe.flushUnlessHeld();
        return released;
    }

    /** Returns false if {@code entry} has to wait. */
    private boolean routeEntry(Entry entry) {
        Segment segment = entry.segment;
        if (heldEntries.contains(entry)
                || blockedStreamIds.contains(segment.streamId())
                || blockedStreamIds.contains(Segment.CONNECTION_STREAM_ID)) {
            waitingEntries.add(entry);
            waitingBytes += segment.data().readableBytes();
            blockedStreamIds.add(segment.streamId());
            return false;
        }
        output.add(segment);
        return true;
    }

    private void writeOutput() {
        List<Segment> segments = List.copyOf(output);
        output.clear();
        if (rejector != null) {
            rejector.forwardSegments(segments);
        } else if (!segments.isEmpty()) {
            pipe.forwardData(
                    Unpooled.wrappedBuffer(segments.stream().map(Segment::data).toArray(ByteBuf[]::new)));
        }
    }

    private void clearWaitingEntries() {
        waitingEntries.clear();
        blockedStreamIds.clear();
        waitingBytes = 0;
    }

    private void cancelTimer() {
        if (incompleteMessageTimer != null) {
            incompleteMessageTimer.cancel(false);
            incompleteMessageTimer = null;
        }
    }

    /** Gives a segment an identity, because two segments may be equal. */
    private static final class Entry {
        final Segment segment;
        int blockedMessageCount;

        Entry(Segment segment) {
            this.segment = segment;
        }

        boolean blocks(Entry later) {
            return segment.streamId() == Segment.CONNECTION_STREAM_ID || segment.streamId() == later.segment.streamId();
        }
    }
}
