package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.HostEvent.IdleConnectionLost;
import dev.effectcert.evidence.event.HostEvent.LostConnectionDiscarded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The idle connections that a fault closed, and on which a later request can have failed without reaching the proxy. */
public final class StaleConnections {
    /** An owner renews its lease before half is used. */
    private static final int MIN_RENEWALS_PER_LEASE = 2;

    /** Holds the period from each close until its replacement, by {@link IdleConnectionLost#index}. */
    private final Map<Sender, Map<Integer, Fact>> bySender = new HashMap<>();

    private final long stallNs;

    StaleConnections(RunLog log, ClosureClassifier classifier, long stallNs) {
        this.stallNs = stallNs;
        for (Recorded<IdleConnectionLost> record : log.listEvents(IdleConnectionLost.class)) {
            IdleConnectionLost lost = record.event();
            if (classifier.isClosedByFault(lost.sender(), record.getAgent(), record.timeNs(), lost.toPeer())) {
                getConnections(lost.sender())
                        .put(
                                lost.index(),
                                Fact.createForRecord(
                                        Kind.STALE_POOLED_LINK,
                                        lost.sender(),
                                        record,
                                        record.timeNs(),
                                        TimeRange.INFINITY_NS));
            }
        }
        for (Recorded<LostConnectionDiscarded> record : log.listEvents(LostConnectionDiscarded.class)) {
            Long ageNs = record.event().replacementAgeNs();
            // A write that reached the proxy has a record of its own.
            getConnections(record.event().sender())
                    .computeIfPresent(
                            record.event().index(),
                            (_, stale) -> ageNs == null
                                    ? null
                                    : stale.withPeriod(new TimeRange(stale.getStartNs(), record.timeNs() - ageNs)));
        }
    }

    /**
     * Lists, for each connection, the earliest failure that can have ended an execution of {@code sender} that began at
     * {@code startNs}. Any can fail the completion write. A failed renewal counts if the host replaced the connection by
     * the end of {@code window}, or had enough of them to lose a lease without reconnecting.
     *
     * @param sentNs the time of the execution's first attempt, or infinity
     */
    public List<Fact> listFailures(Sender sender, TimeRange window, long startNs, long sentNs) {
        List<Fact> connections = bySender.getOrDefault(sender, Map.of()).values().stream()
                .filter(stale -> startNs <= stale.getEndNs() && stale.getStartNs() <= window.maxNs())
                .toList();
        return connections.stream()
                .<Fact>mapMulti((stale, consumer) -> {
                    boolean mayEndLease = connections.size() >= MIN_RENEWALS_PER_LEASE
                            || stale.getEndNs() <= window.maxNs() + stallNs;
                    long requestNs =
                            mayEndLease ? Math.min(sentNs, Math.min(startNs + stallNs, stale.getEndNs())) : sentNs;
                    long failureNs = Math.max(stale.getStartNs(), requestNs);
                    if (failureNs <= Math.min(stale.getEndNs(), window.maxNs())) {
                        consumer.accept(stale.withPeriod(new TimeRange(failureNs, failureNs)));
                    }
                })
                .toList();
    }

    private Map<Integer, Fact> getConnections(Sender sender) {
        return bySender.computeIfAbsent(sender, _ -> new TreeMap<>());
    }
}
