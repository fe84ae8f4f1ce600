package dev.effectcert.agent.api;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.transport.Address;
import java.time.Duration;
import java.util.List;

/**
 * What an agent needs for any task of a run.
 *
 * @param scheduleDigest that of the schedule which the run is judged against; an agent that draws another refuses
 * @param buildDirectory the absolute path, on the agent's machine, of the directory that holds the manifest
 * @param tokenKey the secret key of the run's step tokens
 * @param shards the replicas of each witness shard
 * @param outageTimeout how long another agent or the witness may be unreachable before a task fails
 */
public record RunAssignment(
        RunDescription run,
        String scheduleDigest,
        String buildDirectory,
        String tokenKey,
        List<List<Address>> shards,
        Duration outageTimeout) {
    public RunAssignment {
        if (shards.size() != run.shardCount()) {
            throw new IllegalArgumentException("expected %d shards, got %d".formatted(run.shardCount(), shards.size()));
        }
    }

    @Override
    public String toString() {
        return "RunAssignment[runId=" + run.runId() + "]";
    }
}
