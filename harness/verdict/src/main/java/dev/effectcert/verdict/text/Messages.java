package dev.effectcert.verdict.text;

import dev.effectcert.evidence.event.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Formats values for findings, the same in every locale. */
public final class Messages {
    private static final int MAX_ID_LENGTH = 80;
    private static final int MAX_TEXT_LENGTH = 500;
    private static final int MAX_LINES = 40;

    private Messages() {}

    public static String quoteId(String id) {
        return '"' + abbreviateText(id, MAX_ID_LENGTH) + '"';
    }

    /** Bounds text that the judge did not write, and makes it one line without control characters. */
    public static String abbreviateText(String text) {
        return abbreviateText(text, MAX_TEXT_LENGTH);
    }

    /** As {@link #abbreviateText} for each line. It omits lines in the middle, because the last lines of a log name the error. */
    public static String abbreviateLines(String text) {
        List<String> lines =
                new ArrayList<>(text.lines().map(Messages::abbreviateText).toList());
        if (lines.size() > MAX_LINES) {
            lines.subList(1, lines.size() - MAX_LINES + 2).clear();
            lines.add(1, "...");
        }
        return String.join("\n", lines);
    }

    private static String abbreviateText(String text, int maxLength) {
        StringBuilder prefix = new StringBuilder();
        text.codePoints()
                .limit(maxLength)
                .forEach(point -> prefix.appendCodePoint(Character.isISOControl(point) ? ' ' : point));
        return prefix.length() < text.length() ? prefix + "..." : prefix.toString();
    }

    public static String formatDuration(long durationNs) {
        return TimeUnit.NANOSECONDS.toMillis(durationNs) + " ms";
    }

    public static String formatSender(Sender sender) {
        return "host " + sender.host() + " (incarnation " + sender.incarnation() + ")";
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
