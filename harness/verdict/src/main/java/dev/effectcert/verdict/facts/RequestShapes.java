package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the fault-free parts of a run show of each request shape: its held control steps and its quiet window. */
final class RequestShapes {
    private record HostRequest(Sender sender, String request) {}

    private final Set<String> promptShapes = new HashSet<>();
    private final Set<String> waitingShapes = new HashSet<>();

    RequestShapes(Plan plan, RunLog log) {
        promptShapes.addAll(log.getCellTraits().promptShapes());
        waitingShapes.addAll(log.getCellTraits().listWaitingShapes());
        addIdleLongPolls(plan.getQuietWindow().toNanos(), log);
    }

    /** Returns whether a healthy service answers {@code shape} at once. Only a framed shape can be prompt. */
    boolean isPrompt(String shape) {
        return promptShapes.contains(shape) && !waitingShapes.contains(shape);
    }

    boolean mayBeLongPoll(String shape) {
        return waitingShapes.contains(shape);
    }

    /** Returns whether {@code delay} says nothing about the service, because all requests of its shape wait by design. */
    boolean isLongPoll(ServiceDelayed delay) {
        return mayBeLongPoll(delay.request()) && !promptShapes.contains(delay.request()) && !delay.hasAmbiguousShape();
    }

    private void addIdleLongPolls(long windowNs, RunLog log) {
        Map<Integer, TimeRange> windowsByAgent = new HashMap<>();
        for (Recorded<Sealed> seal : log.listEvents(Sealed.class)) {
            log.listEvents(PhaseStarted.class, seal.getAgent()).stream()
                    .filter(start -> start.event().phase() == Phase.QUIET)
                    .forEach(start -> windowsByAgent.put(
                            seal.getAgent(),
                            new TimeRange(Math.max(start.timeNs(), seal.timeNs() - windowNs), seal.timeNs())));
        }
        Map<HostRequest, List<TimeRange>> waits = new HashMap<>();
        for (Recorded<ServiceDelayed> record : log.listEvents(ServiceDelayed.class)) {
            ServiceDelayed delay = record.event();
            TimeRange window = windowsByAgent.get(record.getAgent());
            TimeRange wait = new TimeRange(record.timeNs() - delay.durationNs(), record.timeNs());
            if (window != null && window.overlapsRange(wait)) {
                waits.computeIfAbsent(new HostRequest(delay.sender(), delay.request()), _ -> new ArrayList<>())
                        .add(window.intersectRange(wait));
            }
        }
        waits.forEach((key, parts) -> {
            // The parts of one wait overlap.
            if (TimeRange.UNBOUNDED.measureOverlapNs(TimeRange.mergeRanges(parts))
                    >= Tolerances.LONG_POLL_SHARE * windowNs) {
                waitingShapes.add(key.request());
            }
        });
    }
}
