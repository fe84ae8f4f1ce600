package dev.effectcert.proxy;

import dev.effectcert.proxy.TunnelFrames.Frame;
import dev.effectcert.proxy.TunnelFrames.FrameType;
import io.netty.channel.EventLoop;
import io.vertx.core.net.NetSocket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One long-lived connection between two agents, which carries any number of tunnels. Only the agent that opened it opens tunnels
 * and sends pings. One event loop of the proxy owns it, with the connections of all its tunnels.
 */
final class Trunk {
    // A packet costs both machines more than a message does. From this round trip on, a wait for further messages
    // matters little.
    private static final long MIN_DISTANT_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventLoop eventLoop;
    private final TunnelFrames frames;
    private final Runnable onBroken;
    private final Map<Integer, TunnelSocket> tunnelsById = new HashMap<>();
    private BiConsumer<String, LinkSocket> acceptor = (target, _) -> {
        throw new IllegalStateException("the accepting agent opened a tunnel to " + target);
    };
    private Runnable pongHandler = () -> {};
    private @Nullable Future<?> pingTimer;
    private int lastTunnelId;
    private boolean isClosed;

    /** {@code onBroken} runs if {@code socket} closes while a tunnel is in use. */
    Trunk(NetSocket socket, EventLoop eventLoop, Runnable onBroken) {
        this.eventLoop = eventLoop;
        this.onBroken = onBroken;
        frames = new TunnelFrames(socket, eventLoop);
        frames.startReading(this::receiveFrame, this::closeTrunk);
    }

    /** {@code acceptor} gets the target and the socket of each tunnel that the other agent opens, and must attach that socket at once. */
    void acceptTunnels(BiConsumer<String, LinkSocket> acceptor) {
        this.acceptor = acceptor;
    }

    void startPings(TunnelPings pings) {
        pongHandler = pings::endWait;
        pingTimer = eventLoop.scheduleWithFixedDelay(
                () -> {
                    if (pings.checkTrunk()) {
                        boolean isDistant = pings.getMinRoundTripNs() >= MIN_DISTANT_ROUND_TRIP_NS;
                        frames.setSpacedWrites(isDistant);
                        frames.writeFrame(Frame.createPing(isDistant));
                    }
                },
                pings.getPeriodNs(),
                pings.getPeriodNs(),
                TimeUnit.NANOSECONDS);
    }

    boolean isClosed() {
        return isClosed;
    }

    /** The tunnel can be written at once. The other agent resets it if it cannot reach {@code target}. */
    LinkSocket openTunnel(String target) {
        // The ids wrap around after 2^32 tunnels, of which some may still be open.
        do {
            lastTunnelId++;
        } while (tunnelsById.containsKey(lastTunnelId));
        frames.writeFrame(
                Frame.createWithPayload(FrameType.OPEN, lastTunnelId, target.getBytes(StandardCharsets.UTF_8)));
        return addTunnel(lastTunnelId);
    }

    private TunnelSocket addTunnel(int id) {
        TunnelSocket tunnel = new TunnelSocket(id, frames, () -> tunnelsById.remove(id));
        tunnelsById.put(id, tunnel);
        return tunnel;
    }

    private void receiveFrame(Frame frame) {
        if (isClosed) {
            return;
        }
        switch (frame.type()) {
            case OPEN -> acceptor.accept(frame.payload().toString(StandardCharsets.UTF_8), addTunnel(frame.tunnelId()));
            case PING -> {
                frames.setSpacedWrites(frame.number() != 0);
                frames.writeFrame(Frame.createControl(FrameType.PONG, 0));
            }
            case PONG -> pongHandler.run();
            case DATA, END_OF_FILE, RESET, CREDIT -> {
                // Frames are still in transit when this end resets a tunnel.
                TunnelSocket tunnel = tunnelsById.get(frame.tunnelId());
                if (tunnel != null) {
                    tunnel.receiveFrame(frame);
                }
            }
        }
    }

    private void closeTrunk() {
        isClosed = true;
        if (pingTimer != null) {
            pingTimer.cancel(false);
            pingTimer = null;
            pongHandler.run();
        }
        for (TunnelSocket tunnel : List.copyOf(tunnelsById.values())) {
            if (tunnel.isInUse()) {
                // The record precedes what the engine sees.
                onBroken.run();
                tunnel.receiveFrame(Frame.createControl(FrameType.RESET, 0));
            }
        }
    }
}
