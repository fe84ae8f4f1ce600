package dev.effectcert.proxy.message;

import java.nio.charset.StandardCharsets;
import java.util.OptionalInt;

/**
 * One complete message between a host and a service or a peer. Its ids are unique within one proxy.
 *
 * @param id increases in the order of arrival
 * @param host the host that opened the connection, or that a member called
 * @param target the name of the service, or {@link #PEER_TARGET}
 * @param peer the host that accepted the connection, if {@code target} is a peer
 * @param exchangeId shared by a request and its reply
 * @param transactionId shared by the exchanges of one transaction; outside a transaction, the {@code exchangeId}
 * @param shape the statement, command or route, without ids and numbers. A reply has the shape of its request
 * @param arrivalTimeNs the recorder's time when the last byte reached the proxy
 * @param isBlocked whether it arrived behind a held message, and so waits even if it is passed
 * @param content the payload in ISO 8859-1, in which each byte is one character
 * @param isCall whether a member opened the connection. Its requests are then pushes, and the host's responses requests
 */
public record Message(
        long id,
        int host,
        String target,
        OptionalInt peer,
        long connectionId,
        long exchangeId,
        long transactionId,
        Protocol protocol,
        Kind kind,
        String shape,
        Outcome outcome,
        long arrivalTimeNs,
        boolean isBlocked,
        String content,
        Rejectability rejectability,
        boolean isCall) {
    public static final String PEER_TARGET = "peer";

    /** Creates a message between a host and a service. */
    public Message(
            long id,
            int host,
            String target,
            long connectionId,
            long exchangeId,
            long transactionId,
            Protocol protocol,
            Kind kind,
            String shape,
            Outcome outcome,
            long arrivalTimeNs,
            boolean isBlocked,
            String content) {
        this(
                id,
                host,
                target,
                OptionalInt.empty(),
                connectionId,
                exchangeId,
                transactionId,
                protocol,
                kind,
                shape,
                outcome,
                arrivalTimeNs,
                isBlocked,
                content,
                Rejectability.NEVER,
                /* isCall= */ false);
    }

    public enum Kind {
        /** From the host. It may have no reply, as an AMQP ack has none. */
        REQUEST,
        REPLY,
        /** To the host, without a request: a notification, a delivery or an event. */
        PUSH
    }

    public enum Outcome {
        /** The reply has a result, or reports changed rows. */
        ROWS,
        /** The reply is empty, null or zero. */
        NONE,
        ERROR,
        /** The outcome of every request, and of a reply whose protocol does not show one. */
        UNKNOWN
    }

    /** Returns whether the payload contains {@code text}, such as a workflow id, in UTF-8. */
    public boolean containsText(String text) {
        return content.contains(new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1));
    }
}
