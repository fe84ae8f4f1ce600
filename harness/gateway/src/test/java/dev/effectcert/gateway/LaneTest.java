package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LaneTest {
    private final VertxInternal vertx = (VertxInternal) VertxRuntime.createVertx(1);
    private final ContextInternal context = vertx.createEventLoopContext();
    private final MemoryWriter writer = new MemoryWriter(context, 0);

    @AfterEach
    void closeVertx() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldStoreDeferredEventsBeforeTheNextRequestFlushOrSeal() {
        Lane lane = new Lane(writer, context.nettyEventLoop(), Duration.ofDays(10_000));
        lane.appendRecord(createRecord(0));
        CompletableFuture.runAsync(() -> {}, context.nettyEventLoop()).join();
        assertThat(writer.records).isEmpty();

        lane.appendToShard(0, createRecord(1), () -> {});
        lane.appendRecord(createRecord(2));
        lane.flushRecords().join();
        assertThat(writer.records).containsExactly(createRecord(0), createRecord(1), createRecord(2));

        lane.appendRecord(createRecord(3));
        lane.sealStreams().join();
        assertThat(writer.records).endsWith(createRecord(3));
    }

    @Test
    void shouldStoreAnEventThatNothingFollows() {
        Lane lane = new Lane(writer, context.nettyEventLoop(), Duration.ofMillis(10));
        for (int sequence = 0; sequence < 2; sequence++) {
            EvidenceRecord record = createRecord(sequence);
            lane.appendRecord(record);
            await().until(() -> writer.records.contains(record));
        }
    }

    private static EvidenceRecord createRecord(int sequence) {
        return new EvidenceRecord(new RecordId(0, sequence), 0, new AgentStalled(1));
    }
}
