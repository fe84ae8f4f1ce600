package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.registry.RegistryClient;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How many bytes of each of a run's streams the witness must hold. The registry keeps them, so a restore of their shard does not change them. */
public record StreamSizes(List<StreamSize> streams) {
    private static final String KEY_PREFIX = "lab-streams/";
    private static final DocumentFormat<StreamSizes> FORMAT = new DocumentFormat<>(StreamSizes.class, 1);

    public record StreamSize(StreamId stream, long byteCount) {}

    public static void storeSizes(RegistrySession session, String runId, Map<StreamId, Long> byteCounts) {
        List<StreamSize> streams = byteCounts.entrySet().stream()
                .map(entry -> new StreamSize(entry.getKey(), entry.getValue()))
                .toList();
        // An earlier attempt to publish may have archived other streams.
        session.replaceValue(KEY_PREFIX + runId, FORMAT.encodeValue(new StreamSizes(streams)));
    }

    /** Of a run from before version 0.4.0, it is known only that each closed stream has a first byte. */
    public static Map<StreamId, Long> loadSizes(RegistrySession session, RegistryClient registry, String runId) {
        return session.readValue(KEY_PREFIX + runId, FORMAT)
                .map(sizes -> sizes.streams().stream())
                .orElseGet(() -> selectStreams(registry.getSeals(runId).orElse(List.of())).stream()
                        .map(stream -> new StreamSize(stream, 1)))
                .collect(Collectors.toMap(StreamSize::stream, StreamSize::byteCount));
    }

    private static List<StreamId> selectStreams(List<StreamSeal> seals) {
        return seals.stream()
                .filter(StreamSeal::closedByWriter)
                .map(StreamSeal::stream)
                .toList();
    }
}
