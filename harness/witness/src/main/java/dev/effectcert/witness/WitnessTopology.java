package dev.effectcert.witness;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.witness.rpc.RemoteReplica;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.VertxScheduler;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The addresses of all witness nodes. Node {@code i} is replica {@code i % 3} of shard {@code i / 3}. */
public record WitnessTopology(List<Address> nodes) {
    public WitnessTopology {
        nodes = List.copyOf(nodes);
        if (nodes.isEmpty()
                || nodes.size() % ReplicaApi.REPLICA_COUNT != 0
                || Set.copyOf(nodes).size() != nodes.size()) {
            throw new IllegalArgumentException("each witness shard needs 3 distinct addresses, got " + nodes);
        }
    }

    public int getShardCount() {
        return nodes.size() / ReplicaApi.REPLICA_COUNT;
    }

    List<RemoteReplica> createReplicas(int shard, VertxScheduler scheduler, Credentials credentials) {
        return IntStream.range(shard * ReplicaApi.REPLICA_COUNT, (shard + 1) * ReplicaApi.REPLICA_COUNT)
                .mapToObj(nodeIndex -> new RemoteReplica(scheduler, credentials, nodes.get(nodeIndex), nodeIndex))
                .toList();
    }
}
