package dev.effectcert.supervisor.engine;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Selects the lines of a process's output that are most likely to say why it did not start. */
final class OutputExcerpt {
    private static final int TAIL_LINES = 20;
    private static final int MAX_LINE_LENGTH = 300;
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
}
