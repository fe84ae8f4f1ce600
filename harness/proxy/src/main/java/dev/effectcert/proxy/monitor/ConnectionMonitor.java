package dev.effectcert.proxy.monitor;

import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.framing.Request;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Turns the traffic of one connection into the observations of its {@link LinkMonitor}. Confined to its event loop. */
final class ConnectionMonitor implements ConnectionObserver {
    private final LinkMonitor host;
    private final LinkKind kind;
    private final WorkflowIdScanner outgoingScanner;
    private final WorkflowIdScanner incomingScanner;
    private final SequencedMap<Request, Long> startTimesNs = new LinkedHashMap<>();

    private final long openedNs;
    private long lastOutgoingNs;
    private long lastIncomingNs;
    private boolean hasUnframedRequest;
    private @Nullable Long firstRequestNs;

    /** Whether the host sent all of its data at once, as one that opens a connection for each request does. */
    private boolean hasSingleRequest = true;

    /** Whether the latest incoming data belongs to a reply, and not to a message that the service sent unasked. */
    private boolean isReplying;

    ConnectionMonitor(LinkMonitor host, LinkKind kind) {
        this.host = host;
        this.kind = kind;
        outgoingScanner = new WorkflowIdScanner(workflow -> host.bounds.noteMessage(workflow, lastOutgoingNs));
        incomingScanner = new WorkflowIdScanner(workflow -> host.bounds.noteMessage(workflow, findEarliestGrantNs()));
        openedNs = host.getTimeNs();
        lastOutgoingNs = openedNs;
        lastIncomingNs = openedNs;
    }

    @Override
    public void onData(boolean fromClient, ByteBuf data) {
        if (fromClient != (kind == LinkKind.INCOMING_PEER)) {
            lastOutgoingNs = host.getTimeNs();
            hasSingleRequest &= firstRequestNs == null || host.isRecent(firstRequestNs);
            host.noteTraffic();
            data.forEachByte(outgoingScanner);
        } else {
            data.forEachByte(incomingScanner);
            // In an unframed protocol, one-way heartbeats look like a request that has waited for long.
            isReplying = startTimesNs.isEmpty()
                    ? isReplying && host.isRecent(lastIncomingNs)
                    : hasSingleRequest || host.isRecent(lastOutgoingNs);
            lastIncomingNs = host.getTimeNs();
        }
    }

    /** A grant precedes the message that reports it, but not the request for it. A push has only earlier traffic. */
    private long findEarliestGrantNs() {
        return startTimesNs.isEmpty()
                ? Math.min(lastOutgoingNs, lastIncomingNs)
                : startTimesNs.firstEntry().getValue();
    }

    @Override
    public void onRequestStarted(Request request) {
        startTimesNs.put(request, lastOutgoingNs);
        firstRequestNs = Objects.requireNonNullElse(firstRequestNs, lastOutgoingNs);
        hasUnframedRequest |= !request.isFramed();
        // A claim link carries no renewal, and its waits are mostly for the locks of racers that the harness holds.
        if (kind != LinkKind.CLAIM) {
            host.delays.onRequestStarted(request);
        }
    }

    @Override
    public void onRequestEnded(Request request) {
        startTimesNs.remove(request);
        if (kind != LinkKind.CLAIM) {
            host.delays.onRequestEnded(request);
        }
    }

    @Override
    public void onRequestHeld(Request request) {
        host.delays.cancelWait(request);
    }

    @Override
    public void onRequestReleased(Request request) {
        if (kind != LinkKind.CLAIM && startTimesNs.containsKey(request)) {
            host.delays.onRequestStarted(request);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        if (kind != LinkKind.INCOMING_PEER && cause == CloseCause.CLIENT) {
            host.recordClosureByHost(openedNs);
        }
        if (kind == LinkKind.INCOMING_PEER || (cause != CloseCause.SERVER && cause != CloseCause.REFUSED)) {
            return;
        }
        boolean isRequestPending =
                cause == CloseCause.REFUSED || startTimesNs.keySet().stream().anyMatch(Request::isFramed);
        // A framed protocol announces an orderly end. In any other, it directly follows a final reply.
        boolean isAfterData = hasUnframedRequest && startTimesNs.isEmpty() && host.isRecent(lastIncomingNs);
        if (isRequestPending || !(isAfterData && isReplying)) {
            host.recordClosure(
                    isRequestPending, !isRequestPending && !startTimesNs.isEmpty(), !isRequestPending && isAfterData);
        }
    }
}
