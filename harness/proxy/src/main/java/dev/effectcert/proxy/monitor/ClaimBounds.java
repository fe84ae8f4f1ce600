package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;

/**
 * Records the earliest time at which one incarnation can have claimed each workflow, and each later message that names it
 * after a silence or a long wait. Confined to its event loop.
 */
final class ClaimBounds {
    /** Bounds the evidence of a periodic scan that names every workflow. */
    private static final int MAX_SILENCES = 8;

    private final Sender sender;
    private final Recorder recorder;
    private final long silenceNs;
    private final IntObjectMap<WorkflowIdPeriod> workflowIdPeriods = new IntObjectHashMap<>();

    private static final class WorkflowIdPeriod {
        long boundNs = Long.MAX_VALUE;
        long lastMessageNs;
        int recordCount;
        int slowReplyCount;
    }

    ClaimBounds(Sender sender, Recorder recorder, Duration silence) {
        this.sender = sender;
        this.recorder = recorder;
        silenceNs = silence.toNanos();
    }

    /** Notes a message that names {@code workflow}, and that can report a grant from {@code boundNs} on. */
    void noteMessage(long workflow, long boundNs) {
        if (workflow > Integer.MAX_VALUE) {
            return;
        }
        WorkflowIdPeriod period = workflowIdPeriods.computeIfAbsent((int) workflow, _ -> new WorkflowIdPeriod());
        long nowNs = recorder.getTimeNs();
        boolean endsSilence = boundNs - period.lastMessageNs >= silenceNs && period.recordCount <= MAX_SILENCES;
        boolean movesBound = boundNs < period.boundNs || endsSilence;
        boolean isSlowReply = nowNs - boundNs >= silenceNs && period.slowReplyCount < WorkflowNamed.MAX_SLOW_REPLIES;
        if (movesBound || isSlowReply) {
            period.recordCount += movesBound ? 1 : 0;
            period.slowReplyCount += isSlowReply ? 1 : 0;
            recorder.recordEvent(new WorkflowNamed((int) workflow, sender, nowNs - boundNs));
        }
        period.boundNs = Math.min(period.boundNs, boundNs);
        period.lastMessageNs = nowNs;
    }
}
