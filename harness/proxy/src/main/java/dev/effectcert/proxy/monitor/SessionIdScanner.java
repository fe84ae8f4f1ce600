package dev.effectcert.proxy.monitor;

import io.netty.util.ByteProcessor;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/** Finds UUIDs and other runs of at least 16 hexadecimal digits. An id is the value of the last 16. */
final class SessionIdScanner implements ByteProcessor {
    private static final int MIN_DIGIT_COUNT = 16;
    private static final int BITS_PER_DIGIT = 4;
    static final int MAX_ID_COUNT = 16;

    private final Set<Long> ids = new HashSet<>();
    private long lastDigits;
    private int digitCount;

    @Override
    public boolean process(byte value) {
        if (HexFormat.isHexDigit(value)) {
            lastDigits = (lastDigits << BITS_PER_DIGIT) | HexFormat.fromHexDigit(value);
            digitCount++;
        } else if (value != '-') {
            endRun();
        }
        return true;
    }

    /** Ends a message, and returns its ids. */
    Set<Long> takeIds() {
        endRun();
        Set<Long> found = Set.copyOf(ids);
        ids.clear();
        return found;
    }

    private void endRun() {
        if (digitCount >= MIN_DIGIT_COUNT && ids.size() < MAX_ID_COUNT) {
            ids.add(lastDigits);
        }
        digitCount = 0;
    }
}
