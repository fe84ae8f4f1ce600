package dev.effectcert.variants.replicated;

import dev.effectcert.reference.store.MessageChannel.Message;
import java.io.IOException;
import java.util.Optional;

/** The primary or the backup. Thread-safe. */
interface Member {
    /** Returns the reply to a host's {@code request}, or empty if this member does not serve it. */
    Optional<Message> serveRequest(Message request) throws IOException;
}
