package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.LinkObserver;
import dev.effectcert.proxy.LinkTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Records what the links of one incarnation show: its waits, the workflows that it can have claimed, and the ends of
 * its connections. Thread-safe.
 */
public final class LinkMonitor implements LinkObserver {
    final ServiceDelayMonitor delays;
    final ClaimBounds bounds;

    private final Sender sender;
    private final Recorder recorder;
    private final long delayThresholdNs;
    private final boolean hasConnectionOwnership;
    private final Runnable trafficListener;

    /** One entry for each connection. Confined to the event loop. */
    private final List<Link> unreplacedResets = new ArrayList<>();

    /** Confined to the event loop. */
    private final Set<Event> recordedLinkTraits = new HashSet<>();

    /** By whether it was a conflict, the last recorded error that named no workflow. Confined to the event loop. */
    private final Map<Boolean, Long> anonymousErrorTimesNs = new HashMap<>();

    /** Confined to the event loop. */
    private final Set<NodeId> callers = new HashSet<>();

    private volatile boolean isStopped;

    private record Link(LinkKind kind, NodeId target) {}

    /**
     * Creates the monitor of {@code sender}.
     *
     * @param maxRecordInterval how often a wait that continues is recorded
     * @param trafficListener runs on the event loop whenever the host has sent data
     */
    public LinkMonitor(
            Sender sender,
            Recorder recorder,
            Duration delayThreshold,
            Duration maxRecordInterval,
            boolean hasConnectionOwnership,
            Runnable trafficListener) {
        this.hasConnectionOwnership = hasConnectionOwnership;
        this.sender = sender;
        this.recorder = recorder;
        this.trafficListener = trafficListener;
        delayThresholdNs = delayThreshold.toNanos();
        delays = new ServiceDelayMonitor(sender, delayThreshold, maxRecordInterval, recorder);
        bounds = new ClaimBounds(sender, recorder, maxRecordInterval);
    }

    @Override
    public ConnectionObserver observeConnection(LinkKind kind, LinkTarget target) {
        if (kind == LinkKind.INCOMING_SERVICE) {
            return new CallMonitor(this, target.toNodeId());
        }
        if (!unreplacedResets.isEmpty() && unreplacedResets.remove(new Link(kind, target.toNodeId())) && !isStopped) {
            recorder.recordEvent(new ConnectionReopened(sender, target.toNodeId()));
        }
        return new ConnectionMonitor(this, kind, target);
    }

    /** Starts to profile the host's requests. Its executor has just reached the gate of {@code step}, under no fault. */
    public RequestProfile startProfile(int step) {
        RequestProfile profile = new RequestProfile(sender, step, recorder, delays);
        delays.addProfile(profile);
        return profile;
    }

    /** Must be called once per {@code delayThreshold}, on the event loop. */
    public void recordDueWaits() {
        delays.recordDueWaits();
    }

    /** Records the waits that have not ended, which a seal would otherwise leave out. */
    public void recordOpenWaits() {
        delays.recordOpenWaits();
    }

    /** Called when the incarnation has exited. */
    public void stopMonitoring() {
        isStopped = true;
        delays.stopMonitoring();
    }

    Sender getSender() {
        return sender;
    }

    void recordEnd(LinkKind kind, ConnectionEnded end) {
        if (isStopped) {
            return;
        }
        if (end.initiator() == Initiator.HARNESS) {
            unreplacedResets.add(new Link(kind, end.target()));
        }
        recorder.recordEvent(end);
    }

    void recordError(ErrorReply reply, boolean isRejected) {
        // The polls of all executors may fail at once, and be repeated without a delay.
        if (!isRejected && reply.workflow() == null) {
            Long previousNs = anonymousErrorTimesNs.get(reply.conflict());
            if (previousNs != null && isRecent(previousNs)) {
                return;
            }
            anonymousErrorTimesNs.put(reply.conflict(), getTimeNs());
        }
        recordUnlessStopped(isRejected ? new RequestRejected(sender, reply) : new RequestFailed(sender, reply));
    }

    void recordUnlessStopped(Event event) {
        if (!isStopped) {
            recorder.recordEvent(event);
        }
    }

    void recordCaller(NodeId caller) {
        if (callers.add(caller)) {
            recordUnlessStopped(new HostCalled(sender, caller));
        }
    }

    void recordEncryption(NodeId target) {
        recordLinkTrait(new TrafficEncrypted(sender, target));
    }

    /** Records {@code trait} once, however many connections have it. */
    void recordLinkTrait(Event trait) {
        if (recordedLinkTraits.add(trait)) {
            recorder.recordEvent(trait);
        }
    }

    boolean hasConnectionOwnership() {
        return hasConnectionOwnership;
    }

    long getTimeNs() {
        return recorder.getTimeNs();
    }

    boolean isRecent(long timeNs) {
        return getTimeNs() - timeNs < delayThresholdNs;
    }

    void noteTraffic() {
        trafficListener.run();
    }
}
