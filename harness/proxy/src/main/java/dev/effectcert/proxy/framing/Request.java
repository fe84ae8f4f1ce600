package dev.effectcert.proxy.framing;

import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request that a client has sent. Its shape is computed on demand, because few requests ever need one. */
public final class Request {
    /** What the first column of an SQL reply holds. */
    public enum SqlResult {
        NO_ROW,
        /** False, 0 or NULL in every row. */
        FALSE,
        OTHER
    }

    private final UnaryOperator<String> shapeFunction;
    private final boolean isFramed;
    private volatile byte[] text;
    private volatile ShapeRedactor redactor = ShapeRedactor.NONE;
    private @Nullable Exchange exchange;
    private @Nullable Boolean isInTransaction;
    private SqlResult sqlResult = SqlResult.NO_ROW;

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

    /** Returns the longer shape under which experiments know the request, or null unless it was intercepted. */
    public @Nullable String getMessageShape() {
        return exchange == null ? null : exchange.shape();
    }

    /** Returns whether the protocol requires a reply. Otherwise the client may not be waiting at all. */
    public boolean isFramed() {
        return isFramed;
    }

    /** Returns whether the reply of an SQL service reported an open transaction, or null without such a reply. */
    public @Nullable Boolean isInTransaction() {
        return isInTransaction;
    }

    void setInTransaction(boolean isInTransaction) {
        this.isInTransaction = isInTransaction;
    }

    public SqlResult getSqlResult() {
        return sqlResult;
    }

    void addSqlResult(SqlResult result) {
        if (result.compareTo(sqlResult) > 0) {
            sqlResult = result;
        }
    }

    /** Searches the text from which the shape is computed, since the shape may be truncated. */
    public boolean containsPattern(Pattern pattern) {
        return pattern.matcher(new String(text, StandardCharsets.ISO_8859_1)).find();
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
