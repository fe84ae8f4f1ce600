package dev.effectcert.proxy.framing;

import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;

/** A request that a client has sent. Its shape is computed on demand, because few requests ever need one. */
public final class Request {
    private final UnaryOperator<String> shapeFunction;
    private volatile byte[] text;

    Request(UnaryOperator<String> shapeFunction, byte[] text) {
        this.shapeFunction = shapeFunction;
        this.text = text;
    }

    /** Returns the statement, command or route, without ids and numbers. Thread-safe. */
    public String computeShape() {
        return Shapes.limitLength(shapeFunction.apply(new String(text, StandardCharsets.ISO_8859_1)));
    }

    byte[] getText() {
        return text;
    }

    void setText(byte[] text) {
        this.text = text;
    }
}
