package dev.effectcert.coordinator;

import dev.effectcert.transport.Address;
import java.util.List;

/**
 * Where a run's evidence goes, and its secret. It is stored with the run's registration, so any coordinator can resume it.
 *
 * @param shards the replicas of each witness shard
 * @param agents those that hold the logs of a run from before version 0.5.0. The tasks of a later one name their agents
 */
public record Placement(String tokenKey, List<List<Address>> shards, List<Address> agents) {
    private static final DocumentFormat<Placement> FORMAT = new DocumentFormat<>(Placement.class, 1);

    public static Placement createForShards(String tokenKey, List<List<Address>> shards) {
        return new Placement(tokenKey, shards, List.of());
    }

    public static Placement decodeJson(String json) {
        return FORMAT.decodeValue(json);
    }

    public String encodeJson() {
        return FORMAT.encodeValue(this);
    }

    @Override
    public String toString() {
        return "Placement[shards=" + shards + "]";
    }
}
