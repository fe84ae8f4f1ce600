package dev.effectcert.proxy.framing;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a message of an unknown protocol by the first words in it. */
final class UnframedShapes {
    static final int MAX_PREFIX_BYTES = 256;

    private static final int MAX_TEXT_WORDS = 8;
    private static final int MAX_BINARY_WORDS = 3;
    private static final Pattern TLS_RECORD = Pattern.compile("[\\x14-\\x17]\\x03[\\x00-\\x04]");
    private static final Pattern TEXT_LINE = Pattern.compile("\\s*+[\\t\\P{Cntrl}]{4,}+(?=\\r?\\n|\\z)");
    private static final Pattern TEXT_WORD = Pattern.compile("\\p{Alpha}[\\p{Alpha}_]*");
    /** Counters and hexadecimal ids rarely contain such a sequence. */
    private static final Pattern BINARY_WORD = Pattern.compile("(?=[a-f]*[g-z])[a-z]{4,}");

    private UnframedShapes() {}

    static Request createRequest(byte[] prefix) {
        return new Request(UnframedShapes::computeShape, prefix, /* isFramed= */ false);
    }

    static String computeShape(String content) {
        String prefix = content.substring(0, Math.min(content.length(), MAX_PREFIX_BYTES));
        // Half the bytes of encrypted or compressed data have the high bit set.
        if (TLS_RECORD.matcher(prefix).lookingAt()
                || prefix.chars()
                                        .filter(character -> character > Byte.MAX_VALUE)
                                        .count()
                                * 3
                        > prefix.length()) {
            return ServiceDelayed.OPAQUE_SHAPE;
        }
        // The limit may have split the last word.
        String text = prefix.length() < MAX_PREFIX_BYTES ? prefix : prefix.replaceFirst("[\\w-]+\\z", "");
        Matcher line = TEXT_LINE.matcher(text);
        List<String> words = line.lookingAt()
                ? findWords(TEXT_WORD, Shapes.removeIds(line.group()), MAX_TEXT_WORDS)
                : findWords(BINARY_WORD, text, MAX_BINARY_WORDS);
        return words.isEmpty()
                ? ServiceDelayed.OPAQUE_SHAPE
                : ServiceDelayed.OPAQUE_SHAPE + " " + String.join(" ", words);
    }

    private static List<String> findWords(Pattern word, String text, int maxCount) {
        return word.matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .limit(maxCount)
                .toList();
    }
}
