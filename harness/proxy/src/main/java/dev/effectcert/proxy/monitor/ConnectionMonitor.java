package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.event.HostEvent.ConnectionClosed.Traffic;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.proxy.ConnectionEnd;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.framing.Request;
import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the traffic of one connection into the observations of its {@link LinkMonitor}. Confined to its event loop. */
final class ConnectionMonitor implements ConnectionObserver {
    private final LinkMonitor host;
    private final LinkKind kind;
    private final LinkTarget target;
    private final WorkflowIdScanner outgoingScanner;
    private final WorkflowIdScanner incomingScanner;
    private final SequencedMap<Request, Long> startTimesNs = new LinkedHashMap<>();

    /** Null without connection ownership. */
    private final @Nullable SessionState sessionState;

    private final long openedNs;
    private long lastOutgoingNs;
    private long lastIncomingNs;
    private boolean hasUnframedRequest;
    private @Nullable Long firstRequestNs;

    /** Whether the host sent all of its data at once, as one that opens a connection for each request does. */
    private boolean hasSingleRequest = true;

    /** Whether the latest incoming data belongs to a reply, and not to a message that the service sent unasked. */
    private boolean isReplying;

    /** Whether the latest incoming data came unasked, and long after the host's latest data. */
    private boolean isPushing;

    private @Nullable Long firstIncomingNs;
    private @Nullable Request lastRequest;
    private @Nullable Long lastRequestNs;
    private long requestCount;
    private @Nullable Long lastReplyNs;

    /** The shapes of the exchanges that named each workflow. Filled only under connection ownership. */
    private final SequencedMap<Integer, Set<String>> shapesByWorkflow = new LinkedHashMap<>();

    /** The workflows that have been named since the latest incoming data. */
    private final Set<Integer> unansweredWorkflows = new LinkedHashSet<>();

    private boolean isClosed;

    /** When the connection ended, for as long as the host may not know that. */
    private @Nullable Long unnoticedCloseNs;

    private boolean hasDroppedMessage;

    /** Its index in {@link LostConnections}, if it was lost while idle. */
    private @Nullable Integer lossIndex;

    ConnectionMonitor(LinkMonitor host, LinkKind kind, LinkTarget target) {
        this.host = host;
        this.kind = kind;
        this.target = target;
        outgoingScanner = new WorkflowIdScanner(workflow -> noteWorkflow(workflow, /* isOutgoing= */ true));
        incomingScanner = new WorkflowIdScanner(workflow -> noteWorkflow(workflow, /* isOutgoing= */ false));
        sessionState = host.claimShapes == null ? null : new SessionState(host.claimShapes.handshakes);
        openedNs = host.getTimeNs();
        lastOutgoingNs = openedNs;
        lastIncomingNs = openedNs;
    }

    @Override
    public void onData(boolean fromClient, ByteBuf data) {
        if (fromClient != kind.isIncoming()) {
            lastOutgoingNs = host.getTimeNs();
            hasSingleRequest &= firstRequestNs == null || host.isRecent(firstRequestNs);
            host.noteTraffic();
            data.forEachByte(outgoingScanner);
            if (unnoticedCloseNs != null) {
                recordWriteAfterClose(unnoticedCloseNs);
            }
            if (sessionState != null) {
                sessionState.readOutgoingData(data);
            }
        } else {
            data.forEachByte(incomingScanner);
            // In an unframed protocol, one-way heartbeats look like a request that has waited for long.
            isReplying = startTimesNs.isEmpty()
                    ? isReplying && host.isRecent(lastIncomingNs)
                    : hasSingleRequest || host.isRecent(lastOutgoingNs);
            isPushing = !isReplying && !host.isRecent(lastOutgoingNs) && (hasUnframedRequest || startTimesNs.isEmpty());
            lastIncomingNs = host.getTimeNs();
            if (firstIncomingNs == null) {
                firstIncomingNs = lastIncomingNs;
                if (mayCarryStepWrites() && !isClosed) {
                    host.lostConnections.addCandidate(this);
                }
                if (host.hasConnectionOwnership() && !kind.isIncoming() && !isClosed) {
                    host.workflows.addConnection(this);
                }
            }
            if (sessionState != null) {
                assignShape(sessionState.readIncomingData(data));
            }
        }
    }

