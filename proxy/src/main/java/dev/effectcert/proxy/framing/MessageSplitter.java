package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;

/** Receives the message boundaries of an intercepted connection. A framer without one copies no payload. */
public final class MessageSplitter {
    private final Segmenter clientSegments = new Segmenter();
    private final Segmenter serverSegments = new Segmenter();
    private int exchangeCount;

    public Segmenter getSegmenter(boolean fromClient) {
        return fromClient ? clientSegments : serverSegments;
    }

    Exchange createExchange(Protocol protocol, String shape) {
        exchangeCount++;
        return new Exchange(protocol, exchangeCount, exchangeCount, Shapes.limitLength(shape));
    }

    void endRequest(int unreadBytes, Exchange exchange) {
        clientSegments.endMessage(unreadBytes, Kind.REQUEST, exchange, Outcome.UNKNOWN);
    }

    void endReply(int unreadBytes, Exchange exchange, Outcome outcome) {
        serverSegments.endMessage(unreadBytes, Kind.REPLY, exchange, outcome);
    }

    void endPush(int unreadBytes, Protocol protocol, String shape) {
        serverSegments.endMessage(unreadBytes, Kind.PUSH, createExchange(protocol, shape), Outcome.UNKNOWN);
    }

    void endClientControl(int unreadBytes) {
        clientSegments.endControl(unreadBytes);
    }

    void endServerControl(int unreadBytes) {
        serverSegments.endControl(unreadBytes);
    }
}
