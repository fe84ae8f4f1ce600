package dev.effectcert.proxy;

import dev.effectcert.proxy.TunnelFrames.Frame;
import dev.effectcert.proxy.TunnelFrames.FrameType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a proxied connection between two agents, on a {@link Trunk}. Its data, end of file and reset keep their order, and wait
 * here while it is not read. So a held connection pushes back only on its own sender. The trunk's event loop owns it.
 */
final class TunnelSocket implements LinkSocket {
    /** How many bytes may be sent before the other end has passed any on. One write can exceed it. */
    static final int WINDOW_BYTES = 256 * 1024;

    private final int id;
    private final TunnelFrames frames;
    private final Runnable onClosed;
    private final Queue<Frame> unreadFrames = new ArrayDeque<>();
    private @Nullable Pipes pipes;
    private long creditBytes = WINDOW_BYTES;
    private int uncreditedBytes;
    private boolean isReading;
    private boolean hasReceivedEnd;
    private boolean hasReceivedReset;
    private boolean inputEnded;
    private boolean outputEnded;
    private boolean isClosed;

    private record Pipes(Pipe input, Pipe output) {}

    /** {@code onClosed} runs once the tunnel needs no further frame. */
    TunnelSocket(int id, TunnelFrames frames, Runnable onClosed) {
        this.id = id;
        this.frames = frames;
        this.onClosed = onClosed;
    }

    @Override
    public void attachPipes(Pipe input, Pipe output) {
        pipes = new Pipes(input, output);
    }

    @Override
    public void setReading(boolean reading) {
        if (reading && !isReading && !unreadFrames.isEmpty()) {
            // A pipe calls this in the middle of its own changes.
            frames.runOnEventLoop(this::deliverFrames);
        }
        isReading = reading;
    }

    @Override
    public boolean isWritable() {
        return creditBytes > 0;
    }

    @Override
    public void writeData(ByteBuf data) {
        if (canWrite()) {
            creditBytes -= data.readableBytes();
            frames.writeFrame(Frame.createWithPayload(FrameType.DATA, id, ByteBufUtil.getBytes(data)));
        }
        data.release();
    }

    @Override
    public void shutdownOutput() {
        if (canWrite()) {
            frames.writeFrame(Frame.createControl(FrameType.END_OF_FILE, id));
        }
        outputEnded = true;
        closeIfEnded();
    }

    @Override
    public void resetConnection() {
        if (!isClosed) {
            frames.writeFrame(Frame.createControl(FrameType.RESET, id));
            closeTunnel();
        }
    }

    void receiveFrame(Frame frame) {
        if (frame.type() == FrameType.CREDIT) {
            creditBytes += frame.number();
            getPipes().output().updateReading();
            return;
        }
        hasReceivedEnd |= frame.type() == FrameType.END_OF_FILE;
        hasReceivedReset |= frame.type() == FrameType.RESET;
        unreadFrames.add(frame);
        deliverFrames();
    }

    /** Returns false if the ends of the connection have finished it, although its last frames may be unread. */
    boolean isInUse() {
        return !isClosed && !hasReceivedReset && !(hasReceivedEnd && outputEnded);
    }

    private void deliverFrames() {
        while (isReading && !unreadFrames.isEmpty()) {
            Frame frame = unreadFrames.remove();
            switch (frame.type()) {
                case DATA -> deliverData(frame.payload());
                case END_OF_FILE -> {
                    inputEnded = true;
                    getPipes().input().onEndOfFile();
                    closeIfEnded();
                }
                case RESET -> closeTunnel();
                default -> throw new IllegalStateException("a tunnel received the frame " + frame.type());
            }
        }
    }

    private void deliverData(ByteBuf data) {
        uncreditedBytes += data.readableBytes();
        if (uncreditedBytes >= WINDOW_BYTES / 2) {
            frames.writeFrame(Frame.createCredit(id, uncreditedBytes));
            uncreditedBytes = 0;
        }
        getPipes().input().onData(data);
    }

    private boolean canWrite() {
        return !isClosed && !outputEnded;
    }

    private void closeIfEnded() {
        if (inputEnded && outputEnded) {
            closeTunnel();
        }
    }

    private void closeTunnel() {
        if (!isClosed) {
            isClosed = true;
            unreadFrames.clear();
            onClosed.run();
            boolean isAborted = !inputEnded || !outputEnded;
            frames.runOnEventLoop(() -> getPipes().input().onSourceClosed(isAborted));
        }
    }

    private Pipes getPipes() {
        return Objects.requireNonNull(pipes);
    }
}
