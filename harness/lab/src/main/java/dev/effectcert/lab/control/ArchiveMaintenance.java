package dev.effectcert.lab.control;

import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.store.ArchiveStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps three copies of each archive that the lab needs, and none of a purged or expired one. Thread-safe. */
record ArchiveMaintenance(
        RunStore runs, BuildStore builds, ArchiveStore archives, Duration buildRetention, Path scratchDirectory) {
    /** Counts the archives of builds and results that have fewer than three reachable copies. */
    long countUnderReplicatedArchives() {
        return archives.countUnderReplicated(Stream.concat(
                        builds.listStoredDigests().stream(),
                        runs.listRuns().flatMap(EvidenceMonitor::listExpectedArchives))
                .collect(Collectors.toSet()));
    }

    void expireBuilds() {
        builds.expireBuilds(Instant.now().minus(buildRetention));
    }

    /**
     * The registry shares the archives' disks, and a restore of those undoes purges and expiries that this epoch remembers. So
     * it must confirm each one just before the deletion.
     */
    void maintainArchives() throws InterruptedException {
        Map<String, String> runIdsByPurgedDigest = new HashMap<>();
        runs.listRuns()
                .forEach(run ->
                        run.listPurgedArchives().forEach(digest -> runIdsByPurgedDigest.put(digest, run.getId())));
        archives.repairReplicas(
                digest -> {
                    String runId = runIdsByPurgedDigest.get(digest);
                    return runId == null ? builds.confirmExpiry(digest) : runs.confirmPurge(runId, digest);
                },
                scratchDirectory);
    }
}
