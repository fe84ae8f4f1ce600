package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault.Anchor;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The breakpoints of a run. A request that hits none costs one hash lookup. Thread-safe, and never blocks. */
public final class Breakpoints {
    private final Recorder recorder;
    private final Map<Anchor, Map<Integer, Breakpoint>> breakpoints = new EnumMap<>(Anchor.class);

    public Breakpoints(Recorder recorder) {
        this.recorder = recorder;
        for (Anchor anchor : Anchor.values()) {
            breakpoints.put(anchor, new ConcurrentHashMap<>());
        }
    }

    /** At {@code EFFECT_STORED} it also holds its sender's retries, since the ack of any would let the sender continue. */
    public Breakpoint addBreakpoint(Anchor anchor, int step) {
        return getByStep(anchor).computeIfAbsent(step, _ -> new Breakpoint(anchor == Anchor.EFFECT_STORED));
    }

    public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        // The lock makes the held execution the one that is recorded first.
        synchronized (this) {
            recorder.recordEvent(new GateEntered(step, sender, executionId));
            holdOrAnswer(
                    Anchor.AFTER_CLAIM,
                    step,
                    sender,
                    response,
                    () -> recorder.recordEvent(new GateOpened(step, sender, executionId)));
        }
    }

    public void onAttemptStored(Attempt attempt, PendingResponse ack) {
        holdOrAnswer(Anchor.EFFECT_STORED, attempt.step(), attempt.sender(), ack, () -> {});
    }

    /** Signals an anchor that has no response to hold. */
    public void signalAnchor(Anchor anchor, int step, Sender sender) {
        Breakpoint breakpoint = getByStep(anchor).get(step);
        if (breakpoint != null) {
            breakpoint.signalHit(sender);
        }
    }

    private void holdOrAnswer(
            Anchor anchor, int step, Sender sender, PendingResponse response, Runnable beforeRelease) {
        Breakpoint breakpoint = getByStep(anchor).get(step);
        if (breakpoint == null) {
            response.sendResponse();
        } else {
            breakpoint.holdRequest(sender, response, beforeRelease);
        }
    }

    private Map<Integer, Breakpoint> getByStep(Anchor anchor) {
        return Objects.requireNonNull(breakpoints.get(anchor));
    }
}
