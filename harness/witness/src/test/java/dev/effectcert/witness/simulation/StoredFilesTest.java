package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.StreamKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredFilesTest {
    private static final int STREAM_COUNT = 50;

    /** A replica lists and loads each of these files when it starts. */
    @Test
    void knownIssueFinishedRunKeepsAFileForEachStream() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1);
        cluster.clock.runFor(Duration.ofSeconds(5).toNanos());
        List<StreamKey> keys = IntStream.range(0, STREAM_COUNT)
                .mapToObj(lane -> new StreamKey(SimulatedCluster.RUN_ID, new StreamId(0, lane, 0)))
                .toList();
        for (StreamKey key : keys) {
            Batch batch = new HashChain(key.runId(), key.stream()).createCloseBatch(1);
            cluster.nodes.forEach(node -> {
                var _ = node.replica.appendBatch(key, batch);
            });
        }

        cluster.clock.runFor(Duration.ofMinutes(10).toNanos());

        SimulatedNode node = cluster.nodes.getFirst();
        assertThat(keys)
                .allMatch(key -> node.replica.describeStream(key).resultNow().containsOffset(0));
        assertThatThrownBy(() ->
                        assertThat(node.disk.listFiles()).as("files of the run").hasSizeLessThan(STREAM_COUNT))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("files of the run");
    }
}
