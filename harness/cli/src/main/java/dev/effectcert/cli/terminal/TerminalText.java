package dev.effectcert.cli.terminal;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats text for a terminal, independently of the locale. */
public final class TerminalText {
    private TerminalText() {}

    /** Replaces control characters other than line feeds and tabs, so that an engine's text stays text. */
    public static String escapeControls(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Cf}&&[^\\n\\t]]", "?");
    }

    /** Rounds up to seconds, or beyond 10 minutes to minutes. */
    public static String formatRemainingTime(Duration time) {
        long seconds = Math.ceilDiv(time.toMillis(), 1000);
        return seconds <= 600 ? seconds + " s" : formatCount(Math.ceilDiv(seconds, 60)) + " min";
    }

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    public static String formatSeconds(long durationMs) {
        return String.format(Locale.ROOT, "%.1f s", durationMs / 1000.0);
    }

    /** Aligns the columns of {@code rows}, which all have the same length. Each line ends with a line feed. */
    public static String formatTable(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        rows.forEach(row -> Arrays.setAll(
                widths, column -> Math.max(widths[column], row.get(column).length())));
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> row.get(column)
                                + " ".repeat(widths[column] - row.get(column).length()))
                        .collect(Collectors.joining("  ")))
                .map(line -> line.stripTrailing() + "\n")
                .collect(Collectors.joining());
    }
}
