package dev.effectcert.agent.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a {@link Connection}, owned by its event loop. While the pipe is held, data, end of file and a reset
 * all wait, and keep their order.
 */
final class Pipe {
    /** Beyond this the pipe stops reading, and TCP pushes back on the sender. */
    private static final int MAX_HELD_BYTES = 256 * 1024;

    private final BooleanSupplier held;
    private final Predicate<ByteBuf> filter;
    private final Consumer<Boolean> onInputEnded;
    private final Runnable onFinished;
    private @Nullable LinkSocket source;
    private @Nullable LinkSocket destination;
    private @Nullable ByteBuf heldData;
    private boolean endOfFilePending;
    private boolean resetPending;
    private boolean finishPending;

    /**
     * Creates a pipe without sockets.
     *
     * @param filter sees all data as it is read, and returns false to discard it
     * @param onInputEnded receives false at end of file and true when the source closes, even while the pipe is held
     * @param onFinished runs once the source has closed and nothing is held
     */
    Pipe(BooleanSupplier held, Predicate<ByteBuf> filter, Consumer<Boolean> onInputEnded, Runnable onFinished) {
        this.held = held;
        this.filter = filter;
        this.onInputEnded = onInputEnded;
        this.onFinished = onFinished;
    }

    void setSource(LinkSocket source) {
        this.source = source;
        updateReading();
    }

    void setDestination(LinkSocket destination) {
        this.destination = destination;
        flushUnlessHeld();
    }

    void onData(ByteBuf data) {
        if (!filter.test(data)) {
            data.release();
        } else if (destination != null && heldData == null && !held.getAsBoolean()) {
            destination.writeData(data);
        } else {
            // A copy on the heap takes no more memory than its length, and needs no release if the proxy closes.
            heldData = Objects.requireNonNullElseGet(heldData, Unpooled::buffer).writeBytes(data);
            data.release();
        }
        updateReading();
    }

    void onEndOfFile() {
        onInputEnded.accept(false);
        endOfFilePending = true;
        flushUnlessHeld();
    }

    void onSourceClosed(boolean aborted) {
        onInputEnded.accept(true);
        resetPending = aborted;
        finishPending = true;
        flushUnlessHeld();
    }

    void flushUnlessHeld() {
        if (!held.getAsBoolean()) {
            flushHeld();
        }
    }

    /** Forwards what is held now. Later data is held again. */
    void flushHeld() {
        if (destination == null) {
            return;
        }
        if (heldData != null) {
            ByteBuf data = heldData;
            heldData = null;
            destination.writeData(data);
        }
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
            onFinished.run();
        }
        updateReading();
    }

    void resetSource() {
        if (source != null) {
            source.resetConnection();
        }
    }

    void updateReading() {
        if (source != null) {
            source.setReading((heldData == null || heldData.readableBytes() < MAX_HELD_BYTES)
                    && (destination == null || destination.isWritable()));
        }
    }
}
