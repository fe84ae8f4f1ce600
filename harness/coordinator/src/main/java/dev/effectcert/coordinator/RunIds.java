package dev.effectcert.coordinator;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Generates run ids, which sort by time. */
public final class RunIds {
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);
    // A counter, so that the ids of one process differ for certain.
    private static final AtomicInteger SUFFIX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    private RunIds() {}

    public static String generateId() {
        return "%s-%06x".formatted(TIMESTAMP.format(Instant.now()), SUFFIX.incrementAndGet() & 0xff_ffff);
    }
}
