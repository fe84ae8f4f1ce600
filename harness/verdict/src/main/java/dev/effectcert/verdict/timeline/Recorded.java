package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An {@link EvidenceRecord} whose event type is known. */
public record Recorded<E extends Event>(RecordId id, long timeNs, E event) {

    /** Sorts {@code records} by id, and drops the copies of a record that was read from several streams. */
    public static List<EvidenceRecord> sortDistinct(List<EvidenceRecord> records) {
        List<EvidenceRecord> sorted = new ArrayList<>(records);
        sorted.sort(Recorded::compareRecords);
        List<EvidenceRecord> distinct = new ArrayList<>(sorted.size());
        for (EvidenceRecord record : sorted) {
            if (distinct.isEmpty() || compareRecords(distinct.getLast(), record) != 0) {
                distinct.add(record);
            }
        }
        return distinct;
    }

    private static int compareRecords(EvidenceRecord first, EvidenceRecord second) {
        int order = first.id().compareTo(second.id());
        return order != 0 || Objects.equals(first, second)
                ? order
                : first.toString().compareTo(second.toString());
    }

    public static <E extends Event> List<Recorded<E>> selectEvents(List<EvidenceRecord> records, Class<E> type) {
        List<Recorded<E>> selected = new ArrayList<>();
        for (EvidenceRecord record : records) {
            if (type.isInstance(record.event())) {
                selected.add(new Recorded<>(record.id(), record.timeNs(), type.cast(record.event())));
            }
        }
        return selected;
    }

    public int getAgent() {
        return id.agent();
    }
}
