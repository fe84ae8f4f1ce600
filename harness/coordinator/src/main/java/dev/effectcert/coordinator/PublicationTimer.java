package dev.effectcert.coordinator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Times the consecutive steps from the seal to the published verdict. Confined to the run's thread. */
final class PublicationTimer {
    private static final String FILE_NAME = "publication.json";

    private final ObjectNode durations = Json.MAPPER.createObjectNode();
    private final long sealNs = System.nanoTime();
    private long stepEndNs = sealNs;

    /** {@code isResumed} says that another coordinator began the run, so the seal may precede this call. */
    PublicationTimer(boolean isResumed) {
        durations.put("resumed", isResumed);
    }

    void finishStep(String name) {
        long nowNs = System.nanoTime();
        durations.put(name + "Ms", TimeUnit.NANOSECONDS.toMillis(nowNs - stepEndNs));
        stepEndNs = nowNs;
    }

    void writeFile(Path logDirectory) throws IOException {
        durations.put("sealToPublishedMs", TimeUnit.NANOSECONDS.toMillis(stepEndNs - sealNs));
        Files.writeString(Files.createDirectories(logDirectory).resolve(FILE_NAME), durations + "\n");
    }
}
