package dev.effectcert.supervisor.engine;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Selects the lines of a process's output that are most likely to say why it did not start. */
final class OutputExcerpt {
    private static final int TAIL_LINES = 20;
    private static final int MAX_LINE_LENGTH = 300;
    private static final int MAX_SHORT_VALUE_LENGTH = 4;
    private static final Predicate<String> NAMES_ERROR =
            Pattern.compile("\\b(FATAL|PANIC|ERROR)\\b|(Error|Exception):").asPredicate();

    private OutputExcerpt() {}

    /** Returns the last lines, after the last error if a statement or a stack trace has pushed that out of them. */
    static String selectLines(String output) {
        List<String> lines = output.lines()
                .map(line -> line.length() > MAX_LINE_LENGTH ? line.substring(0, MAX_LINE_LENGTH) + "..." : line)
                .toList();
        List<String> tail = lines.subList(Math.max(0, lines.size() - TAIL_LINES), lines.size());
        String earlierError = lines.reversed().stream()
                .filter(NAMES_ERROR)
                .findFirst()
                .filter(error -> !tail.contains(error))
                .map(error -> error + "\n...\n")
                .orElse("");
        return earlierError + String.join("\n", tail);
    }

    /** Replaces each value of {@code variables} with {@code ${NAME}}, except a short one inside a longer word or number. */
    static String redactValues(String output, Map<String, String> variables) {
        Map<String, String> namesByValue = new TreeMap<>(
                Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));
        variables.forEach((name, value) -> {
            namesByValue.put(value.strip(), name);
            // Most languages print a string with doubled backslashes in an error.
            namesByValue.put(value.strip().replace("\\", "\\\\"), name);
        });
        namesByValue.remove("");
        if (namesByValue.isEmpty()) {
            return output;
        }
        String alternatives = namesByValue.keySet().stream()
                .map(value -> value.length() <= MAX_SHORT_VALUE_LENGTH
                        ? "(?<!\\p{Alnum})" + Pattern.quote(value) + "(?!\\p{Alnum})"
                        : Pattern.quote(value))
                .collect(Collectors.joining("|"));
        return Pattern.compile(alternatives)
                .matcher(output)
                .replaceAll(match -> Matcher.quoteReplacement("${" + namesByValue.get(match.group()) + "}"));
    }
}
