package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.framing.RequestListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Records the periods in which one incarnation of a host waits for its services and peers. Thread-safe. */
final class ServiceDelayMonitor implements RequestListener {
    static final int MAX_SHAPES = 256;

    private static final int OVERLAPS_PER_THRESHOLD = 10;

    private final Sender sender;
    private final Recorder recorder;
    private final long thresholdNs;
    private final long maxPartNs;
    /** The start times of the requests that have not reached the threshold, oldest first. */
    private final SequencedMap<Request, Long> recentRequests = new LinkedHashMap<>();

    private final Map<Request, Period> periodsByRequest = new HashMap<>();
    private final Map<String, Period> periodsByShape = new HashMap<>();
    private final List<RequestProfile> profiles = new ArrayList<>();
    private boolean isStopped;

    ServiceDelayMonitor(Sender sender, Duration threshold, Duration maxRecordInterval, Recorder recorder) {
        this.sender = sender;
        this.recorder = recorder;
        thresholdNs = threshold.toNanos();
        maxPartNs = maxRecordInterval.toNanos() - thresholdNs;
    }

    @Override
    public synchronized void onRequestStarted(Request request) {
        if (!isStopped) {
            recentRequests.put(request, recorder.getTimeNs());
        }
    }

    @Override
    public synchronized void onRequestEnded(Request request) {
        if (endWait(request)) {
            profiles.forEach(profile -> profile.notePromptReply(request));
        }
    }

    /** Ends the wait of {@code request} without a reply, because the harness keeps it from the service. */
    synchronized void cancelWait(Request request) {
        endWait(request);
    }

    /** Returns whether {@code request} was waiting, for less than the threshold. */
    private boolean endWait(Request request) {
        long nowNs = recorder.getTimeNs();
        findDelayedRequests(nowNs);
        Period period = periodsByRequest.remove(request);
        if (period != null) {
            period.endWait(request, nowNs);
        }
        return recentRequests.remove(request) != null;
    }

    synchronized void addProfile(RequestProfile profile) {
        profiles.add(profile);
    }

    synchronized void removeProfile(RequestProfile profile) {
        profiles.remove(profile);
    }

    /** Must be called once per {@code threshold}, so that each wait is recorded once per {@code maxRecordInterval}. */
    synchronized void recordDueWaits() {
        recordWaits(maxPartNs);
    }

    synchronized void recordOpenWaits() {
        recordWaits(0);
    }

    /** Ends every wait. A connection can outlive its incarnation, as it does behind a partition. */
    synchronized void stopMonitoring() {
        recordOpenWaits();
        isStopped = true;
        recentRequests.clear();
        periodsByRequest.clear();
        periodsByShape.clear();
    }

    private void recordWaits(long minPartNs) {
        long nowNs = recorder.getTimeNs();
        findDelayedRequests(nowNs);
        for (Period period : periodsByShape.values()) {
            if (!period.startTimesNs.isEmpty() && nowNs - period.unrecordedSinceNs >= minPartNs) {
                period.recordPart(nowNs);
            }
        }
    }

    private void findDelayedRequests(long nowNs) {
        while (!recentRequests.isEmpty() && nowNs - recentRequests.firstEntry().getValue() >= thresholdNs) {
            Map.Entry<Request, Long> oldest = recentRequests.pollFirstEntry();
            String shape = oldest.getKey().computeShape();
            Period period = periodsByShape.computeIfAbsent(
                    periodsByShape.size() < MAX_SHAPES || periodsByShape.containsKey(shape)
                            ? shape
                            : ServiceDelayed.OVERFLOW_SHAPE,
                    Period::new);
            period.addWait(oldest.getKey(), oldest.getValue());
            periodsByRequest.put(oldest.getKey(), period);
        }
    }

    /** The union of the overlapping waits of one shape. */
    private final class Period {
        private final String shape;
        private final SequencedMap<Request, Long> startTimesNs = new LinkedHashMap<>();
        private long partStartNs;
        private long unrecordedSinceNs;
        private long longestEndedWaitNs;

        Period(String shape) {
            this.shape = shape;
        }

        void addWait(Request request, long startNs) {
            if (startTimesNs.isEmpty()) {
                partStartNs = startNs;
                unrecordedSinceNs = startNs;
            }
            startTimesNs.put(request, startNs);
        }

        void endWait(Request request, long nowNs) {
            longestEndedWaitNs = Math.max(longestEndedWaitNs, measureOldestWait(nowNs));
            if (startTimesNs.size() == 1) {
                recordPart(nowNs);
            }
            startTimesNs.remove(request);
        }

        void recordPart(long nowNs) {
            recorder.recordEvent(new ServiceDelayed(
                    sender, shape, nowNs - partStartNs, Math.max(longestEndedWaitNs, measureOldestWait(nowNs))));
            profiles.forEach(profile -> profile.noteWait(shape, unrecordedSinceNs, nowNs));
            // A record's time is a little later than nowNs, so parts that only touched could leave a gap.
            partStartNs = nowNs - thresholdNs / OVERLAPS_PER_THRESHOLD;
            unrecordedSinceNs = nowNs;
            longestEndedWaitNs = 0;
        }

        private long measureOldestWait(long nowNs) {
            return nowNs - startTimesNs.firstEntry().getValue();
        }
    }
}
