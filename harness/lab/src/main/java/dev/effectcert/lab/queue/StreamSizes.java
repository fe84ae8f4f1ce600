package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.registry.RegistryClient;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The sizes of a run's complete streams. The registry keeps them, so a restore of their shard does not change them. */
public record StreamSizes(List<StreamSize> streams) {
    private static final String KEY_PREFIX = "lab-streams/";
    private static final DocumentFormat<StreamSizes> FORMAT = new DocumentFormat<>(StreamSizes.class, 1);

    public record StreamSize(StreamId stream, long byteCount) {}

    public static void storeSizes(RegistrySession session, Bundle evidence, List<StreamSeal> seals) throws IOException {
        List<StreamSize> streams = new ArrayList<>();
        for (StreamId stream : selectStreams(seals)) {
            streams.add(new StreamSize(stream, Files.size(evidence.getStreamPath(stream))));
        }

        // An earlier attempt to publish may have archived other streams.
        session.replaceValue(KEY_PREFIX + evidence.getRun().runId(), FORMAT.encodeValue(new StreamSizes(streams)));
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
