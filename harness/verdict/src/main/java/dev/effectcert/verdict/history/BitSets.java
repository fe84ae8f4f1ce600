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

    /** Streams the members from {@code fromIndex} up to, but without, {@code toIndex}. Concurrent calls are safe. */
    IntStream streamBits(int key, long fromIndex, long toIndex) {
        BitSet bits = sets.get(key);
        return bits == null
                ? IntStream.empty()
                : IntStream.iterate(
                        bits.nextSetBit(Math.clamp(fromIndex, 0, Integer.MAX_VALUE)),
                        index -> index >= 0 && index < toIndex,
                        index -> bits.nextSetBit(index + 1));
    }

    void addAll(BitSets other) {
        other.sets.forEach((key, bits) -> getBits(key).or(bits));
    }

    long countBits() {
        return sets.values().stream().mapToLong(BitSet::cardinality).sum();
    }
}
