package dev.effectcert.plan;

import java.util.SortedMap;
import java.util.SplittableRandom;

/** Derives each step's payload from its index. A bundle stores only the settings, so the function is part of its format. */
final class Payloads {
    private static final int KEY_COUNT = 10_000;

    /** {@code sizeWeights} maps a length in bytes to its weight. */
    record Settings(long baseSeed, int keyCount, double keySkew, SortedMap<Integer, Integer> sizeWeights) {
        static Settings derive(long seed, Profile.Load load) {
            return new Settings(
                    new SplittableRandom(seed).nextLong(), KEY_COUNT, load.hotKeySkew(), load.payloadBytes());
        }
    }

    private final long baseSeed;
    private final Distribution keys;
    private final Distribution sizes;

    Payloads(Settings settings) {
        baseSeed = settings.baseSeed();
        keys = Distribution.createZipf(settings.keyCount(), settings.keySkew());
        sizes = Distribution.fromWeights(settings.sizeWeights());
    }

    String getPayload(int step) {
        SplittableRandom random = new SplittableRandom(baseSeed + step);
        String key = "key-" + keys.getQuantile(random.nextDouble()) + "-";
        int size = sizes.getQuantile(random.nextDouble());
        return key.repeat(Math.ceilDiv(size, key.length())).substring(0, size);
    }
}
