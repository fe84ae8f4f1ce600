package dev.effectcert.proxy;

import dev.effectcert.protocol.Limits;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds the replies to one racer, and tracks the exchange that is open on each of its connections. The event loop of
 * its {@link HostLinks} owns the state; public methods are thread-safe.
 */
public final class ReplyHold {
    private final Executor eventLoop;
    private final boolean onClaimLink;
    private final RacedStep step;
    private final Runnable onChange;
    private final Map<Connection, Exchange> exchanges = new HashMap<>();
    /** The shapes of the requests that did not name the step, and whose replies have been released. */
    private final Set<String> answeredShapes = new HashSet<>();

    private long lastActivityNs = System.nanoTime();
    private long lastStepRequestNs;
    private @Nullable Exchange lastStepExchange;
    private volatile HoldState state;

    ReplyHold(Executor eventLoop, boolean onClaimLink, RacedStep step, Runnable onChange) {
        this.eventLoop = eventLoop;
        this.onClaimLink = onClaimLink;
        this.step = step;
        this.onChange = onChange;
        state = computeState();
    }

    public HoldState getState() {
        return state;
    }

    /** Forwards the replies that are held now, and goes on holding later ones. */
    public CompletableFuture<Void> releaseReplies(boolean includeStepExchanges) {
        return CompletableFuture.runAsync(
                () -> {
                    List<Connection> released = new ArrayList<>();
                    exchanges.forEach((connection, exchange) -> {
                        if (exchange.replyHeld && (includeStepExchanges || !exchange.namesStep)) {
                            exchange.replyHeld = false;
                            released.add(connection);
                            if (exchange.shape != null) {
                                answeredShapes.add(exchange.shape);
                            }
                            lastActivityNs = System.nanoTime();
                        }
                    });
                    exchanges.values().removeIf(Exchange::isAnswered);
                    // The racer's result may arrive as soon as the reply is written.
                    publishState();
                    released.forEach(Connection::flushUnlessHeld);
                },
                eventLoop);
    }

    boolean isHolding(Connection connection) {
        Exchange exchange = exchanges.get(connection);
        return exchange != null && exchange.replyHeld;
    }

    void onRequest(Connection connection, ByteBuf data) {
        Exchange exchange = exchanges.computeIfAbsent(connection, _ -> new Exchange());
        exchange.requested = true;
        exchange.requestPending = true;
        classifyExchange(exchange, data);
        lastActivityNs = System.nanoTime();
        if (exchange.namesStep) {
            lastStepRequestNs = lastActivityNs;
        }
        publishState();
    }

    void onReply(Connection connection, ByteBuf data) {
        Exchange exchange = exchanges.computeIfAbsent(connection, _ -> new Exchange());
        exchange.requestPending = false;
        exchange.replyHeld = true;
        // A notification that names the step is not the racer's claim.
        if (exchange.requested && !exchange.namesStep) {
            String shape = connection.computeLastRequestShape();
            exchange.shape = shape;
            classifyExchange(exchange, data);
            if (exchange.namesStep) {
                step.addPollShape(shape);
            }
        }
        publishState();
    }

    void onClosed(Connection connection) {
        exchanges.remove(connection);
        publishState();
    }

    private void classifyExchange(Exchange exchange, ByteBuf data) {
        if (exchange.namesStep) {
            return;
        }
        String text = exchange.searchedSuffix + data.toString(StandardCharsets.ISO_8859_1);
        exchange.searchedSuffix = text.substring(Math.max(0, text.length() - Limits.MAX_ID_BYTES));
        if (step.isNamedIn(text)) {
            exchange.namesStep = true;
            lastStepExchange = exchange;
        }
    }

    private void publishState() {
        state = computeState();
        onChange.run();
    }

    private HoldState computeState() {
        HoldState.Progress stepExchanges = computeProgress(true);
        return new HoldState(
                stepExchanges,
                computeProgress(false),
                stepExchanges.requestPending() ? lastStepRequestNs : lastActivityNs,
                isClaimAnswered());
    }

    /** Only the winner's reply to a poll names the step. On a shared link, a loser's poll need not be its claim. */
    private boolean isClaimAnswered() {
        return lastStepExchange == null
                ? onClaimLink && step.hasPollShape(answeredShapes)
                : lastStepExchange.isAnswered();
    }

    private HoldState.Progress computeProgress(boolean namesStep) {
        return new HoldState.Progress(
                exchanges.values().stream()
                        .anyMatch(exchange -> exchange.namesStep == namesStep && exchange.requestPending),
                exchanges.values().stream()
                        .anyMatch(exchange -> exchange.namesStep == namesStep && exchange.replyHeld));
    }

    /** The traffic on one connection up to the release of its reply. */
    private static final class Exchange {
        boolean requested;
        boolean requestPending;
        boolean replyHeld;
        boolean namesStep;
        /** Null until a request that did not name the step has a reply. */
        @Nullable
        String shape;
        /** A name may span two reads. */
        String searchedSuffix = "";

        boolean isAnswered() {
            return !requestPending && !replyHeld;
        }
    }
}
