package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The records of both agents, each of which has a clock with its own offset and drift. */
final class EvidenceLog {
    /** @param timeNs the true time, which the judge never sees */
    record Entry<E extends Event>(long timeNs, EvidenceRecord record, E event) {}

    private static final int MAX_DRIFT_PPM = 50;

    private final EventLoop loop;
    private final RandomSource random;
    private final List<Entry<Event>> entries = new ArrayList<>();
    private final long[] sequences = new long[Workload.GROUPS.size()];
    private final long[] offsetsNs = new long[sequences.length];
    private final long[] driftsPpm = new long[sequences.length];

    EvidenceLog(EventLoop loop, RandomSource random) {
        this.loop = loop;
        this.random = random;
        for (int agent = 0; agent < sequences.length; agent++) {
            offsetsNs[agent] = random.drawDelayNs(1000, 1e8);
            driftsPpm[agent] = random.drawInteger(-MAX_DRIFT_PPM, MAX_DRIFT_PPM);
        }
    }

    RecordId recordEvent(int agent, Event event) {
        var record = new EvidenceRecord(new RecordId(agent, sequences[agent]++), readClockNs(agent), event);
        entries.add(new Entry<>(loop.getTimeNs(), record, event));
        return record.id();
    }

    /** The coordinator's clock is the true one. */
    void recordClockMarker(int agent) {
        long sentNs = loop.getTimeNs() - random.drawDelayNs(0.1, 10);
        long agentNs = readClockNs(agent);
        loop.scheduleAction(
                random.drawDelayNs(0.1, 10),
                () -> recordEvent(agent, new ClockMarker(1, sentNs, agentNs, loop.getTimeNs())));
    }

    /** Leaves a record that is never judged in place of each, so that the sequences stay gapless. */
    void deleteEvents(Predicate<Event> condition) {
        Event filler = new LatencySample(0, 0, 0, 0);
        entries.replaceAll(entry -> condition.test(entry.event())
                ? new Entry<>(
                        entry.timeNs(),
                        new EvidenceRecord(entry.record().id(), entry.record().timeNs(), filler),
                        filler)
                : entry);
    }

    long readClockNs(int agent) {
        return offsetsNs[agent] + loop.getTimeNs() + loop.getTimeNs() * driftsPpm[agent] / 1_000_000;
    }

    List<Entry<Event>> getEntries() {
        return entries;
    }

    <E extends Event> Stream<Entry<E>> streamEntries(Class<E> type) {
        return entries.stream()
                .filter(entry -> type.isInstance(entry.event()))
                .map(entry -> new Entry<>(entry.timeNs(), entry.record(), type.cast(entry.event())));
    }
}
