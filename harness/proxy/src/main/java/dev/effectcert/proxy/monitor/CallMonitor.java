package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.ConnectionEnd;
import dev.effectcert.proxy.ConnectionEnd.Cause;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.framing.CloseNotice;
import dev.effectcert.proxy.framing.Request;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Observes one connection that a member has opened to a host. The host waits for nothing on it, so it has no delays, and
 * its end matters only if a call was unfinished. Confined to its event loop.
 */
final class CallMonitor implements ConnectionObserver {
    /** A multiplexed connection may never be without a call. */
    private static final int MAX_WORKFLOWS = 1024;

    private final LinkMonitor host;
    private final NodeId caller;
    private final WorkflowIdScanner scanner = new WorkflowIdScanner(this::noteCall);
    /** By workflow, in the order of their latest calls. */
    private final SequencedMap<Integer, Long> callTimesNs = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private final long openedNs;
    private @Nullable Request lastRequest;
    private @Nullable Long lastResponseNs;

    CallMonitor(LinkMonitor host, NodeId caller) {
        this.host = host;
        this.caller = caller;
        openedNs = host.getTimeNs();
    }

    @Override
    public void onCallsFinished() {
        callTimesNs.clear();
    }

    @Override
    public void onData(boolean fromClient, ByteBuf data) {
        if (fromClient) {
            lastResponseNs = null;
            data.forEachByte(scanner);
        } else {
            lastResponseNs = host.getTimeNs();
            host.noteTraffic();
        }
    }

    @Override
    public void onRequestStarted(Request request) {
        lastRequest = request;
    }

    @Override
    public void onEncrypted() {
        host.recordEncryption(caller);
    }

    /** To reset its stream is how an HTTP/2 client ends one call, for which that of HTTP/1.1 closes the connection. */
    @Override
    public void onCallCancelled() {
        recordInterruption(Initiator.TARGET);
    }

    @Override
    public void onEnded(ConnectionEnd end) {
        if (end.cause() != Cause.REFUSED && (end.hasLostMessage() || interruptsCall(end))) {
            recordInterruption(
                    switch (end.cause()) {
                        case FAULT -> Initiator.HARNESS;
                        case SERVER -> Initiator.HOST;
                        case CLIENT, REFUSED -> Initiator.TARGET;
                    });
        }
    }

    private void recordInterruption(Initiator initiator) {
        long nowNs = host.getTimeNs();
        host.recordUnlessStopped(new ConnectionEnded(
                host.getSender(),
                caller,
                /* claimLink= */ false,
                initiator,
                RequestState.PENDING,
                lastRequest == null ? "" : lastRequest.computeShape(),
                nowNs - openedNs));
        if (!callTimesNs.isEmpty()) {
            Map<Integer, Long> agesNs = new TreeMap<>();
            callTimesNs.forEach((workflow, timeNs) -> agesNs.put(workflow, nowNs - timeNs));
            host.recordUnlessStopped(new CallsInterrupted(host.getSender(), caller, agesNs));
        }
    }

    /** The close itself ends a response of unknown length. In an unframed protocol, one that directly follows the host's data may too. */
    private boolean interruptsCall(ConnectionEnd end) {
        boolean endsResponse = end.isFramed()
                ? end.cause() == Cause.SERVER && end.notice() == CloseNotice.BY_SERVER
                : end.cause() != Cause.FAULT && lastResponseNs != null && host.isRecent(lastResponseNs);
        return end.hasOpenCall() && !endsResponse;
    }

    /** The call is the grant, so the host had no step of {@code workflow} from this caller before it. */
    private void noteCall(long workflow) {
        if (workflow > Integer.MAX_VALUE) {
            return;
        }
        long nowNs = host.getTimeNs();
        host.recordCaller(caller);
        host.bounds.noteMessage(workflow, nowNs);
        callTimesNs.putIfAbsent((int) workflow, nowNs);
        if (callTimesNs.size() > MAX_WORKFLOWS) {
            callTimesNs.pollFirstEntry();
        }
    }
}
