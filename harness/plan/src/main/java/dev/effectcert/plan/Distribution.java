package dev.effectcert.plan;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** A discrete distribution over integers. */
final class Distribution {
    private final int[] values;
    private final double[] cumulativeWeights;

    private Distribution(int[] values, double[] weights) {
        this.values = values;
        cumulativeWeights = weights;
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    static Distribution fromWeights(SortedMap<Integer, Integer> weights) {
        return new Distribution(
                weights.keySet().stream().mapToInt(Integer::intValue).toArray(),
                weights.values().stream().mapToDouble(Integer::doubleValue).toArray());
    }

    /** Uses {@link StrictMath}, because every machine must derive the same plan. */
    static Distribution createZipf(int valueCount, double exponent) {
        return new Distribution(
                IntStream.range(0, valueCount).toArray(),
                IntStream.rangeClosed(1, valueCount)
                        .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                        .toArray());
    }

    /** Returns the value at {@code fraction}, which is at least 0 and less than 1. */
    int getQuantile(double fraction) {
        int position = Arrays.binarySearch(cumulativeWeights, fraction * cumulativeWeights[values.length - 1]);
        return values[position >= 0 ? position : -position - 1];
    }
}
