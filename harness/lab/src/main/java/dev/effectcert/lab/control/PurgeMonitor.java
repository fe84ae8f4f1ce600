package dev.effectcert.lab.control;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.transport.Address;
import dev.effectcert.witness.reader.StreamInspector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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

    /** Checks the runs only if all those witnesses respond, and one has restarted since the last check. */
    void repeatPurges() throws IOException {
        Set<String> instanceIds = lab.rollbacks().listInstanceIds(witnesses);
        if (instanceIds.size() < witnesses.size() || instanceIds.equals(checkedInstanceIds)) {
            return;
        }
        try (StreamInspector inspector = lab.bundles().witness().openInspector()) {
            for (RunRecord run : lab.store().listRuns().toList()) {
                if (run.archives().evidencePurged()
                        && hasStream(run.getId(), inspector)
                        && lab.store().confirmPurge(run.getId())) {
                    lab.bundles().deleteStreams(lab.loadStreamSizes(run.getId()).keySet());
                }
            }
        }
        checkedInstanceIds = instanceIds;
    }

    private boolean hasStream(String runId, StreamInspector inspector) throws IOException {
        for (Map.Entry<String, Map<StreamId, Long>> task :
                lab.loadStreamSizes(runId).entrySet()) {
            for (StreamId stream : task.getValue().keySet()) {
                if (stream.shard() > 0 && inspector.hasStreams(task.getKey(), Map.of(stream, 1L))) {
                    return true;
                }
            }
        }
        return false;
    }
}
