package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.Sender;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What only cells show of how the engine works, and the judgment of the main deployment needs. That holds no control step, and
 * crashes no host that is certain to await an ack.
 *
 * @param promptShapes the requests that a held control step saw answered at once
 * @param waitCounts for each request shape, the number of held control steps in which it waited
 * @param outboxDelayNs the longest time from a restart to the resend of an earlier incarnation's delivery
 */
public record CellTraits(Set<String> promptShapes, Map<String, Integer> waitCounts, OptionalLong outboxDelayNs) {
    public static final CellTraits NONE = new CellTraits(Set.of(), Map.of(), OptionalLong.empty());

    /** {@code envelopes} are those of one task, in the order of their ids. */
    public static CellTraits fromEnvelopes(List<Recorded<InCell>> envelopes) {
        return fromProfiles(envelopes.stream()
                        .map(envelope -> envelope.event().event())
                        .filter(RequestsProfiled.class::isInstance)
                        .map(RequestsProfiled.class::cast)
                        .toList())
                .mergeTraits(new CellTraits(Set.of(), Map.of(), measureOutboxDelayNs(envelopes)));
    }

    public static CellTraits fromProfiles(List<RequestsProfiled> profiles) {
        return new CellTraits(
                profiles.stream()
                        .flatMap(profile -> profile.promptShapes().stream())
                        .collect(Collectors.toSet()),
                profiles.stream()
                        .flatMap(profile -> profile.waitingShapes().stream())
                        .collect(Collectors.toMap(shape -> shape, _ -> 1, Integer::sum)),
                OptionalLong.empty());
    }

    public CellTraits mergeTraits(CellTraits other) {
        Set<String> shapes = new HashSet<>(promptShapes);
        shapes.addAll(other.promptShapes);
        Map<String, Integer> counts = new HashMap<>(waitCounts);
        other.waitCounts.forEach((shape, count) -> counts.merge(shape, count, Integer::sum));
        return new CellTraits(
                shapes,
                counts,
                LongStream.concat(outboxDelayNs.stream(), other.outboxDelayNs.stream())
                        .max());
    }

    /** Lists the shapes that wait by design. One wait can be a slow store. */
    public Set<String> listWaitingShapes() {
        return waitCounts.keySet().stream()
                .filter(shape -> waitCounts.getOrDefault(shape, 0) > 1)
                .collect(Collectors.toSet());
    }

    /** Returns whether the controls have shown what a wait for a request of {@code shape} is, so that no quiet window has to. */
    public boolean isClassified(String shape) {
        int waitCount = waitCounts.getOrDefault(shape, 0);
        return waitCount > 1 || (waitCount == 0 && promptShapes.contains(shape));
    }

    /** Returns whether a main deployment is judged the same with {@code other}. */
    public boolean isEquivalent(CellTraits other) {
        return promptShapes.equals(other.promptShapes)
                && listWaitingShapes().equals(other.listWaitingShapes())
                && promptShapes.stream().allMatch(shape -> isClassified(shape) == other.isClassified(shape))
                && outboxDelayNs.equals(other.outboxDelayNs);
    }

    private static OptionalLong measureOutboxDelayNs(List<Recorded<InCell>> envelopes) {
        record CellExecution(int cell, int step, String executionId) {}
        record CellSender(int cell, Sender sender) {}
        Map<CellExecution, Sender> lastSenders = new HashMap<>();
        Map<CellSender, Long> readyTimesNs = new HashMap<>();
        LongStream.Builder delaysNs = LongStream.builder();
        for (Recorded<InCell> envelope : envelopes) {
            if (envelope.event() instanceof InCell(int cell, HostReady ready)) {
                readyTimesNs.put(new CellSender(cell, ready.sender()), envelope.timeNs());
            } else if (envelope.event() instanceof InCell(int cell, Attempt attempt)) {
                Sender sender = attempt.sender();
                CellExecution execution = new CellExecution(cell, attempt.step(), attempt.executionId());
                Sender last = lastSenders.computeIfAbsent(execution, _ -> sender);
                if (last.host() == sender.host() && !last.equals(sender)) {
                    lastSenders.put(execution, sender);
                    delaysNs.add(envelope.timeNs()
                            - readyTimesNs.getOrDefault(new CellSender(cell, sender), envelope.timeNs()));
                }
            }
        }
        return delaysNs.build().max();
    }
}
