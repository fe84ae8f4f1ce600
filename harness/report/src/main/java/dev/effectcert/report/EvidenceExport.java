package dev.effectcert.report;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes evidence as JSON Lines, for a judge other than ours. */
public final class EvidenceExport {
    private record Line(
            @Nullable Integer task,
            int agent,
            long sequence,
            long timeNs,
            @Nullable Integer cell,
            String type,
            Event event) {}

    private EvidenceExport() {}

    /** Writes each intact record once, task by task and stream by stream. */
    public static void writeJsonLines(EvidenceSource run, OutputStream output) {
        run.listTasks().forEach(task -> writeTask(task, output));
    }

    private static void writeTask(EvidenceSource source, OutputStream output) {
        // A record that moved between shards is in several streams, and would look like a retry.
        Map<Integer, BitSet> writtenByAgent = new HashMap<>();
        for (StreamId stream : source.getRun().listStreams()) {
            BitSet written = writtenByAgent.computeIfAbsent(stream.agent(), _ -> new BitSet());
            source.readStream(stream, record -> {
                int sequence = Math.toIntExact(record.id().sequence());
                if (!written.get(sequence)) {
                    written.set(sequence);
                    writeLine(source.getRun().findTaskNumber(), record, output);
                }
            });
        }
    }

    private static void writeLine(@Nullable Integer task, EvidenceRecord record, OutputStream output) {
        Integer cell = record.event() instanceof InCell envelope ? Integer.valueOf(envelope.cell()) : null;
        Event event = record.event() instanceof InCell envelope ? envelope.event() : record.event();
        try {
            output.write(Json.encode(new Line(
                    task,
                    record.id().agent(),
                    record.id().sequence(),
                    record.timeNs(),
                    cell,
                    event.getClass().getSimpleName(),
                    event)));
            output.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
