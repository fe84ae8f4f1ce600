package dev.effectcert.evidence.bundle;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.UnsupportedVersionException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code seals.json}. It commits to every other byte of the bundle, so its digest is the evidence digest.
 *
 * @param recordVersion the version of the records' encoding; null before format 3, which added those of cells
 * @param scheduleDigest null in format 1, which stored no schedule
 * @param seals the seals from the registry; a stream that could be neither closed nor recovered has none
 * @param exported the end of each stream file, which precedes the seal if the witness could not supply all batches
 * @param tasks null before format 5; otherwise they have all the streams
 */
record BundleIndex(
        int formatVersion,
        @Nullable Integer recordVersion,
        String runDigest,
        @Nullable String scheduleDigest,
        List<StreamSeal> seals,
        List<StreamSeal> exported,
        @Nullable List<TaskEntry> tasks) {

    record TaskEntry(
            int number,
            int agentCount,
            boolean hasMainDeployment,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasServiceAgent,
            List<StreamSeal> seals,
            List<StreamSeal> exported) {}

    static final int FORMAT_VERSION = 6;
    static final int RECORD_VERSION = 2;
    static final String SCHEDULE_FILE = "schedule.json";
    static final String INDEX_FILE = "seals.json";
    static final String RUN_FILE = "run.json";
    private static final int OLDEST_WRITTEN_VERSION = 3;

    /** A run that spans an upgrade is exported by a later release than the one that recorded it. */
    static int selectFormatVersion(String harnessVersion) {
        if (harnessVersion.matches("0\\.[123]\\..*")) {
            return OLDEST_WRITTEN_VERSION;
        }
        if (harnessVersion.startsWith("0.4.")) {
            return 4;
        }
        return harnessVersion.startsWith("0.5.") ? 5 : FORMAT_VERSION;
    }

    static String getFileName(StreamId stream) {
        return stream + ".stream";
    }

    static BundleIndex parseIndex(byte[] json) throws IOException {
        try {
            JsonNode tree = Json.MAPPER.readTree(json);
            int version = tree.path("formatVersion").asInt();
            if (version < 1 || version > FORMAT_VERSION) {
                throw new UnsupportedVersionException(INDEX_FILE + " has formatVersion " + version + ", but only 1 to "
                        + FORMAT_VERSION + " are supported");
            }
            BundleIndex index = Json.MAPPER.readValue(json, BundleIndex.class);
            if (!Arrays.equals(json, Json.encode(index))
                    || !tree.has("runDigest")
                    || (index.scheduleDigest == null) != (version == 1)
                    || !Objects.equals(index.recordVersion, version < 3 ? null : RECORD_VERSION)
                    || !hasCompleteSeals(tree)
                    || !tree.path("tasks").valueStream().allMatch(BundleIndex::hasCompleteSeals)) {
                throw new InvalidBundleException(INDEX_FILE + " was altered: it is not in canonical form");
            }
            return index;
        } catch (JacksonException e) {
            throw new InvalidBundleException(INDEX_FILE + " was altered: " + e.getOriginalMessage(), e);
        }
    }

    private static boolean hasCompleteSeals(JsonNode node) {
        return Stream.of("seals", "exported").allMatch(field -> node.has(field) && isComplete(node.path(field)));
    }

    private static boolean isComplete(JsonNode seals) {
        return seals.valueStream().allMatch(seal -> seal.has("stream") && seal.has("chainHash"));
    }

    /** The format decides whether the evidence is judged, so it must be that of the release that recorded it. */
    void checkFormatVersion(String harnessVersion) throws InvalidBundleException {
        if (Math.max(formatVersion, OLDEST_WRITTEN_VERSION) != selectFormatVersion(harnessVersion)) {
            throw new InvalidBundleException("%s was altered: harness %s did not write formatVersion %s"
                    .formatted(INDEX_FILE, harnessVersion, formatVersion));
        }
    }

    BundleIndex selectTask(TaskEntry task) {
        return new BundleIndex(
                formatVersion, recordVersion, runDigest, scheduleDigest, task.seals(), task.exported(), null);
    }

    Optional<StreamSeal> findSeal(StreamId stream) {
        return seals.stream().filter(seal -> seal.stream().equals(stream)).findFirst();
    }
}
