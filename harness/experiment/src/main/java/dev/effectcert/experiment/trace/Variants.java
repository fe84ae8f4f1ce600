package dev.effectcert.experiment.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Numbers the requests of one shape and step. Repetitions have their own range of numbers, so that no number of polls
 * displaces or renumbers a later operation. Not thread-safe.
 */
final class Variants {
    private static final int MAX_OPERATION_COUNT = 12;
    private static final int MAX_REPETITION_COUNT = 7;

    private final boolean isSql;
    private final Map<Set<String>, Integer> latestVariantsByWords = new HashMap<>();
    private final Set<String> statementWords = new HashSet<>();
    private final Map<Set<String>, ValueVariants> valueVariantsByWords = new HashMap<>();
    private int repetitionCount;
    private int latestStatementVariant;

    Variants(boolean isSql) {
        this.isSql = isSql;
    }

    /** Returns the variants of the next request, which has {@code content} and in it {@code words}. The first has none. */
    List<Integer> assignVariants(String content, Set<String> words, boolean isPeriodic) {
        List<Integer> variants = new ArrayList<>();
        if (!isPeriodic) {
            variants.addAll(valueVariantsByWords
                    .computeIfAbsent(words, _ -> new ValueVariants())
                    .assignVariants(content));
        }
        int variant = assignVariant(words, isPeriodic);
        if (variant > 1) {
            variants.add(variant);
        }
        return variants;
    }

    /** Returns the variant of a request with {@code words}, from 1, or 0 if the shape has too many operations. */
    private int assignVariant(Set<String> words, boolean isPeriodic) {
        if (isSql) {
            return assignStatementVariant(words, isPeriodic);
        }
        if (!latestVariantsByWords.containsKey(words)) {
            if (latestVariantsByWords.size() < MAX_OPERATION_COUNT) {
                latestVariantsByWords.put(words, latestVariantsByWords.size() + 1);
            }
        } else if (!isPeriodic && repetitionCount < MAX_REPETITION_COUNT) {
            latestVariantsByWords.put(words, MAX_OPERATION_COUNT + ++repetitionCount);
        }
        return latestVariantsByWords.getOrDefault(words, 0);
    }

    /**
     * A request lacks the words of a statement that was prepared earlier, so the order counts. Once polls have used up the
     * repetitions, only a new word starts an operation.
     */
    private int assignStatementVariant(Set<String> words, boolean isPeriodic) {
        boolean hasNewWord = statementWords.addAll(words);
        int maxVariant = 1 + MAX_REPETITION_COUNT + (hasNewWord ? MAX_OPERATION_COUNT : 0);
        if (latestStatementVariant == 0 || (!isPeriodic && latestStatementVariant < maxVariant)) {
            latestStatementVariant++;
        }
        return latestStatementVariant;
    }
}
