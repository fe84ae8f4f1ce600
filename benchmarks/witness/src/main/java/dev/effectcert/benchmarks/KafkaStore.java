package dev.effectcert.benchmarks;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.bench.EffectChecker;
import dev.effectcert.bench.EffectStore;
import dev.effectcert.protocol.Json;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.transport.Address;
import io.vertx.core.Context;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine.Option;

/**
 * Kafka as a peer: one record for each effect, batched by the producer, and acknowledged once the in-sync replicas have
 * fsynced it. Confined to one thread.
 */
final class KafkaStore implements EffectStore {
    private static final String TOPIC = "effects";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** The defaults gave the highest throughput; see journal/witness-rival.md. */
    static final class Tuning {
        @Option(names = "--kafka-partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        int partitionCount = 1;

        @Option(names = "--kafka-producers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        int producerCount = 1;

        @Option(names = "--kafka-producer", paramLabel = "KEY=VALUE", description = "Overrides a producer property.")
        Map<String, String> producerProperties = new HashMap<>();

        @Option(names = "--kafka-broker", paramLabel = "KEY=VALUE", description = "Overrides a broker property.")
        List<String> brokerProperties = new ArrayList<>();
    }

    private final Tuning tuning;
    private final Map<String, Object> clientConfig;
    private final Map<Integer, KafkaProducer<byte[], byte[]>> producers = new HashMap<>();

    KafkaStore(Servers servers, Tuning tuning) throws IOException, InterruptedException {
        this.tuning = tuning;
        clientConfig = Map.of("bootstrap.servers", Servers.joinAddresses("%2$s", startBrokers(servers, tuning)));
        try (Admin admin = Admin.create(clientConfig)) {
            long deadlineNs = System.nanoTime() + Servers.START_TIMEOUT.toNanos();
            while (admin.describeCluster().nodes().get().size() < Servers.REPLICA_COUNT
                    && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(POLL_INTERVAL);
            }
            // Each flush also syncs the memory-mapped indexes, unless a long interval leaves them clean.
            NewTopic topic = new NewTopic(TOPIC, tuning.partitionCount, (short) Servers.REPLICA_COUNT)
                    .configs(Map.of(
                            "flush.messages",
                            "1",
                            "min.insync.replicas",
                            "2",
                            "index.interval.bytes",
                            String.valueOf(64 << 20)));
            admin.createTopics(List.of(topic)).all().get();
        } catch (ExecutionException e) {
            throw new BenchmarkException("Kafka did not start: " + e.getCause(), e);
        }
    }

    @Override
    public EffectStore.Client openClient(Context context, int loop) {
        KafkaProducer<byte[], byte[]> producer =
                producers.computeIfAbsent(loop % tuning.producerCount, _ -> createProducer());
        return effect -> {
            CompletableFuture<Void> ack = new CompletableFuture<>();
            var _ = producer.send(
                    new ProducerRecord<>(TOPIC, loop % tuning.partitionCount, null, Json.encode(effect)),
                    (_, failure) -> {
                        if (failure == null) {
                            ack.complete(null);
                        } else {
                            ack.completeExceptionally(failure);
                        }
                    });
            return ack;
        };
    }

    @Override
    public void readEffects(EffectChecker checker) {
        producers.values().forEach(KafkaProducer::close);
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(clientConfig, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = IntStream.range(0, tuning.partitionCount)
                    .mapToObj(index -> new TopicPartition(TOPIC, index))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            consumer.endOffsets(partitions).forEach((partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                    consumer.poll(POLL_INTERVAL).forEach(record -> PeerRecords.checkRecord(checker, record.value()));
                }
            });
        }
    }

    private KafkaProducer<byte[], byte[]> createProducer() {
        Map<String, Object> config = new HashMap<>(clientConfig);
        config.putAll(Map.of("acks", "all", "linger.ms", 0, "batch.size", 1_000_000, "buffer.memory", 256L << 20));
        // A broker serves one request of a connection at a time, so more in flight only make the batches smaller.
        config.put("max.in.flight.requests.per.connection", 1);
        config.putAll(tuning.producerProperties);
        KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        // The first send would otherwise block its event loop on the topic's metadata.
        producer.partitionsFor(TOPIC);
        return producer;
    }

    private static List<Address> startBrokers(Servers servers, Tuning tuning) throws IOException {
        List<Address> brokers = servers.reserveAddresses();
        List<Address> controllers = servers.reserveAddresses();
        String clusterId = Uuid.randomUuid().toString();
        for (int index = 0; index < Servers.REPLICA_COUNT; index++) {
            String name = "kafka-" + index;
            Path configFile = Files.writeString(servers.getDirectory().resolve(name + ".properties"), """
                    process.roles=broker,controller
                    node.id=%d
                    log.dirs=%s
                    listeners=PLAINTEXT://%s,CONTROLLER://%s
                    controller.listener.names=CONTROLLER
                    controller.quorum.voters=%s
                    num.replica.fetchers=4
                    socket.send.buffer.bytes=-1
                    socket.receive.buffer.bytes=-1
                    replica.socket.receive.buffer.bytes=-1
                    %s
                    """.formatted(
                            index,
                            name,
                            brokers.get(index),
                            controllers.get(index),
                            Servers.joinAddresses("%d@%s", controllers),
                            String.join("\n", tuning.brokerProperties)));
            ProcessGroup format = servers.startJava(
                    name + "-format",
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=" + clusterId,
                    "--config=" + configFile);
            if (format.onExit().join() != 0) {
                throw new BenchmarkException("cannot format the storage of " + configFile);
            }
            servers.startJava(name, "kafka.Kafka", configFile.toString());
        }
        return brokers;
    }
}
