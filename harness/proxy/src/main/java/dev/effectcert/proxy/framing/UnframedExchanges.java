package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the intercepted messages of a protocol that the proxy does not know. A reply belongs to the request with the
 * same JSON {@code id} or, without one, to the latest request if that is unanswered.
 */
final class UnframedExchanges {
    private static final Pattern JSON_ID = Pattern.compile("\\s*+\\{[^{]*?\"id\"\\s*+:\\s*+(\\d++|\"[^\"]*+\")");
    private static final int MAX_UNANSWERED_COUNT = 1024;

    private final MessageSplitter splitter;
    private final Protocol protocol;
    private final SequencedMap<String, Exchange> exchangesById = new LinkedHashMap<>();
    private @Nullable Exchange latest;

    UnframedExchanges(MessageSplitter splitter, Protocol protocol) {
        this.splitter = splitter;
        this.protocol = protocol;
    }

    Segment.Label labelMessage(boolean fromClient, String content) {
        Matcher idField = JSON_ID.matcher(content);
        String id = idField.lookingAt() ? idField.group(1) : null;
        Exchange answered = fromClient ? null : removeExchange(id);
        if (answered != null) {
            return new Segment.Label(Kind.REPLY, answered, Outcome.UNKNOWN, content);
        }
        Exchange exchange = splitter.createExchange(protocol, UnframedShapes.computeShape(content));
        if (fromClient) {
            addExchange(id, exchange);
        }
        return new Segment.Label(fromClient ? Kind.REQUEST : Kind.PUSH, exchange, Outcome.UNKNOWN, content);
    }

    private void addExchange(@Nullable String id, Exchange exchange) {
        latest = exchange;
        if (id != null) {
            exchangesById.putLast(id, exchange);
        }
        if (exchangesById.size() > MAX_UNANSWERED_COUNT) {
            exchangesById.pollFirstEntry();
        }
    }

    private @Nullable Exchange removeExchange(@Nullable String id) {
        Exchange exchange = exchangesById.containsKey(id) ? exchangesById.remove(id) : latest;
        if (Objects.equals(exchange, latest)) {
            latest = null;
        }
        return exchange;
    }
}
