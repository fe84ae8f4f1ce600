package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import io.vertx.core.parsetools.RecordParser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One proxied connection between two agents. The underlying socket cannot be half closed, so data travels in frames
 * with a 16-bit length, and an empty frame is end of file. A reset is a frame too, after which the receiver closes:
 * Vert.x keeps data for a paused socket, but does not repeat a close that preceded the handlers. The initiator sends
 * pings. The other end answers them and announces its pauses until its end of file, after which the initiator may close.
 *
 * <p>The socket's event loop owns the parser, and the connection's event loop owns the rest.
 */
final class TunnelSocket implements LinkSocket {
    private static final int RESET_LENGTH = 0xFFFF;
    private static final int PING_LENGTH = 0xFFFE;
    private static final int PONG_LENGTH = 0xFFFD;
    private static final int PAUSE_LENGTH = 0xFFFC;
    private static final int RESUME_LENGTH = 0xFFFB;
    private static final int MAX_FRAME_BYTES = RESUME_LENGTH - 1;

    private final NetSocket socket;
    private final boolean isInitiator;
    private final EventLoop eventLoop;
    private final Runnable onBroken;
    private final RecordParser parser = RecordParser.newFixed(Short.BYTES);
    private boolean parsingLength = true;
    private volatile boolean hasReceived;
    private boolean reading;
    private boolean inputEnded;
    private boolean outputEnded;
    private boolean resetSent;
    private boolean closed;
    private boolean isPeerPaused;
    private boolean hasAnnouncedPause;
    private @Nullable TunnelPings pings;
    private @Nullable ScheduledFuture<?> pingTimer;

    private TunnelSocket(NetSocket socket, boolean isInitiator, EventLoop eventLoop, Runnable onBroken) {
        this.onBroken = onBroken;
        this.socket = socket;
        this.isInitiator = isInitiator;
        this.eventLoop = eventLoop;
    }

    /** Wraps the paused {@code socket}, and passes it to {@code consumer} on {@code eventLoop}.
     *
     * @param isInitiator whether this agent opened the tunnel
     * @param onBroken runs if the socket closes although neither end of the proxied connection has closed it
     */
    static void wrapSocket(
            NetSocket socket,
            boolean isInitiator,
            EventLoop eventLoop,
            Runnable onBroken,
            Consumer<TunnelSocket> consumer) {
        TunnelSocket wrapper = new TunnelSocket(socket, isInitiator, eventLoop, onBroken);
        wrapper.runOnEventLoop(() -> consumer.accept(wrapper));
    }

    /** Times this tunnel, of which this agent is the initiator, until its input ends. */
    void startPings(TunnelPings newPings) {
        pings = newPings;
        long periodNs = newPings.getPeriodNs();
        pingTimer = eventLoop.scheduleWithFixedDelay(
                () -> {
                    if (newPings.checkTunnel(!reading || isPeerPaused)) {
                        writeControlFrame(PING_LENGTH);
                    }
                },
                periodNs,
                periodNs,
                TimeUnit.NANOSECONDS);
    }

    @Override
    public void attachPipes(Pipe input, Pipe output) {
        socket.handler(parser.handler(field -> parseField(field, input)))
                .drainHandler(_ -> runOnEventLoop(output::updateReading))
                .exceptionHandler(_ -> socket.close())
                .endHandler(_ -> runOnEventLoop(() -> reportSocketEnd(input)));
        // This write fails if the other agent has exited already.
        socket.write(Buffer.buffer(0)).onFailure(_ -> runOnEventLoop(() -> reportSocketEnd(input)));
    }

    @Override
    public void setReading(boolean reading) {
        if (this.reading == reading || resetSent) {
            return;
        }
        this.reading = reading;
        if (reading) {
            socket.resume();
        } else {
            socket.pause();
        }
        if (!isInitiator && hasAnnouncedPause == reading) {
            hasAnnouncedPause = !reading;
            notifyInitiator(reading ? RESUME_LENGTH : PAUSE_LENGTH);
        }
    }

    @Override
    public boolean isWritable() {
        return !socket.writeQueueFull();
    }

    @Override
    public void writeData(ByteBuf data) {
        while (data.isReadable()) {
            writeFrame(ByteBufUtil.getBytes(data.readSlice(Math.min(data.readableBytes(), MAX_FRAME_BYTES))));
        }
        data.release();
    }

    @Override
    public void shutdownOutput() {
        writeFrame(new byte[0]);
        outputEnded = true;
        closeIfEnded();
    }

    @Override
    public void resetConnection() {
        // The close of the other agent is seen only after all of its data.
        setReading(true);
        resetSent = true;
        writeControlFrame(RESET_LENGTH);
    }

    private void writeControlFrame(int length) {
        socket.write(Buffer.buffer().appendUnsignedShort(length));
    }

    /** Data that reaches a closed socket would reset it, and discard what the initiator has yet to transmit. */
    private void notifyInitiator(int length) {
        if (!outputEnded && !resetSent && !closed) {
            writeControlFrame(length);
        }
    }

    private void readControlFrame(int length) {
        if (length == PING_LENGTH) {
            notifyInitiator(PONG_LENGTH);
        } else if (pings != null && length == PONG_LENGTH) {
            pings.endWait();
        } else if (pings != null) {
            if (isPeerPaused) {
                pings.restartWait();
            }
            isPeerPaused = length == PAUSE_LENGTH;
        }
    }

    private void stopPings() {
        if (pings != null && pingTimer != null) {
            pingTimer.cancel(false);
            pings.endWait();
        }
    }

    private void writeFrame(byte[] payload) {
        socket.write(Buffer.buffer(Short.BYTES + payload.length)
                .appendUnsignedShort(payload.length)
                .appendBytes(payload));
    }

    private void parseField(Buffer field, Pipe input) {
        hasReceived = true;
        if (!parsingLength) {
            parsingLength = true;
            parser.fixedSizeMode(Short.BYTES);
            runOnEventLoop(() -> input.onData(Unpooled.wrappedBuffer(field.getBytes())));
        } else if (field.getUnsignedShort(0) == RESET_LENGTH) {
            runOnEventLoop(() -> reportClose(input));
            socket.close();
        } else if (field.getUnsignedShort(0) > MAX_FRAME_BYTES) {
            runOnEventLoop(() -> readControlFrame(field.getUnsignedShort(0)));
        } else if (field.getUnsignedShort(0) > 0) {
            parsingLength = false;
            parser.fixedSizeMode(field.getUnsignedShort(0));
        } else {
            runOnEventLoop(() -> {
                inputEnded = true;
                stopPings();
                input.onEndOfFile();
                closeIfEnded();
            });
        }
    }

    /** Only the initiator closes, because an HTTP client's socket reports a close ahead of data that it has paused. */
    private void closeIfEnded() {
        if (isInitiator && inputEnded && outputEnded) {
            socket.write(Buffer.buffer(0)).onComplete(_ -> socket.close());
        }
    }

    private void reportSocketEnd(Pipe input) {
        // An initiator closes an attempt that has timed out, and itself reports a break of any other.
        if ((isInitiator || hasReceived) && !closed && !resetSent && !(inputEnded && outputEnded)) {
            onBroken.run();
        }
        reportClose(input);
    }

    private void reportClose(Pipe input) {
        if (!closed) {
            closed = true;
            stopPings();
            input.onSourceClosed(!inputEnded || !outputEnded);
        }
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException _) {
            // The proxy has been closed.
            socket.close();
        }
    }
}
