package dev.effectcert.verdict.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds equal fingerprints with a radix partition, so that each partition's hash set fits a processor cache. */
final class Fingerprints {
    private static final int PARTITION_BITS = 8;
    private static final int PARTITION_COUNT = 1 << PARTITION_BITS;

    /** Partition N is {@code values} from {@code starts[N]} to {@code starts[N + 1]}. */
    private static final class PartitionedArray {
        final int[] starts = new int[PARTITION_COUNT + 1];
        final long[] values;

        PartitionedArray(long[] fingerprints) {
            values = new long[fingerprints.length];
            for (long value : fingerprints) {
                starts[getPartition(value)]++;
            }
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                starts[partition + 1] += starts[partition];
            }
            for (long value : fingerprints) {
                values[--starts[getPartition(value)]] = value;
            }
        }
    }

    private Fingerprints() {}

    /** Returns each value other than 0 that occurs more than once in {@code arrays}. */
    static LongList findDuplicates(List<long[]> arrays) {
        List<PartitionedArray> partitioned =
                arrays.parallelStream().map(PartitionedArray::new).toList();
        int expectedSize = arrays.stream().mapToInt(array -> array.length).sum() / PARTITION_COUNT;
        return LongArrayList.wrap(IntStream.range(0, PARTITION_COUNT)
                .parallel()
                .mapToObj(partition -> findInPartition(partitioned, partition, expectedSize))
                .flatMapToLong(LongSet::longStream)
                .toArray());
    }

    private static LongSet findInPartition(List<PartitionedArray> arrays, int partition, int expectedSize) {
        LongSet distinct = new LongOpenHashSet(expectedSize, LongOpenHashSet.FAST_LOAD_FACTOR);
        LongSet duplicates = new LongOpenHashSet();
        for (PartitionedArray array : arrays) {
            for (int index = array.starts[partition]; index < array.starts[partition + 1]; index++) {
                long value = array.values[index];
                if (value != 0 && !distinct.add(value)) {
                    duplicates.add(value);
                }
            }
        }
        return duplicates;
    }

    private static int getPartition(long fingerprint) {
        return (int) (fingerprint >>> (Long.SIZE - PARTITION_BITS));
    }
}
