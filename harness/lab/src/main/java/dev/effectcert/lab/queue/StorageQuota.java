package dev.effectcert.lab.queue;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.StorageUsage;
import dev.effectcert.transport.HttpStatusException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Bounds the bytes of each team's archives. Results are never refused, so accepted runs can exceed the limit. Thread-safe. */
public final class StorageQuota {
    // Each build also leaves documents in the registry, which deletes nothing.
    private static final long MIN_BUILD_BYTES = 16 << 20;

    private final RunStore runs;
    private final BuildStore builds;
    private final long limitBytes;

    public StorageQuota(RunStore runs, BuildStore builds, long limitBytes) {
        this.runs = runs;
        this.builds = builds;
        this.limitBytes = limitBytes;
    }

    /** Lists the teams that have builds or runs, by name. */
    public List<StorageUsage> listUsage() {
        Map<String, Long> buildBytes = builds.sumBytesByTeam();
        return Stream.concat(buildBytes.keySet().stream(), runs.getResultBytesByTeam().keySet().stream())
                .distinct()
                .sorted()
                .map(team -> getUsage(team, buildBytes))
                .toList();
    }

    /** Throws status 507 if {@code addedBytes} more would exceed the team's limit. */
    public void requireSpace(String team, long addedBytes) {
        StorageUsage usage = getUsage(team, builds.sumBytesByTeam());
        long totalBytes = usage.buildBytes() + usage.resultBytes() + addedBytes;
        if (totalBytes > limitBytes) {
            throw new HttpStatusException(
                    507,
                    ("team %s needs %s MiB, of which %s MiB are results, but limits.storageMibPerTeam is %s; "
                                    + "unused builds expire after limits.buildRetention, and the admin's \"lab purge\" frees results")
                            .formatted(
                                    team,
                                    Math.ceilDiv(totalBytes, 1 << 20),
                                    usage.resultBytes() >> 20,
                                    limitBytes >> 20));
        }
    }

    /** Calls are serial, so that concurrent uploads cannot exceed the limit together. */
    public synchronized void reserveArchive(String team, Build build, long byteCount) {
        long countedBytes = Math.max(byteCount, MIN_BUILD_BYTES);
        if (!builds.hasArchive(build.archiveDigest())) {
            requireSpace(team, countedBytes);
        }
        builds.reserveArchive(team, build, countedBytes);
    }

    private StorageUsage getUsage(String team, Map<String, Long> buildBytes) {
        return new StorageUsage(
                team,
                buildBytes.getOrDefault(team, 0L),
                runs.getResultBytesByTeam().getOrDefault(team, 0L),
                limitBytes);
    }
}
