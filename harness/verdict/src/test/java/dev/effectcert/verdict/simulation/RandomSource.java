package dev.effectcert.verdict.simulation;

import java.util.List;
import java.util.SplittableRandom;

/** The only source of randomness of a simulation. */
final class RandomSource {
    static final long MILLISECOND_NS = 1_000_000;

    private final SplittableRandom random;

    RandomSource(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both bounds are inclusive. */
    int drawInteger(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    long drawNs(long minNs, long maxNs) {
        return random.nextLong(minNs, maxNs + 1);
    }

    /** Returns nanoseconds, distributed log-uniformly, so that every order of magnitude occurs. */
    long drawDelayNs(double minMs, double maxMs) {
        return (long) (minMs * StrictMath.pow(maxMs / minMs, random.nextDouble()) * MILLISECOND_NS);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    <E extends Enum<E>> E drawConstant(Class<E> type) {
        return drawElement(List.of(type.getEnumConstants()));
    }
}
