package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.writer.RecordGroup;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LaneTest {
    private static final long IDLE_NS = Duration.ofMinutes(1).toNanos();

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

    @Test
    void shouldLeaveTheRoutineEventsOfAnIdleCellToTheNextCanary() throws Exception {
        Lane lane = new Lane(writer, context.nettyEventLoop(), Duration.ofMillis(1));
        List<EvidenceRecord> events = List.of(
                new EvidenceRecord(new RecordId(0, 0), IDLE_NS, new CanaryPlanted(0, 0, 2, 3)),
                createWatermark(1, IDLE_NS));
        events.forEach(lane::appendRecord);
        context.nettyEventLoop().schedule(() -> {}, 20, TimeUnit.MILLISECONDS).get();
        CompletableFuture.runAsync(() -> {}, context.nettyEventLoop()).join();
        assertThat(writer.records).isEmpty();

        lane.appendToShard(0, createRecord(2), () -> {});
        await().until(() -> writer.records.contains(createRecord(2)));
        assertThat(writer.records).containsExactly(events.getFirst(), events.getLast(), createRecord(2));
    }

    @Test
    void shouldStoreAWatermarkSoonAfterARequestWithoutWaitingForACanary() {
        Lane lane = new Lane(writer, context.nettyEventLoop(), Duration.ofMillis(1));
        RecordGroup request = new RecordGroup();
        request.addRecord(new EvidenceRecord(new RecordId(0, 0), IDLE_NS, new AgentStalled(1)));
        lane.appendGroup(request, () -> {});
        EvidenceRecord watermark =
                createWatermark(1, IDLE_NS + Duration.ofSeconds(3).toNanos());
        lane.appendRecord(watermark);

        await().until(() -> writer.records.contains(watermark));
    }

    @Test
    void shouldStoreTheWatermarksOfAnIdleCellWhoseCanariesFail() {
        Lane lane = new Lane(writer, context.nettyEventLoop(), Duration.ofMillis(1));
        for (int sequence = 0; sequence < Lane.MAX_ROUTINE_EVENTS; sequence++) {
            lane.appendRecord(createWatermark(sequence, IDLE_NS));
        }

        await().until(() -> writer.records.size() == Lane.MAX_ROUTINE_EVENTS);
    }

    private static EvidenceRecord createWatermark(int sequence, long timeNs) {
        return new EvidenceRecord(new RecordId(0, sequence), timeNs, new Watermark(0));
    }

    private static EvidenceRecord createRecord(int sequence) {
        return new EvidenceRecord(new RecordId(0, sequence), 0, new AgentStalled(1));
    }
}
