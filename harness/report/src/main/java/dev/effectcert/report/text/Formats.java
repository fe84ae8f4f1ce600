package dev.effectcert.report.text;

import dev.effectcert.protocol.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats values for reports, the same in every locale. */
public final class Formats {
    private Formats() {}

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    public static String formatNanos(long durationNs) {
        return durationNs < 1_000_000_000
                ? String.format(Locale.ROOT, "%.1f ms", durationNs / 1e6)
                : String.format(Locale.ROOT, "%.3f s", durationNs / 1e9);
    }

    /** Rounds {@code durationNs} for a sentence. */
    public static String formatApproximate(long durationNs) {
        long durationMs = durationNs / 1_000_000;
        return durationMs < 1000 ? durationMs + " ms" : formatMillis(durationMs);
    }

    public static String formatShare(double share) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }

    /** Returns a text such as {@code 1 step} or {@code 1,000 steps}. */
    public static String formatQuantity(long count, String noun) {
        return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
    }

    static String formatHosts(List<Integer> hosts) {
        return hosts.stream()
                .sorted()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", hosts.size() == 1 ? "host " : "hosts ", ""));
    }

    public static String capitalizeText(String text) {
        return text.substring(0, 1).toUpperCase(Locale.ROOT) + text.substring(1);
    }

    public static String formatMillis(long durationMs) {
        return String.format(Locale.ROOT, "%,.1f s", durationMs / 1e3);
    }

    /** Returns the spelling of {@code constant} in JSON, such as {@code exactly-once}. */
    public static String formatConstant(Enum<?> constant) {
        return Json.MAPPER.convertValue(constant, String.class);
    }

    /** Quotes an engine's text as a JSON string, so that its ends and its control characters are visible. */
    public static String quoteText(String text) {
        return new String(Json.encode(text), StandardCharsets.UTF_8);
    }
}
