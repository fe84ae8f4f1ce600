package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The records of each host incarnation, by their time on its agent's clock. */
final class SenderIndex<E extends Event> {
    private final Map<Sender, NavigableMap<Long, List<Recorded<E>>>> recordsBySender = new HashMap<>();

    void addRecord(Sender sender, Recorded<E> record) {
        recordsBySender
                .computeIfAbsent(sender, _ -> new TreeMap<>())
                .computeIfAbsent(record.timeNs(), _ -> new ArrayList<>())
                .add(record);
    }

    /** Streams those in {@code window}, in order. */
    Stream<Recorded<E>> streamRecords(Sender sender, TimeRange window) {
        NavigableMap<Long, List<Recorded<E>>> records = recordsBySender.get(sender);
        return records == null || window.getLengthNs() < 0
                ? Stream.empty()
                : records.subMap(window.minNs(), true, window.maxNs(), true).values().stream()
                        .flatMap(List::stream);
    }
}
