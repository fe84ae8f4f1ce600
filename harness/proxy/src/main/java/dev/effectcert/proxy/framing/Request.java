package dev.effectcert.proxy.framing;

import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A request that a client has sent. Its shape is computed on demand, because few requests ever need one. */
public final class Request {
    private final UnaryOperator<String> shapeFunction;
    private final boolean isFramed;
    private volatile byte[] text;
    private volatile ShapeRedactor redactor = ShapeRedactor.NONE;
    private @Nullable Exchange exchange;
    private @Nullable Rejection rejection;
    private boolean leavesTransactionOpen;

    Request(UnaryOperator<String> shapeFunction, byte[] text) {
        this(shapeFunction, text, /* isFramed= */ true);
    }

    Request(UnaryOperator<String> shapeFunction, byte[] text, boolean isFramed) {
        this.isFramed = isFramed;
        this.shapeFunction = shapeFunction;
        this.text = text;
    }

    /** Returns the statement, command or route, without ids and numbers. Thread-safe. */
    public String computeShape() {
        return Shapes.limitLength(
                redactor.redactShape(shapeFunction.apply(new String(text, StandardCharsets.ISO_8859_1))));
    }

    /** Returns the shape of the message if the request was intercepted as one, which says more than {@link #computeShape}. */
    public String computeMessageShape() {
        return exchange == null ? computeShape() : exchange.shape();
    }

    /** Returns whether an experiment answers the request in place of the server. */
    public boolean isRejected() {
        return rejection != null && rejection.isSelected();
    }

    /** Returns, once the request has ended, whether its connection was then in an SQL transaction. */
    public boolean leavesTransactionOpen() {
        return leavesTransactionOpen;
    }

    void setLeavesTransactionOpen(boolean leavesTransactionOpen) {
        this.leavesTransactionOpen = leavesTransactionOpen;
    }

    void setRejection(@Nullable Rejection rejection) {
        this.rejection = rejection;
    }

    /** Returns whether the protocol requires a reply. Otherwise the client may not be waiting at all. */
    public boolean isFramed() {
        return isFramed;
    }

    /** Returns null unless the request was intercepted as a message. */
    @Nullable
    Exchange getExchange() {
        return exchange;
    }

    void setExchange(Exchange exchange) {
        this.exchange = exchange;
    }

    void setRedactor(ShapeRedactor redactor) {
        this.redactor = redactor;
    }

    byte[] getText() {
        return text;
    }

    void setText(byte[] text) {
        this.text = text;
    }
}
