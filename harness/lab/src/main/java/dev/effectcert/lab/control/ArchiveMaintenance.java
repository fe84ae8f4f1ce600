package dev.effectcert.lab.control;

import dev.effectcert.lab.queue.RunRecord;
import java.time.Instant;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps three copies of each archive that the lab needs, and none of a purged or expired one. Thread-safe. */
record ArchiveMaintenance(LabContext lab) {
    /** Counts the archives of builds and results that have fewer than three reachable copies. */
    long countUnderReplicatedArchives() {
        return lab.archives()
                .countUnderReplicated(collectDigests(lab.builds().listStoredDigests(), RunRecord::listStoredArchives));
    }

    /** Neither a purge nor an expiry is ever undone, so a deposed coordinator deletes nothing that is needed. */
    void maintainArchives() throws InterruptedException {
        if (lab.rollbacks().findProblem().isPresent()) {
            return;
        }
        lab.builds().expireBuilds(Instant.now().minus(lab.config().limits().buildRetention()));
        lab.archives()
                .repairReplicas(
                        collectDigests(lab.builds().listExpiredDigests(), RunRecord::listPurgedArchives),
                        lab.scratchDirectory());
    }

    private Set<String> collectDigests(Set<String> buildDigests, Function<RunRecord, Stream<String>> runDigests) {
        return Stream.concat(buildDigests.stream(), lab.store().listRuns().flatMap(runDigests))
                .collect(Collectors.toSet());
    }
}
