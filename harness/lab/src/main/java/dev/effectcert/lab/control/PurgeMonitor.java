package dev.effectcert.lab.control;

import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Deletes the purged streams that a restore of a later shard brings back, since only its own disks held their tombstones. Thread-safe. */
final class PurgeMonitor {
    private final LabContext lab;
    private final List<Address> witnesses;
    private volatile Set<String> checkedInstanceIds = Set.of();

    PurgeMonitor(LabContext lab) {
        this.lab = lab;
        witnesses = lab.config().listShardAddresses().stream()
                .skip(1)
                .flatMap(List::stream)
                .toList();
    }

    /** Repeats the deletions only if all those witnesses respond, and one has restarted since the last check. */
    void repeatPurges() throws IOException {
        Set<String> instanceIds = lab.rollbacks().listInstanceIds(witnesses);
        if (instanceIds.size() < witnesses.size() || instanceIds.equals(checkedInstanceIds)) {
            return;
        }
        for (RunRecord run : lab.store().listRuns().toList()) {
            if (run.archives().evidencePurged() && lab.store().confirmPurge(run.getId())) {
                lab.bundles().deleteStreams(run.getId());
            }
        }
        checkedInstanceIds = instanceIds;
    }
}