    /** A pool can hand out a closed connection at any later time. Prompt data may only be a driver's answer to the close. */
    private void recordWriteAfterClose(long closeNs) {
        if (host.isRecent(closeNs)) {
            return;
        }
        unnoticedCloseNs = null;
        if (lossIndex != null) {
            host.lostConnections.recordWrite(this, lossIndex);
        }
        host.recordClosure(
                /* isRequestPending= */ true,
                /* isDataUnanswered= */ false,
                /* isAfterMessage= */ false,
                new Traffic(
                        "",
                        0,
                        lastOutgoingNs - openedNs,
                        kind == LinkKind.OUTGOING_PEER,
                        List.of(),
                        null,
                        false,
                        lastOutgoingNs - closeNs));
    }

    private void assignShape(Set<Long> sentIds) {
        if (unansweredWorkflows.isEmpty()) {
            return;
        }
        String shape = lastRequest == null ? "" : lastRequest.computeShape().intern();
        if (kind == LinkKind.CLAIM) {
            Objects.requireNonNull(host.claimShapes).addShape(shape);
        }
        for (int workflow : unansweredWorkflows) {
            Set<String> shapes = shapesByWorkflow.computeIfAbsent(workflow, _ -> new HashSet<>());
            shapes.add(shape);
            shapesByWorkflow.putLast(workflow, shapes);
            host.workflows.sessions.addExchange(workflow, target, shape, sentIds);
        }
        unansweredWorkflows.clear();
    }

    private void noteWorkflow(long workflow, boolean isOutgoing) {
        host.bounds.noteMessage(workflow, isOutgoing ? lastOutgoingNs : findEarliestGrantNs());
        if (workflow > Integer.MAX_VALUE) {
            return;
        }
        if (host.hasConnectionOwnership()) {
            unansweredWorkflows.add((int) workflow);
        }
        if (kind == LinkKind.OUTGOING_PEER) {
            host.workflows.addPeerWorkflow(target, (int) workflow);
        }
    }

    SequencedMap<Integer, Set<String>> getShapesByWorkflow() {
        return shapesByWorkflow;
    }

    LinkTarget getTarget() {
        return target;
    }

    long getOpenedNs() {
        return openedNs;
    }

    SessionState getSessionState() {
        return Objects.requireNonNull(sessionState);
    }

