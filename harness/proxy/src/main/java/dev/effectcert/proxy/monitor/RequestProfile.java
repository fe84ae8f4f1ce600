package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.framing.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the requests that a service normally answers at once from long polls, on a host that holds a step under no fault.
 * Only a framed request can be prompt. One thread calls the public methods.
 */
public final class RequestProfile {
    private final Sender sender;
    private final int step;
    private final Recorder recorder;
    private final ServiceDelayMonitor delays;
    private final long holdStartNs;
    private final Set<String> promptShapes = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> waitsNsByShape = new ConcurrentHashMap<>();

    private List<String> waitingShapes = List.of();

    RequestProfile(Sender sender, int step, Recorder recorder, ServiceDelayMonitor delays) {
        this.sender = sender;
        this.step = step;
        this.recorder = recorder;
        this.delays = delays;
        holdStartNs = recorder.getTimeNs();
    }

    /** Called before the gate opens. The requests of the workflow's further steps are still profiled. */
    public void endHold() {
        delays.recordOpenWaits();
        long holdNs = recorder.getTimeNs() - holdStartNs;
        waitingShapes = waitsNsByShape.entrySet().stream()
                .filter(entry -> 3 * entry.getValue() >= 2 * holdNs)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    public void recordProfile() {
        delays.recordOpenWaits();
        delays.removeProfile(this);
        List<String> neverDelayedShapes = promptShapes.stream()
                .filter(shape -> !waitsNsByShape.containsKey(shape))
                .sorted()
                .toList();
        recorder.recordEvent(new RequestsProfiled(sender, step, neverDelayedShapes, waitingShapes));
    }

    void notePromptReply(Request request) {
        if (request.isFramed() && promptShapes.size() < ServiceDelayMonitor.MAX_SHAPES) {
            promptShapes.add(request.computeShape());
        }
    }

    void noteWait(String shape, long startNs, long endNs) {
        waitsNsByShape.merge(shape, endNs - Math.max(startNs, holdStartNs), Long::sum);
    }
}
