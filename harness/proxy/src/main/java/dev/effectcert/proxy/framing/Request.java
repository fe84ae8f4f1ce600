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
