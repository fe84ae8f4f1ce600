package dev.effectcert.verdict.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A set of non-negative integers for each integer key. Not thread-safe. */
final class BitSets {
    private final Int2ObjectMap<BitSet> sets = new Int2ObjectOpenHashMap<>();

    /** Returns the mutable set of {@code key}. */
    BitSet getBits(int key) {
        return sets.computeIfAbsent(key, (int _) -> new BitSet());
    }

    /** Changes nothing, so concurrent calls are safe. */
    IntStream streamBits(int key) {
        return sets.containsKey(key) ? sets.get(key).stream() : IntStream.empty();
    }

    void addAll(BitSets other) {
        other.sets.forEach((key, bits) -> getBits(key).or(bits));
    }

    long countBits() {
        return sets.values().stream().mapToLong(BitSet::cardinality).sum();
    }
}
