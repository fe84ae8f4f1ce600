package dev.effectcert.report.text;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.history.StepHistory;
import java.util.List;

/**
 * One record of a step's history, described for {@code explain} and the report.
 *
 * @param offsetNs the time since the first record of the history
 * @param hosts the hosts that the record is about, or {@link #SERVICES}; empty for the harness
 * @param label at most about 10 characters, for a diagram
 * @param count how many events with this label it stands for
 */
public record StepEvent(
        StepHistory.Entry entry,
        long offsetNs,
        List<Integer> hosts,
        Kind kind,
        String label,
        String description,
        int count) {
    /** Stands for the engine's services in {@code hosts}. */
    public static final int SERVICES = Integer.MAX_VALUE;

    public StepEvent(
            StepHistory.Entry entry, long offsetNs, List<Integer> hosts, Kind kind, String label, String description) {
        this(entry, offsetNs, hosts, kind, label, description, 1);
    }

    /** How an event is drawn. */
    public enum Kind {
        /** Listed, but left out of diagrams. */
        DETAIL,
        /** A request to a service or a peer, which is drawn only if it led to a repeat. */
        REQUEST,
        NEUTRAL,
        CLAIM,
        EFFECT,
        RETRY,
        REPEAT,
        FAULT
    }

    StepEvent withLabel(String newLabel, String newDescription) {
        return new StepEvent(entry, offsetNs, hosts, kind, newLabel, newDescription, count);
    }

    public RecordId getId() {
        return entry.record().id();
    }

    public Event getEvent() {
        return entry.record().event();
    }

    public String formatActor() {
        if (hosts.contains(SERVICES)) {
            return "services";
        }
        return hosts.isEmpty() ? "harness" : Formats.formatHosts(hosts);
    }

    public String formatTime() {
        if (entry.uncertaintyNs() == Long.MAX_VALUE) {
            return "unknown";
        }
        return Formats.formatNanos(offsetNs)
                + (entry.uncertaintyNs() == 0 ? "" : " +/- " + Formats.formatNanos(entry.uncertaintyNs()));
    }
}
