package dev.effectcert.bench;

import dev.effectcert.protocol.Effect;
import java.util.BitSet;

/** Checks that a store holds every acknowledged effect exactly once and unaltered, and no other. Thread-safe. */
public final class EffectChecker {
    private final Workload workload;
    private final BitSet recordIds = new BitSet();
    private final BitSet storedIndexes = new BitSet();

    EffectChecker(Workload workload) {
        this.workload = workload;
    }

    /** Copies that share a {@code recordId}, as after a move to another shard, count once. */
    public void acceptRecord(int recordId, Effect effect) {
        int index = Workload.parseIndex(effect);
        if (!effect.equals(workload.createEffect(index))) {
            throw new BenchmarkException("stored effect " + index + " differs from the effect that was sent");
        }
        synchronized (this) {
            if (recordIds.get(recordId)) {
                return;
            }
            if (storedIndexes.get(index)) {
                throw new BenchmarkException("effect " + index + " was sent once, but is stored under two record ids");
            }
            recordIds.set(recordId);
            storedIndexes.set(index);
        }
    }

    synchronized void checkStoredIndexes(BitSet ackedIndexes) {
        BitSet differences = (BitSet) ackedIndexes.clone();
        differences.xor(storedIndexes);
        int index = differences.nextSetBit(0);
        if (index >= 0) {
            throw new BenchmarkException("effect %d %s; %d effects differ in all"
                    .formatted(
                            index,
                            ackedIndexes.get(index)
                                    ? "was acknowledged but is not stored"
                                    : "is stored but was never acknowledged",
                            differences.cardinality()));
        }
    }
}
