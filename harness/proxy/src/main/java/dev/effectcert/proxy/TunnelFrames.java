package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the frames of one {@link Trunk}: a type, a tunnel's id, and a number, which is the length of the payload if the
 * type has one. The proxy's event loop owns it. All frames of one turn of that loop share a write, and so a TLS record.
 */
final class TunnelFrames {
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
    private static final List<FrameType> TYPES = List.of(FrameType.values());
    // The shortest timer of an event loop.
    private static final long MIN_WRITE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final NetSocket socket;
    private final EventLoop eventLoop;
    private final ByteBuf input = Unpooled.buffer();
    private @Nullable Buffer output;
    private boolean spacesWrites;
    private long lastWriteNs;

    /** The order is part of the protocol, whose version is in the path of {@link TunnelServer}. */
    enum FrameType {
        /** The payload names the target. */
        OPEN,
        DATA,
        END_OF_FILE,
        RESET,
        /** The receiver has passed on that number of bytes. */
        CREDIT,
        /** The number is 1 if both ends should space their writes. */
        PING,
        PONG
    }

    /** {@code payload} wraps a whole array, and needs no release. */
    record Frame(FrameType type, int tunnelId, int number, ByteBuf payload) {
        static Frame createControl(FrameType type, int tunnelId) {
            return new Frame(type, tunnelId, 0, Unpooled.EMPTY_BUFFER);
        }

        static Frame createPing(boolean spacesWrites) {
            return new Frame(FrameType.PING, 0, spacesWrites ? 1 : 0, Unpooled.EMPTY_BUFFER);
        }

        static Frame createCredit(int tunnelId, int byteCount) {
            return new Frame(FrameType.CREDIT, tunnelId, byteCount, Unpooled.EMPTY_BUFFER);
        }

        static Frame createWithPayload(FrameType type, int tunnelId, byte[] payload) {
            return new Frame(type, tunnelId, payload.length, Unpooled.wrappedBuffer(payload));
        }
    }

    TunnelFrames(NetSocket socket, EventLoop eventLoop) {
        this.socket = socket;
        this.eventLoop = eventLoop;
    }

    /** Resumes the socket, which is never paused again: each tunnel's credit bounds what the other agent sends. */
    void startReading(Consumer<Frame> frameHandler, Runnable endHandler) {
        socket.handler(data -> runOnEventLoop(() -> readFrames(data, frameHandler)))
                .exceptionHandler(_ -> socket.close())
                .endHandler(_ -> runOnEventLoop(endHandler))
                .resume();
        // This write fails if the socket closed before it had a handler.
        socket.write(Buffer.buffer(0)).onFailure(_ -> runOnEventLoop(endHandler));
    }

    /** If {@code isSpaced}, a frame that closely follows a write waits a millisecond for further frames. */
    void setSpacedWrites(boolean isSpaced) {
        spacesWrites = isSpaced;
    }

    void writeFrame(Frame frame) {
        if (output == null) {
            output = Buffer.buffer();
            scheduleFlush();
        }
        output.appendByte((byte) TYPES.indexOf(frame.type()))
                .appendInt(frame.tunnelId())
                .appendInt(frame.number())
                .appendBytes(frame.payload().array());
    }

    private void scheduleFlush() {
        long delayNs = lastWriteNs + MIN_WRITE_INTERVAL_NS - System.nanoTime();
        if (spacesWrites && delayNs > 0 && !eventLoop.isShuttingDown()) {
            // The listener also runs if a shutdown cancels the timer.
            var _ = eventLoop.schedule(() -> {}, delayNs, TimeUnit.NANOSECONDS).addListener(_ -> flushOutput());
        } else {
            runOnEventLoop(this::flushOutput);
        }
    }

    private void flushOutput() {
        lastWriteNs = System.nanoTime();
        socket.write(Objects.requireNonNull(output));
        output = null;
    }

    private void readFrames(Buffer data, Consumer<Frame> frameHandler) {
        input.discardSomeReadBytes().writeBytes(data.getBytes());
        while (input.readableBytes() >= HEADER_BYTES) {
            int start = input.readerIndex();
            FrameType type = TYPES.get(input.readByte());
            int tunnelId = input.readInt();
            int number = input.readInt();
            int payloadBytes = type == FrameType.CREDIT || type == FrameType.PING ? 0 : number;
            if (input.readableBytes() < payloadBytes) {
                input.readerIndex(start);
                return;
            }
            byte[] payload = new byte[payloadBytes];
            input.readBytes(payload);
            frameHandler.accept(new Frame(type, tunnelId, number, Unpooled.wrappedBuffer(payload)));
        }
    }

    /** The task is dropped once the proxy has been closed, which also closes the socket. */
    void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException _) {
            socket.close();
        }
    }
}
