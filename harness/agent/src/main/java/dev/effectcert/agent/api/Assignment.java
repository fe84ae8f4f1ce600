package dev.effectcert.agent.api;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * One agent's part in a run.
 *
 * @param scheduleDigest that of the schedule which the run is judged against; an agent that draws another refuses
 * @param buildDirectory the absolute path, on the agent's machine, of the directory that holds the manifest
 * @param tokenKey the secret key of the run's step tokens
 * @param shards the replicas of each witness shard
 * @param agents every agent of the run by index, this one included
 * @param outageTimeout how long another agent may be unreachable before this one fails the run
 */
public record Assignment(
        RunDescription run,
        String scheduleDigest,
        int agentIndex,
        String buildDirectory,
        String tokenKey,
        List<List<Address>> shards,
        List<Address> agents,
        Duration outageTimeout) {

    public Assignment {
        if (agents.size() != run.agentCount() || shards.size() != run.shardCount()) {
            throw new IllegalArgumentException("expected %d agents and %d shards, got %d and %d"
                    .formatted(run.agentCount(), run.shardCount(), agents.size(), shards.size()));
        }
        Objects.checkIndex(agentIndex, agents.size());
    }

    @Override
    public String toString() {
        return "Assignment[runId=" + run.runId() + ", agentIndex=" + agentIndex + "]";
    }
}