    /** Returns whether the connection has stayed open after incoming data, and so can hold a grant. */
    boolean hasOutlivedReply() {
        return firstIncomingNs != null && !host.isRecent(firstIncomingNs);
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
        lastRequest = request;
        lastRequestNs = lastOutgoingNs;
        requestCount++;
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
        lastReplyNs = host.getTimeNs();
        if (sessionState != null) {
            sessionState.endRequest(request, !shapesByWorkflow.isEmpty());
        }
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
    public void onMessageDropped() {
        hasDroppedMessage = true;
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
                host.isRecent(openedNs),
                /* isUnused= */ lastReplyNs == null || firstIncomingNs == null,
                /* followsOnlyExchange= */ requestCount == 1
                        && hasSingleRequest
                        && (followsReply || host.isRecent(lastOutgoingNs)),
                /* followsTargetData= */ firstIncomingNs != null && host.isRecent(lastIncomingNs),
                followsReply);
        if (!classifier.isRoutine(host.hasConnectionOwnership())) {
            Request request = startTimesNs.isEmpty()
                    ? lastRequest
                    : startTimesNs.lastEntry().getKey();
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
    }

    private RequestState findUnansweredState() {
        if (startTimesNs.isEmpty()) {
            return RequestState.IDLE;
        }
        return startTimesNs.keySet().stream().anyMatch(Request::isFramed) ? RequestState.PENDING : RequestState.UNKNOWN;
    }

    @Override
    public void onClosed(CloseCause cause) {
        isClosed = true;
        host.workflows.removeConnection(this);
        if (kind.isIncoming()) {
            return;
        }
        if ((cause == CloseCause.SERVER || cause == CloseCause.FAULT) && startTimesNs.isEmpty()) {
            unnoticedCloseNs = host.getTimeNs();
        }
        if (mayRemainInPool(cause)) {
            lossIndex = host.lostConnections.addLoss(this, startTimesNs.isEmpty() && !hasDroppedMessage);
        } else {
            host.lostConnections.removeCandidate(this);
        }
        switch (cause) {
            case CLIENT -> {
                host.recordClosureByHost(kind, openedNs, lastRequestNs, () -> describeTraffic(listOwnedWorkflows()));
                if (isPushing && host.isRecent(lastIncomingNs)) {
                    // The message may have told the host to leave. Nothing proves that, so no workflow is listed.
                    recordOrderlyClosure(List::of);
                }
            }
            case SERVER, REFUSED -> recordClosureByServer(cause == CloseCause.REFUSED);
            case REQUESTED_BY_SERVER -> recordOrderlyClosure(this::listOwnedWorkflows);
            case ANNOUNCED -> {
                // A prompt close obeys the host's own announcement, but the server decides when a stream ends.
                if (!host.isRecent(lastOutgoingNs) && requestCount == 1) {
                    recordOrderlyClosure(this::listOwnedWorkflows);
                }
            }
            case FAULT -> {}
        }
    }

    private boolean mayCarryStepWrites() {
        return kind == LinkKind.SERVICE || kind == LinkKind.OUTGOING_PEER;
    }

    /** Excludes a new connection that can be one for a single request, or a refused login: no pool replaces those. */
    private boolean mayRemainInPool(CloseCause cause) {
        if (!mayCarryStepWrites() || host.isStopped() || (cause != CloseCause.SERVER && cause != CloseCause.FAULT)) {
            return false;
        }
        boolean mayEndExchange = cause == CloseCause.SERVER && (requestCount == 1 || hasUnframedRequest);
        return hasOutlivedReply() || (startTimesNs.isEmpty() && !hasDroppedMessage && !mayEndExchange);
    }

    private void recordClosureByServer(boolean isRefused) {
        boolean isRequestPending = isRefused || startTimesNs.keySet().stream().anyMatch(Request::isFramed);
        // In an unframed protocol, an orderly end directly follows a message.
        if (!isRequestPending && hasUnframedRequest && startTimesNs.isEmpty() && host.isRecent(lastIncomingNs)) {
            recordOrderlyClosure(this::listOwnedWorkflows);
            return;
        }
        host.recordClosure(
                isRequestPending,
                !isRequestPending && !startTimesNs.isEmpty(),
                /* isAfterMessage= */ false,
                describeTraffic(listInterruptedWorkflows(isRequestPending)));
    }

    private List<Integer> listInterruptedWorkflows(boolean isRequestPending) {
        if (isRequestPending && kind == LinkKind.OUTGOING_PEER) {
            return host.workflows.listPeerWorkflows(target);
        }
        return mayBePooled() ? List.of() : listOwnedWorkflows();
    }

    /** A keep-alive timeout ends a pooled connection that named workflows on behalf of another, the session. */
    private boolean mayBePooled() {
        if (host.claimShapes == null
                || shapesByWorkflow.isEmpty()
                || !startTimesNs.isEmpty()
                || host.isRecent(lastOutgoingNs)) {
            return false;
        }
        // An SQL service reports the end of a session, whose lock may be hidden in a function. An HTTP 408 ends any
        // connection.
        boolean isAnnounced = host.isRecent(lastIncomingNs)
                && (!isPushing || getSessionState().isSql());
        return host.workflows.mayBePooled(this, host.claimShapes, isAnnounced);
    }

    /** A lease outlives an orderly end, and a connection that ends with its only reply has held nothing. */
    private void recordOrderlyClosure(Supplier<List<Integer>> workflows) {
        if (host.hasConnectionOwnership() && (requestCount > 1 || !hasSingleRequest || hasOutlivedReply())) {
            host.recordClosure(
                    /* isRequestPending= */ false,
                    /* isDataUnanswered= */ false,
                    /* isAfterMessage= */ true,
                    describeTraffic(workflows.get()));
        }
    }

    private List<Integer> listOwnedWorkflows() {
        return host.claimShapes == null
                ? List.of()
                : host.workflows.listOwnedWorkflows(this, host.claimShapes, host.isShortLived(openedNs));
    }

    private Traffic describeTraffic(List<Integer> workflows) {
        long nowNs = host.getTimeNs();
        Map.Entry<Request, Long> unanswered = startTimesNs.lastEntry();
        Request request = unanswered == null ? lastRequest : unanswered.getKey();
        return new Traffic(
                request == null ? "" : request.computeShape(),
                unanswered == null ? 0 : nowNs - unanswered.getValue(),
                nowNs - openedNs,
                kind == LinkKind.OUTGOING_PEER,
                workflows,
                request == null ? null : request.getMessageShape(),
                mayBePooled(),
                null);
    }
}
