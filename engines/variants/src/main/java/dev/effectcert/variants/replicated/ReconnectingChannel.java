package dev.effectcert.variants.replicated;

import dev.effectcert.reference.store.MessageChannel;
import dev.effectcert.reference.store.MessageChannel.Message;
import dev.effectcert.sdk.Threads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sends one idempotent message at a time until it is answered. One thread owns it. */
final class ReconnectingChannel {
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

    private final InetSocketAddress address;
    private @Nullable MessageChannel channel;

    ReconnectingChannel(InetSocketAddress address) {
        this.address = address;
    }

    /** Returns the body of the reply. */
    @Nullable
    Object exchangeMessage(@Nullable Object body) {
        while (true) {
            try {
                if (channel == null) {
                    channel = new MessageChannel(new Socket(address.getAddress(), address.getPort()));
                }
                channel.sendMessage(new Message(0, body));
                return channel.receiveMessage().body();
            } catch (IOException _) {
                if (channel != null) {
                    channel.close();
                    channel = null;
                }
                Threads.sleep(RECONNECT_DELAY);
            }
        }
    }
}
