package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Protocol;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Groups the exchanges of one intercepted SQL connection into transactions. */
final class SqlTransactions {
    private static final Pattern BEGIN = Pattern.compile("(?i)(BEGIN|START TRANSACTION)\\b");
    private static final Pattern END = Pattern.compile("(?i)(COMMIT|ROLLBACK|END|ABORT|SYNC)\\b");

    private final MessageSplitter splitter;
    private final Protocol protocol;
    private @Nullable Exchange openTransaction;
    private String previousShape = "nothing";

    SqlTransactions(MessageSplitter splitter, Protocol protocol) {
        this.splitter = splitter;
        this.protocol = protocol;
    }

    /** Every COMMIT has the same text, so the preceding statement names it. */
    Exchange createExchange(String shape) {
        boolean endsTransaction = END.matcher(shape).lookingAt();
        Exchange exchange =
                splitter.createExchange(protocol, endsTransaction ? shape + " after " + previousShape : shape);
        if (openTransaction != null) {
            exchange = exchange.joinTransaction(openTransaction);
        }
        if (endsTransaction) {
            openTransaction = null;
        } else if (BEGIN.matcher(shape).lookingAt()) {
            openTransaction = exchange;
        }
        previousShape = shape;
        return exchange;
    }

    /** Sets whether a transaction is open after {@code latest}, which no other request has followed. */
    void setOpen(Exchange latest, boolean isOpen) {
        openTransaction = isOpen ? latest : null;
    }
}
