package dev.effectcert.cli.offline;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.protocol.Json;
import java.util.List;
import java.util.stream.Stream;

/** Initializes what reading a bundle needs on other threads, while the main thread spends 0.2 s on starting picocli. */
public final class EvidenceWarmup {
    private static final List<String> COMMANDS = List.of("explain", "verify");
    /** Past the threshold at which C2 compiles the SHA-256 and CRC-32C intrinsics. */
    private static final int BATCH_COUNT = 10_000;

    private EvidenceWarmup() {}

    public static void startForCommand(String... arguments) {
        if (arguments.length > 0 && COMMANDS.contains(arguments[0])) {
            Thread.ofPlatform().daemon().start(EvidenceWarmup::createJsonMappings);
            Thread.ofPlatform().daemon().start(EvidenceWarmup::hashBatches);
        }
    }

    private static void createJsonMappings() {
        Json.MAPPER.readerFor(RunDescription.class);
        Json.MAPPER.writerFor(StreamSeal.class);
        for (Class<?> category : Event.class.getPermittedSubclasses()) {
            Stream.of(category.getPermittedSubclasses()).forEach(Json.MAPPER::readerFor);
        }
        // System.exit looks for a logging provider, which opens every jar.
        System.getLogger(Runtime.class.getName());
    }

    private static void hashBatches() {
        HashChain chain = new HashChain("warmup", new StreamId(0, 0, 0));
        for (int index = 0; index < BATCH_COUNT; index++) {
            chain.createBatch(0, List.of());
        }
    }
}
