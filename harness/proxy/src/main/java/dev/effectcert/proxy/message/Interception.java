package dev.effectcert.proxy.message;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Controls the messages of all hosts of one cell. Thread-safe; the futures complete on the cell's event loop. */
public interface Interception {
    /** Replaces the interceptor, which is initially {@link MessageInterceptor#PASS_ALL}. Held messages stay held. */
    void setInterceptor(MessageInterceptor interceptor);

    /** Forwards those of {@code messages} that are held, in that order and before any further traffic is read. */
    CompletableFuture<List<ReleasedMessage>> releaseMessages(Collection<Message> messages);

    /**
     * Does to those of {@code messages} that are held what {@link MessageInterceptor.Decision#RESET} does, and completes with the number
     * of connections that were still open. The messages must still be released.
     */
    CompletableFuture<Integer> dropMessages(Collection<Message> messages);

    CompletableFuture<List<ReleasedMessage>> releaseAllMessages();
}
