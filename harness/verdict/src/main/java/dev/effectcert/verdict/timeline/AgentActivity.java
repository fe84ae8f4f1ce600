package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * How much of what one agent of a task recorded is stored. The view of a cell cannot show that.
 *
 * @param gaplessCount the number of records before the first missing sequence
 * @param isIntact whether its streams are closed, and lack no record
 * @param isLost whether it failed, or did not close its streams
 */
public record AgentActivity(int gaplessCount, boolean isIntact, boolean isLost) {
    /** Reads all the records of {@code agent}. */
    public static AgentActivity readActivity(EvidenceSource source, int agent) {
        BitSet sequences = new BitSet();
        AtomicBoolean hasFailed = new AtomicBoolean();
        Consumer<EvidenceRecord> reader = record -> {
            sequences.set(Math.toIntExact(record.id().sequence()));
            hasFailed.compareAndSet(false, record.event() instanceof HarnessFailed);
        };
        boolean hasDefect = false;
        for (StreamId stream : source.getRun().listStreams()) {
            if (stream.agent() == agent) {
                hasDefect |= source.readStream(stream, reader).isPresent();
            }
        }
        return fromSequences(sequences, hasDefect, hasFailed.get());
    }

    /** {@code sequences} are those of the agent's stored records. */
    public static AgentActivity fromSequences(BitSet sequences, boolean hasDefect, boolean hasFailed) {
        int gaplessCount = sequences.nextClearBit(0);
        return new AgentActivity(
                gaplessCount, !hasDefect && gaplessCount == sequences.length(), hasDefect || hasFailed);
    }
}
