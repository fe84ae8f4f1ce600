package dev.effectcert.bench;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Derives the throughput of a finished run from its evidence. */
public final class LoadPhaseRate {
    private LoadPhaseRate() {}

    /** Returns the distinct steps delivered per second of the whole load phase. The run must have one agent. */
    public static long measureRate(EvidenceSource evidence) {
        Map<Phase, Long> startTimesNs = new EnumMap<>(Phase.class);
        readRecords(evidence, record -> {
            if (record.event() instanceof PhaseStarted started) {
                startTimesNs.put(started.phase(), record.timeNs());
            }
        });
        long startNs = Objects.requireNonNull(startTimesNs.get(Phase.LOAD));
        long endNs = Objects.requireNonNull(startTimesNs.get(Phase.HEALING));
        BitSet steps = new BitSet();
        readRecords(evidence, record -> {
            if (record.event() instanceof Attempt attempt
                    && attempt.sender().isEngineHost()
                    && record.timeNs() >= startNs
                    && record.timeNs() < endNs) {
                steps.set(attempt.step());
            }
        });
        return Math.round(steps.cardinality() * 1e9 / (double) (endNs - startNs));
    }

    private static void readRecords(EvidenceSource evidence, Consumer<EvidenceRecord> consumer) {
        for (StreamId stream : evidence.getRun().listStreams()) {
            evidence.readStream(stream, consumer).ifPresent(defect -> {
                throw new BenchmarkException("stream " + stream + " is defective: " + defect);
            });
        }
    }
}
