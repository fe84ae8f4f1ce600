package dev.effectcert.experiment.trace;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Numbers the requests of one shape and step. Repetitions have their own range of numbers, so that no number of polls
 * displaces or renumbers a later operation. Not thread-safe.
 */
final class Variants {
    private static final int MAX_OPERATION_COUNT = 12;
    private static final int MAX_REPETITION_COUNT = 7;

    private final int maxOperationCount;
    private final Map<Set<String>, Integer> latestVariantsByWords = new HashMap<>();
    private int repetitionCount;

    /** If {@code ignoresWords}, every request after the first is a repetition. */
    Variants(boolean ignoresWords) {
        maxOperationCount = ignoresWords ? 1 : MAX_OPERATION_COUNT;
    }

    /** Returns the variant of a request with {@code words}, from 1, or 0 if the shape has too many operations. */
    int assignVariant(Set<String> words, boolean isPeriodic) {
        if (!latestVariantsByWords.containsKey(words)) {
            if (latestVariantsByWords.size() < maxOperationCount) {
                latestVariantsByWords.put(words, latestVariantsByWords.size() + 1);
            }
        } else if (!isPeriodic && repetitionCount < MAX_REPETITION_COUNT) {
            latestVariantsByWords.put(words, maxOperationCount + ++repetitionCount);
        }
        return latestVariantsByWords.getOrDefault(words, 0);
    }
}
