package dev.effectcert.benchmarks;

import dev.effectcert.bench.GatewayStore;
import dev.effectcert.bench.LoadBenchmark;
import dev.effectcert.bench.LoadResult;
import dev.effectcert.bench.LoadSpec;
import dev.effectcert.bench.Workload;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.GatewayHooks;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.transport.Credentials;
import dev.effectcert.witness.rpc.BatchAppender;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.VertxScheduler;
import dev.effectcert.witness.rpc.Vote;
import dev.effectcert.witness.writer.EvidenceWriter;
import dev.effectcert.witness.writer.QuorumWriter;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The rival witness: a Raft group for each shard, behind the product's gateway and writer. Each batch is one entry, and
 * a lane still moves away from a slow shard. It has no fencing, repair or snapshots. Confined to one thread.
 */
final class RaftWitness {
    private final Path directory;
    private final List<RaftGroup> groups = new ArrayList<>();

    RaftWitness(Servers servers, int shardCount) throws IOException {
        directory = servers.getDirectory();
        for (int shard = 0; shard < shardCount; shard++) {
            groups.add(new RaftGroup(servers, "shard" + shard));
        }
        groups.forEach(RaftGroup::awaitLeader);
    }

    LoadResult measureLoad(Workload workload, LoadSpec spec) throws IOException, InterruptedException {
        GatewayConfig config = GatewayStore.createConfig(
                workload,
                spec,
                groups.stream().map(RaftGroup::getClientAddresses).toList(),
                Credentials.generateRandom());
        RunDescription run = config.run();
        Gateway gateway =
                new HttpGateway(config, new GatewayHooks() {}, (context, lane) -> openWriter(run, context, lane));
        try (GatewayStore store = new GatewayStore(gateway, workload, spec, seals -> exportBundle(run, seals))) {
            return LoadBenchmark.measureStore(store, workload, spec, groups.getFirst()::listLeaderFirst);
        }
    }

    private EvidenceWriter openWriter(RunDescription run, Context context, int lane) {
        List<List<GroupAppender>> shards = groups.stream()
                .map(group -> Collections.nCopies(
                        Servers.REPLICA_COUNT, new GroupAppender(group.createClient(context), lane)))
                .toList();
        return QuorumWriter.start(
                new QuorumWriter.Identity(run.runId(), 0, lane, 1),
                shards,
                lane % groups.size(),
                new VertxScheduler(context),
                () -> {});
    }

    private Bundle exportBundle(RunDescription run, List<StreamSeal> seals) throws IOException {
        return new BundleWriter(directory.resolve("evidence"), run).writeSealed(seals, (chain, _, sink) -> {
            groups.get(chain.getStream().shard()).readEntries(bytes -> {
                Buffer entry = Buffer.buffer(bytes);
                // A batch starts with its offset, by which a resent one is skipped.
                if (entry.getInt(0) == chain.getStream().lane()
                        && entry.getLong(Integer.BYTES) == chain.getEndOffset()) {
                    Batch batch = Batch.parseBatches(entry.getBytes(Integer.BYTES, bytes.length), chain.getEndOffset())
                            .getFirst();
                    chain.verifyBatch(batch);
                    sink.acceptBatch(batch);
                }
            });
        });
    }

    /** Stands for all three replicas: the writer's three calls for a batch share one entry, whose commit is their vote. */
    private static final class GroupAppender implements BatchAppender {
        private static final Vote COMMITTED = new Vote(true, List.of(0L, 0L, 0L));

        private final RaftClient client;
        private final int lane;
        private long latestOffset = -1;
        private CompletableFuture<Vote> latestVote = new CompletableFuture<>();

        GroupAppender(RaftClient client, int lane) {
            this.client = client;
            this.lane = lane;
        }

        @Override
        public CompletableFuture<Vote> appendBatch(StreamKey key, Batch batch) {
            if (batch.getOffset() != latestOffset) {
                latestOffset = batch.getOffset();
                byte[] entry = ByteBuffer.allocate(Integer.BYTES + batch.getBytes().length)
                        .putInt(lane)
                        .put(batch.getBytes())
                        .array();
                latestVote = client.appendEntry(entry).thenApply(_ -> COMMITTED);
            }
            return latestVote;
        }
    }
}
