package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Json;
import dev.effectcert.registry.RegistryClient;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes of each of a run's streams the witness must hold. The registry keeps them, so a restore of their shard does not change them.
 *
 * @param streams those of a run from before version 0.5.0
 * @param compressedTasks gzipped JSON, since a run can have thousands of tasks
 */
public record StreamSizes(
        List<StreamSize> streams, @Nullable String compressedTasks) {
    private static final String KEY_PREFIX = "lab-streams/";
    private static final DocumentFormat<StreamSizes> FORMAT = new DocumentFormat<>(StreamSizes.class, 1, 2);

    public record StreamSize(StreamId stream, long byteCount) {}

    record TaskSizes(String runId, List<StreamSize> streams) {}

    /** The keys of {@code byteCountsByTask} are the ids under which the witness has the run's tasks. */
    public static void storeSizes(
            RegistrySession session, String runId, Map<String, Map<StreamId, Long>> byteCountsByTask)
            throws IOException {
        List<TaskSizes> tasks = new ArrayList<>();
        new TreeMap<>(byteCountsByTask)
                .forEach((taskRunId, byteCounts) -> tasks.add(new TaskSizes(
                        taskRunId,
                        byteCounts.entrySet().stream()
                                .map(entry -> new StreamSize(entry.getKey(), entry.getValue()))
                                .toList())));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(Json.encode(tasks));
        }
        StreamSizes sizes = new StreamSizes(List.of(), Base64.getEncoder().encodeToString(bytes.toByteArray()));
        // An earlier attempt to publish may have archived other streams.
        session.replaceValue(KEY_PREFIX + runId, FORMAT.encodeValue(sizes));
    }

    /**
     * Returns mutable maps, with an entry for {@code runId} itself too. Of a run from before version 0.4.0, it is known only that
     * each closed stream has a first byte.
     */
    public static Map<String, Map<StreamId, Long>> loadSizes(
            RegistrySession session, RegistryClient registry, String runId) throws IOException {
        StreamSizes sizes = session.readValue(KEY_PREFIX + runId, FORMAT)
                .orElseGet(() -> new StreamSizes(
                        registry.getSeals(runId).orElse(List.of()).stream()
                                .filter(StreamSeal::closedByWriter)
                                .map(seal -> new StreamSize(seal.stream(), 1))
                                .toList(),
                        null));
        Map<String, Map<StreamId, Long>> byteCountsByTask = new HashMap<>(Map.of(runId, indexSizes(sizes.streams)));
        if (sizes.compressedTasks != null) {
            try (InputStream input = new GZIPInputStream(
                    new ByteArrayInputStream(Base64.getDecoder().decode(sizes.compressedTasks)))) {
                for (TaskSizes task : Json.decode(input.readAllBytes(), TaskSizes[].class)) {
                    byteCountsByTask.put(task.runId(), indexSizes(task.streams()));
                }
            }
        }
        return byteCountsByTask;
    }

    private static Map<StreamId, Long> indexSizes(List<StreamSize> streams) {
        return streams.stream()
                .collect(Collectors.toMap(StreamSize::stream, StreamSize::byteCount, Math::max, HashMap::new));
    }
}
