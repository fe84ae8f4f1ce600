package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.proxy.ConnectionEnd;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.framing.TransientError;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Turns the traffic of one connection into the observations of its {@link LinkMonitor}. Confined to its event loop. */
final class ConnectionMonitor implements ConnectionObserver {
    private final LinkMonitor host;
    private final LinkKind kind;
    private final LinkTarget target;
    private final WorkflowIdScanner outgoingScanner;
    private final WorkflowIdScanner incomingScanner;
    private final ErrorReplyMonitor errors = new ErrorReplyMonitor();
    /** Those of the unanswered requests, oldest first. */
    private final SequencedMap<Request, Long> startTimesNs = new LinkedHashMap<>();

    private final long openedNs;
    private long lastOutgoingNs;
    private long lastIncomingNs;
    private boolean hasIncomingData;
    private @Nullable Long lastReplyNs;
    private @Nullable Long firstRequestNs;
    private @Nullable Request lastRequest;
    private long requestCount;

    /** Whether the host sent all of its data at once, as one that opens a connection for each request does. */
    private boolean hasSingleBurst = true;

    ConnectionMonitor(LinkMonitor host, LinkKind kind, LinkTarget target) {
        this.host = host;
        this.kind = kind;
        this.target = target;
        outgoingScanner = new WorkflowIdScanner(workflow -> noteWorkflow(workflow, lastOutgoingNs));
        incomingScanner = new WorkflowIdScanner(workflow -> noteWorkflow(workflow, findEarliestGrantNs()));
        openedNs = host.getTimeNs();
        lastOutgoingNs = openedNs;
        lastIncomingNs = openedNs;
    }

    @Override
    public void onData(boolean fromClient, ByteBuf data) {
        if (fromClient != kind.isIncoming()) {
            lastOutgoingNs = host.getTimeNs();
            hasSingleBurst &= firstRequestNs == null || host.isRecent(firstRequestNs);
            host.noteTraffic();
            data.forEachByte(outgoingScanner);
        } else {
            data.forEachByte(incomingScanner);
            lastIncomingNs = host.getTimeNs();
            hasIncomingData = true;
        }
    }

    @Override
    public void onRequestStarted(Request request) {
        startTimesNs.put(request, lastOutgoingNs);
        lastRequest = request;
        requestCount++;
        firstRequestNs = Objects.requireNonNullElse(firstRequestNs, lastOutgoingNs);
        // A claim link carries no renewal, and its waits are mostly for the locks of racers that the harness holds.
        if (kind != LinkKind.CLAIM) {
            host.delays.onRequestStarted(request);
        }
    }

    @Override
    public void onRequestEnded(Request request) {
        long startNs = Objects.requireNonNullElse(startTimesNs.remove(request), lastOutgoingNs);
        errors.noteReply(request, startNs, !startTimesNs.isEmpty());
        lastReplyNs = host.getTimeNs();
        if (kind != LinkKind.CLAIM) {
            host.delays.onRequestEnded(request);
        }
    }

    @Override
    public void onTransientError(Request request, TransientError error) {
        // A claim link carries no renewal and no completion write, and its errors are mostly those of losing racers.
        if (kind == LinkKind.SERVICE || request.isRejected()) {
            host.recordError(
                    errors.describeError(target.toNodeId(), request, error, host.getTimeNs()), request.isRejected());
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
    public void onEncrypted() {
        host.recordEncryption(target.toNodeId());
    }

    @Override
    public void onFramingLost(@Nullable String feature) {
        if (!kind.isIncoming()) {
            host.recordLinkTrait(new FramingLost(host.getSender(), target.toNodeId(), feature));
        }
    }

    @Override
    public void onEnded(ConnectionEnd end) {
        if (kind.isIncoming()) {
            return;
        }
        boolean followsReply = lastReplyNs != null && host.isRecent(lastReplyNs);
        EndClassifier classifier = new EndClassifier(
                end,
                findUnansweredState(),
                /* isNewlyOpened= */ host.isRecent(openedNs),
                /* isUnused= */ lastReplyNs == null || !hasIncomingData,
                /* followsOnlyExchange= */ requestCount == 1
                        && hasSingleBurst
                        && (followsReply || host.isRecent(lastOutgoingNs)),
                /* followsTargetData= */ hasIncomingData && host.isRecent(lastIncomingNs),
                followsReply);
        if (classifier.isRoutine(host.hasConnectionOwnership())) {
            return;
        }
        Request request =
                startTimesNs.isEmpty() ? lastRequest : startTimesNs.lastEntry().getKey();
        host.recordEnd(
                kind,
                new ConnectionEnded(
                        host.getSender(),
                        target.toNodeId(),
                        kind == LinkKind.CLAIM,
                        classifier.findInitiator(),
                        classifier.findRequestState(),
                        request == null ? "" : request.computeShape(),
                        host.getTimeNs() - openedNs));
    }

    private void noteWorkflow(long workflow, long earliestGrantNs) {
        host.bounds.noteMessage(workflow, earliestGrantNs);
        errors.noteWorkflow(workflow);
    }

    /** A grant precedes the message that reports it, but not the request for it. A push has only earlier traffic. */
    private long findEarliestGrantNs() {
        return startTimesNs.isEmpty()
                ? Math.min(lastOutgoingNs, lastIncomingNs)
                : startTimesNs.firstEntry().getValue();
    }

    private RequestState findUnansweredState() {
        if (startTimesNs.isEmpty()) {
            return RequestState.IDLE;
        }
        return startTimesNs.keySet().stream().anyMatch(Request::isFramed) ? RequestState.PENDING : RequestState.UNKNOWN;
    }
}
