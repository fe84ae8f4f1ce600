package dev.effectcert.gateway;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides whether a client that has sent FIN received what was written afterwards. The FIN of a half-close and of a
 * close are the same, but the client's kernel acknowledges later data in the first case and resets in the second.
 */
final class ReceiptProbe {
    /** The value of {@code tcpi_state} from the client's FIN until a reset or the gateway's own FIN. */
    private static final int TCP_CLOSE_WAIT = 8;

    private static final long POLL_INTERVAL_MS = 1;

    private ReceiptProbe() {}

    /** Passes the result to {@code consumer} on the event loop of {@code channel}, possibly before returning. */
    static void probeReceipt(EpollSocketChannel channel, Consumer<Boolean> consumer) {
        EpollTcpInfo info = channel.isOpen() ? channel.tcpInfo() : null;
        if (info == null || info.state() != TCP_CLOSE_WAIT) {
            consumer.accept(false);
        } else if (info.unacked() == 0) {
            consumer.accept(true);
        } else {
            var _ = channel.eventLoop()
                    .schedule(() -> probeReceipt(channel, consumer), POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }
}
