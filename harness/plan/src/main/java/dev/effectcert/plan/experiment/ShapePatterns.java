package dev.effectcert.plan.experiment;

import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generalizes shapes that contain an id which the proxy does not recognize. In a pattern, {@code ??} matches any word. */
public final class ShapePatterns {
    /** No shape contains it, since the proxy merges adjacent ids. */
    private static final String WILDCARD = "??";

    private static final Pattern WORD = Pattern.compile("[\\w?-]+");
    private static final Pattern WORD_OR_SEPARATOR = Pattern.compile(WORD + "|.");

    private ShapePatterns() {}

    public static boolean matchesShape(String pattern, String shape) {
        return pattern.contains(WILDCARD)
                ? mergeShapes(pattern, shape).filter(pattern::equals).isPresent()
                : pattern.equals(shape);
    }

    /** Returns the narrowest pattern that matches both, or empty if their separators or their first words differ. */
    public static Optional<String> mergeShapes(String first, String second) {
        if (!WORD.matcher(first).replaceAll("?").equals(WORD.matcher(second).replaceAll("?"))) {
            return Optional.empty();
        }
        List<String> firstParts = splitShape(first);
        List<String> secondParts = splitShape(second);
        return Optional.of(IntStream.range(0, firstParts.size())
                        .mapToObj(index ->
                                firstParts.get(index).equals(secondParts.get(index)) ? firstParts.get(index) : WILDCARD)
                        .collect(Collectors.joining()))
                .filter(pattern -> !pattern.startsWith(WILDCARD));
    }

    public static long countWildcards(String pattern) {
        return splitShape(pattern).stream().filter(WILDCARD::equals).count();
    }

    private static List<String> splitShape(String shape) {
        return WORD_OR_SEPARATOR
                .matcher(shape)
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
