package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a {@link Connection}, owned by its event loop. While the pipe is held, data, end of file and a reset
 * all wait, and keep their order.
 */
final class Pipe {
    /** Beyond this the pipe stops reading, and TCP pushes back on the sender. */
    private static final int MAX_HELD_BYTES = 256 * 1024;

    /** Controls and observes a pipe. */
    interface Owner {
        boolean isHeld();

        /** Called when data, end of file or a reset has to wait because {@link #isHeld}. */
        void onHeld();

        /** Sees all data as it is read, and returns false to discard it and all later data. */
        boolean acceptData(ByteBuf data);

        /** Called at end of file and, with {@code isClosed}, when the source closes, even while the pipe is held. */
        void onInputEnded(boolean isClosed);

        /** Called once the source has closed and nothing is held. */
        void onFinished();
    }

    private final Owner owner;
    private @Nullable LinkSocket source;
    private @Nullable LinkSocket destination;
    private @Nullable MessageQueue queue;
    private @Nullable RequestRejector rejector;
    private @Nullable ByteBuf heldData;
    private boolean endOfFilePending;
    private boolean hasEndedOutput;
    private boolean resetPending;
    private boolean finishPending;
    private boolean discardsData;

    Pipe(Owner owner) {
        this.owner = owner;
    }

    void setSource(LinkSocket source) {
        this.source = source;
        updateReading();
    }

    void setDestination(LinkSocket destination) {
        this.destination = destination;
        flushUnlessHeld();
    }

    /** Makes the pipe forward the output of {@code queue} instead of the data that it reads. */
    void setQueue(MessageQueue queue) {
        this.queue = queue;
    }

    /** Makes a pipe of replies pass the server's data through {@code rejector}, which calls {@link #processData}. */
    void setRejector(RequestRejector rejector) {
        this.rejector = rejector;
    }

    void onData(ByteBuf data) {
        if (rejector == null) {
            processData(data);
        } else {
            rejector.readServerData(data);
        }
    }

    void processData(ByteBuf data) {
        if (!owner.acceptData(data) || discardsData) {
            discardsData = true;
            data.release();
        } else if (queue == null) {
            forwardData(data);
        } else {
            data.release();
            queue.processSegments();
        }
        updateReading();
    }

    void forwardData(ByteBuf data) {
        if (destination != null && heldData == null && !owner.isHeld()) {
            destination.writeData(data);
        } else {
            // A copy on the heap takes no more memory than its length, and needs no release if the proxy closes.
            heldData = Objects.requireNonNullElseGet(heldData, Unpooled::buffer).writeBytes(data);
            data.release();
            flushUnlessHeld();
        }
    }

    void onEndOfFile() {
        endInput(/* isClosed= */ false);
        endOutput();
    }

    /** Sends an end of file after the data so far, unless one has been sent. */
    void endOutput() {
        endOfFilePending |= !hasEndedOutput;
        hasEndedOutput = true;
        flushUnlessHeld();
    }

    void onSourceClosed(boolean aborted) {
        endInput(/* isClosed= */ true);
        resetPending = aborted;
        finishPending = true;
        flushUnlessHeld();
    }

    void flushUnlessHeld() {
        if (!owner.isHeld()) {
            flushHeld();
        } else if (heldData != null || endOfFilePending || resetPending) {
            owner.onHeld();
        }
    }

    private void flushHeld() {
        if (destination == null) {
            return;
        }
        if (heldData != null) {
            ByteBuf data = heldData;
            heldData = null;
            destination.writeData(data);
        }
        if (countQueuedBytes() == 0) {
            forwardEnd(destination);
        }
        updateReading();
    }

    private void forwardEnd(LinkSocket destination) {
        if (endOfFilePending) {
            endOfFilePending = false;
            destination.shutdownOutput();
        }
        if (resetPending) {
            resetPending = false;
            destination.resetConnection();
        }
        if (finishPending) {
            finishPending = false;
            owner.onFinished();
        }
    }

    private void endInput(boolean isClosed) {
        owner.onInputEnded(isClosed);
        if (queue != null && !discardsData) {
            queue.flushRemainingData();
        }
        if (rejector != null) {
            rejector.endServerInput();
        }
    }

    private int countQueuedBytes() {
        return queue == null ? 0 : queue.getWaitingBytes();
    }

    boolean hasWaitingData() {
        return heldData != null || countQueuedBytes() > 0;
    }

    /** Discards the held data and all that is read later. */
    void discardData() {
        discardsData = true;
        heldData = null;
        if (queue != null) {
            queue.discardSegments();
        }
    }

    void resetSource() {
        if (source != null) {
            source.resetConnection();
        }
    }

    void updateReading() {
        if (source != null) {
            source.setReading((heldData == null ? 0 : heldData.readableBytes()) + countQueuedBytes() < MAX_HELD_BYTES
                    && (destination == null || destination.isWritable()));
        }
    }
}
