package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Protocol;

/**
 * A request and its reply, or a message that has no counterpart.
 *
 * @param index unique within the connection
 * @param transactionIndex the index of the first exchange of the transaction
 */
public record Exchange(Protocol protocol, int index, int transactionIndex, String shape) {
    Exchange joinTransaction(Exchange earlier) {
        return new Exchange(protocol, index, earlier.transactionIndex(), shape);
    }
}
