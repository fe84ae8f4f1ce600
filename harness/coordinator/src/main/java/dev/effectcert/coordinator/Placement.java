package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Assignment;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.transport.Address;
import java.time.Duration;
import java.util.List;

/**
 * Where a run executes, and its secret. It is stored with the run's registration, so any coordinator can resume it.
 *
 * @param shards the replicas of each witness shard
 */
public record Placement(String tokenKey, List<List<Address>> shards, List<Address> agents) {
    private static final DocumentFormat<Placement> FORMAT = new DocumentFormat<>(Placement.class, 1);

    public static Placement decodeJson(String json) {
        return FORMAT.decodeValue(json);
    }

    public String encodeJson() {
        return FORMAT.encodeValue(this);
    }

    Assignment createAssignment(
            RunDescription run, String scheduleDigest, int agentIndex, String buildDirectory, Duration outageTimeout) {
        return new Assignment(run, scheduleDigest, agentIndex, buildDirectory, tokenKey, shards, agents, outageTimeout);
    }

    @Override
    public String toString() {
        return "Placement[shards=" + shards + ", agents=" + agents + "]";
    }
}
