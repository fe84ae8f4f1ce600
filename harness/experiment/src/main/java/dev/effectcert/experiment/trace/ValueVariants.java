package dev.effectcert.experiment.trace;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Finds the operations among requests with equal words: each has a new value in a field whose values had been repeating.
 * Its variant is a digest of that value, so it is the same after any number of polls, and one that a time or a random id
 * causes is in only one traced run. Not thread-safe.
 */
final class ValueVariants {
    /** Other bytes count one by one, so that a binary field rarely moves those after it. */
    private static final Pattern FIELD = Pattern.compile("[\\w.-]{4,}|\\d+|.", Pattern.DOTALL);

    private static final int MIN_REPETITION_COUNT = 3;
    /** A counter that advances slowly would otherwise add experiments without bound. */
    private static final int MAX_VARIANTS_PER_FIELD = 12;
    /** An inserted field changes all that follow it. */
    private static final int MAX_VARIANTS_PER_REQUEST = 3;

    private static final int FIRST_VARIANT = 100_000;
    private static final int VARIANT_COUNT = 900_000;

    private static final class Field {
        final Set<String> values = new HashSet<>();
        int repetitionCount;
        int variantCount;
    }

    private final List<Field> fields = new ArrayList<>();
    /** Most requests are not repeated, and so are never split. */
    private final List<String> pendingRequests = new ArrayList<>();

    /** Returns the variants of the next request, which has {@code content}. */
    List<Integer> assignVariants(String content) {
        if (fields.isEmpty() && pendingRequests.size() <= MIN_REPETITION_COUNT) {
            pendingRequests.add(content);
            return List.of();
        }
        pendingRequests.forEach(this::addValues);
        pendingRequests.clear();
        return addValues(content);
    }

    private List<Integer> addValues(String content) {
        List<String> values =
                FIELD.matcher(content).results().map(MatchResult::group).toList();
        List<Integer> variants = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            if (index == fields.size()) {
                fields.add(new Field());
            }
            Field field = fields.get(index);
            if (!field.values.add(values.get(index))) {
                field.repetitionCount++;
            } else if (field.repetitionCount >= MIN_REPETITION_COUNT
                    && variants.size() < MAX_VARIANTS_PER_REQUEST
                    && field.variantCount++ < MAX_VARIANTS_PER_FIELD) {
                variants.add(FIRST_VARIANT + Math.floorMod(Objects.hash(index, values.get(index)), VARIANT_COUNT));
            }
        }
        return variants;
    }
}
