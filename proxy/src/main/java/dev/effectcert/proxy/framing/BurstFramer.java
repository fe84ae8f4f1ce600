package dev.effectcert.proxy.framing;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Frames an unknown protocol: a request is pending from the first client byte after the last server byte. */
final class BurstFramer implements Framer {
    private static final int MAX_PREFIX_BYTES = 256;
    /** A shorter first read may be only a length field, so the next read is added to it. */
    private static final int MIN_PREFIX_BYTES = 16;

    private static final int MAX_TEXT_WORDS = 8;
    private static final int MAX_BINARY_WORDS = 3;
    private static final Pattern TLS_RECORD = Pattern.compile("[\\x14-\\x17]\\x03[\\x00-\\x04]");
    private static final Pattern TEXT_LINE = Pattern.compile("\\s*+[\\t\\P{Cntrl}]{4,}+(?=\\r?\\n|\\z)");
    private static final Pattern TEXT_WORD = Pattern.compile("\\p{Alpha}[\\p{Alpha}_]*");
    /** Counters and hexadecimal ids rarely contain such a sequence. */
    private static final Pattern BINARY_WORD = Pattern.compile("(?=[a-f]*[g-z])[a-z]{4,}");

    private final PendingRequests pending;

    BurstFramer(PendingRequests pending) {
        this.pending = pending;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        Request request = pending.getOldest();
        if (request == null) {
            pending.startRequest(new Request(BurstFramer::computeShape, copyPrefix(data), /* isFramed= */ false));
        } else if (request.getText().length < MIN_PREFIX_BYTES) {
            request.setText(copyPrefix(Unpooled.copiedBuffer(request.getText(), copyPrefix(data))));
        }
        return true;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        pending.endAllRequests();
        return true;
    }

    private static byte[] copyPrefix(ByteBuf data) {
        return ByteBufUtil.getBytes(data, data.readerIndex(), Math.min(data.readableBytes(), MAX_PREFIX_BYTES));
    }

    private static String computeShape(String prefix) {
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
