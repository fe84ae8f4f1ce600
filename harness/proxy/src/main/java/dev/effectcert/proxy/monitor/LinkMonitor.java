package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.NodeId;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.LinkObserver;
import dev.effectcert.proxy.LinkTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records what the links of one incarnation show: its waits, the workflows that it can have claimed, and the connections
 * that a service closed. Thread-safe.
 */
public final class LinkMonitor implements LinkObserver {
    final ServiceDelayMonitor delays;
    final ClaimBounds bounds;
    final LostConnections lostConnections;
    final LinkWorkflows workflows = new LinkWorkflows();
    final @Nullable ClaimShapes claimShapes;

    private final Sender sender;
    private final Recorder recorder;
    private final long delayThresholdNs;
    private final long minRecordedAgeNs;
    private final Runnable trafficListener;

    /** One entry for each connection. Confined to the event loop. */
    private final List<Link> unreplacedResets = new ArrayList<>();

    private volatile boolean isStopped;

    private record Link(LinkKind kind, NodeId target) {}

    /**
     * Creates the monitor of {@code sender}.
     *
     * @param maxRecordInterval how often a wait that continues is recorded
     * @param claimShapes null without connection ownership
     * @param trafficListener runs on the event loop whenever the host has sent data
     */
    public LinkMonitor(
            Sender sender,
            Recorder recorder,
            Duration delayThreshold,
            Duration maxRecordInterval,
            @Nullable ClaimShapes claimShapes,
            Runnable trafficListener) {
        this.claimShapes = claimShapes;
        this.sender = sender;
        this.recorder = recorder;
        this.trafficListener = trafficListener;
        delayThresholdNs = delayThreshold.toNanos();
        minRecordedAgeNs = maxRecordInterval.toNanos();
        delays = new ServiceDelayMonitor(sender, delayThreshold, maxRecordInterval, recorder);
        bounds = new ClaimBounds(sender, recorder, maxRecordInterval);
        lostConnections = new LostConnections(sender, recorder);
    }

    @Override
    public ConnectionObserver observeConnection(LinkKind kind, LinkTarget target) {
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
        lostConnections.recordReplacements();
    }

    /** Records the waits that have not ended, which a seal would otherwise leave out. */
    public void recordOpenWaits() {
        delays.recordOpenWaits();
    }

    /** Returns whether a wait has been recorded since {@code timeNs}. */
    public boolean hasWaitedSince(long timeNs) {
        return delays.getLastRecordNs() >= timeNs;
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

    boolean isStopped() {
        return isStopped;
    }

    boolean hasConnectionOwnership() {
        return claimShapes != null;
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

    boolean isShortLived(long openedNs) {
        return getTimeNs() - openedNs < minRecordedAgeNs;
    }

    /** A young connection cannot have timed out in a hold, and some hosts open one for each request. */
    void recordClosureByHost(
            LinkKind kind, long openedNs, @Nullable Long lastRequestNs, Supplier<ConnectionClosed.Traffic> describer) {
        long nowNs = getTimeNs();
        boolean isYoung = hasConnectionOwnership() ? isRecent(openedNs) : isShortLived(openedNs);
        if (!isStopped && !isYoung) {
            ConnectionClosed.Traffic traffic = describer.get();
            recorder.recordEvent(new ConnectionClosedByHost(
                    sender,
                    nowNs - openedNs,
                    lastRequestNs == null ? null : nowNs - lastRequestNs,
                    traffic.workflows(),
                    traffic.request(),
                    workflows.countPossibleSessions(),
                    kind == LinkKind.CLAIM ? traffic.waitNs() : null));
        }
    }

    void recordClosure(
            boolean isRequestPending,
            boolean isDataUnanswered,
            boolean isAfterMessage,
            ConnectionClosed.Traffic traffic) {
        if (!isStopped) {
            recorder.recordEvent(
                    new ConnectionClosed(sender, isRequestPending, isDataUnanswered, isAfterMessage, traffic));
        }
    }
}
