package dev.effectcert.coordinator;

import dev.effectcert.agent.api.AgentClient;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.event.RunEvent;
import org.jspecify.annotations.Nullable;

/** One agent of a run, with the clock marker that its next poll carries. Polls do not overlap. */
final class AgentHandle {
    private final int index;
    private final AgentClient client;
    private final long epoch;
    private volatile RunEvent.@Nullable ClockMarker previousPoll;

    private volatile boolean isSilent;

    AgentHandle(int index, AgentClient client, long epoch) {
        this.index = index;
        this.client = client;
        this.epoch = epoch;
    }

    int getIndex() {
        return index;
    }

    AgentClient getClient() {
        return client;
    }

    /** Returns whether the last call timed out without any response. */
    boolean isSilent() {
        return isSilent;
    }

    void setSilent(boolean isSilent) {
        this.isSilent = isSilent;
    }

    Progress pollProgress() {
        long sentNs = System.nanoTime();
        Progress progress = client.pollProgress(previousPoll);
        previousPoll = new RunEvent.ClockMarker(epoch, sentNs, progress.agentNs(), System.nanoTime());
        return progress;
    }
}
