package dev.effectcert.bench;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessTopology;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Measures running witness nodes through a gateway in this process.
 *
 * @param faultTargets the processes of one shard; empty if they are not children of this process
 */
public record WitnessBenchmark(List<List<Address>> shards, Credentials credentials, List<ProcessGroup> faultTargets) {
    private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(30);

    /** Exports the evidence into {@code directory}. Once that has passed the check, the nodes delete their copies. */
    public LoadResult measureLoad(Workload workload, LoadSpec spec, Path directory)
            throws IOException, InterruptedException {
        GatewayConfig config = GatewayStore.createConfig(workload, spec, shards, credentials);
        RunDescription run = config.run();
        Vertx vertx = VertxRuntime.createVertx(spec.laneCount());
        WitnessClient witness = new WitnessClient(
                vertx,
                credentials,
                new WitnessTopology(shards.stream().flatMap(List::stream).toList()));
        try (GatewayStore store = new GatewayStore(
                HttpGateway.start(config, new GatewayHooks() {}),
                workload,
                spec,
                seals -> witness.exportBundle(run, seals, directory.resolve("evidence"), WITNESS_TIMEOUT))) {
            store.awaitQuorum();
            LoadResult result = LoadBenchmark.measureStore(store, workload, spec, () -> faultTargets);
            witness.deleteRun(run.runId(), WITNESS_TIMEOUT);
            return result;
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }
}
