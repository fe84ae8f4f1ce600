package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/** Records the earliest time at which one incarnation can have claimed each workflow. Confined to its event loop. */
final class ClaimBounds {
    private final Sender sender;
    private final Recorder recorder;
    private final IntObjectMap<Long> boundsNs = new IntObjectHashMap<>();

    ClaimBounds(Sender sender, Recorder recorder) {
        this.sender = sender;
        this.recorder = recorder;
    }

    /** Notes a message that names {@code workflow}, and that can report a grant from {@code boundNs} on. */
    void noteMessage(long workflow, long boundNs) {
        if (workflow > Integer.MAX_VALUE) {
            return;
        }
        Long previousNs = boundsNs.get((int) workflow);
        if (previousNs == null || boundNs < previousNs) {
            boundsNs.put((int) workflow, Long.valueOf(boundNs));
            recorder.recordEvent(new WorkflowNamed((int) workflow, sender, recorder.getTimeNs() - boundNs));
        }
    }
}
