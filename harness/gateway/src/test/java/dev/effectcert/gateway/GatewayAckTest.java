package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.protocol.Routes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayAckTest extends GatewayFixture {
    private final AtomicInteger heldCount = new AtomicInteger();

    private final BlockingQueue<PendingResponse> heldResponses = new LinkedBlockingQueue<>();
    private final BlockingQueue<Object> notifications = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> eventLoopRelease = new CompletableFuture<>();

    @BeforeEach
    void startGatewayWithHooks() throws IOException {
        startGateway(new GatewayHooks() {
            @Override
            public void onAttemptStored(Attempt attempt, PendingResponse ack) {
                switch (attempt.deliveryId()) {
                    case "held" -> heldResponses.add(ack);
                    case "failing" -> throw new IllegalStateException("hook defect");
                    case "blocking" ->
                        eventLoopRelease
                                .completeOnTimeout(null, 700, TimeUnit.MILLISECONDS)
                                .join();
                    default -> ack.sendResponse();
                }
            }

            @Override
            public void onAttemptAcked(Attempt attempt) {
                notifications.add(attempt);
            }

            @Override
            public void onClaimEntry(Sender sender, ClaimEntry entry, PendingResponse response) {
                notifications.add(entry);
                heldResponses.add(response);
            }

            @Override
            public void onClaimResult(Sender sender, ClaimResult result, PendingResponse response) {
                response.refuseRequest("unknown " + result);
            }

            @Override
            public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
                notifications.add(List.of(sender, step, executionId));
                response.sendResponse();
            }
        });
    }

    @Test
    void shouldAckOnlyAfterQuorumAndRecordLateAck() throws IOException {
        writers.forEach(writer -> writer.loseQuorum(100));
        RawClient client = openClient();
        client.sendBytes(formatAttempt("a"));
        awaitEvents(Attempt.class, 1);
        CompletableFuture<Void> flush = gateway.getRecorder().flushRecords();
        await().during(plan.getStallThreshold())
                .until(() -> !client.hasResponse() && !flush.isDone() && notifications.isEmpty());

        writers.forEach(MemoryWriter::restoreQuorum);

        assertThat(client.readResponse()).startsWith(ACK);
        flush.join();
        AckAnomaly anomaly = awaitEvents(AckAnomaly.class, 1).getFirst();
        assertThat(anomaly.outcome()).isEqualTo(AckOutcome.LATE);
        assertThat(anomaly.delayNs()).isGreaterThan(plan.getStallThreshold().toNanos());
        assertThat(listRecords())
                .filteredOn(record -> record.id().equals(anomaly.attempt()))
                .extracting(EvidenceRecord::event)
                .containsExactly(createAttempt("a"));
        await().until(() -> notifications.contains(createAttempt("a")));
    }

    @Test
    void shouldRecordWithheldAckOnce() throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatAttempt("held"));
        PendingResponse ack = heldResponses.take();
        ack.closeConnection();
        ack.sendResponse();

        assertThat(client.readResponse()).isEmpty();
        gateway.forceSeal().join();
        assertThat(listEvents(AckAnomaly.class)).extracting(AckAnomaly::outcome).containsExactly(AckOutcome.WITHHELD);
        assertThat(notifications).isEmpty();
    }

    @Test
    void shouldHoldTheWatermarkBackWhileAnAckIsOutstanding() throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatAttempt("held"));
        PendingResponse ack = heldResponses.take();
        long heldNs = gateway.getRecorder().getTimeNs();
        assertThat(gateway.findCompleteNs().join()).isLessThan(heldNs);

        ack.sendResponse();

        await().until(() -> gateway.findCompleteNs().join() > heldNs);
    }

    @Test
    void shouldRecordAckToClosedConnection() throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatAttempt("held"));
        PendingResponse ack = heldResponses.take();
        assertThat(ack.isConnectionOpen()).isTrue();
        client.close();
        await().until(() -> !ack.isConnectionOpen());

        ack.sendResponse();

        assertThat(awaitEvents(AckAnomaly.class, 1).getFirst().outcome()).isEqualTo(AckOutcome.CONNECTION_CLOSED);
        assertThat(notifications).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1"})
    void shouldCountAckToHalfClosedConnectionAsDelivered(String version) throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatAttempt("held").replace("HTTP/1.1", version));
        client.socket.shutdownOutput();
        PendingResponse ack = heldResponses.take();
        await().pollInterval(Duration.ofMillis(1)).until(() -> !ack.isConnectionOpen());

        ack.sendResponse();

        assertThat(client.readResponse()).startsWith(ACK);
        assertThat(client.readResponse()).isEmpty();
        gateway.forceSeal().join();
        assertThat(listEvents(AckAnomaly.class)).allMatch(anomaly -> anomaly.outcome() == AckOutcome.LATE);
        assertThat(notifications).containsExactly(createAttempt("held"));
    }

    @Test
    void shouldPassClaimsAndGatesToHooks() throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatRequest(Routes.CLAIM_ENTRIES, "{\"dispatchId\":\"4\",\"logicalId\":\"L\"}"));
        PendingResponse parked = heldResponses.take();
        assertThat(client.hasResponse()).isFalse();
        parked.sendResponse();

        assertThat(client.readResponse()).startsWith(ACK);
        assertThat(client.sendRequest(formatRequest(Routes.GATE_ENTRIES, formatEffect(7, "a"))))
                .startsWith(ACK);
        assertThat(notifications).containsExactly(new ClaimEntry("4", "L"), List.of(HOST, 7, "E"));
        client.sendRequest(formatRequest(Routes.CLAIM_RESULTS, "{\"dispatchId\":\"5\",\"won\":true}"));
        client.sendRequest(formatRequest(Routes.CLAIM_RESULTS, "{\"dispatchId\":\"5\",\"won\":\"true\"}"));
        assertThat(listEvents(InvalidRequest.class))
                .extracting(InvalidRequest::problem)
                .containsExactly("unknown " + new ClaimResult("5", true), "won must be true or false");
    }

    @Test
    void shouldRecordAttemptOfPartitionedHostThatDisconnected() throws IOException {
        gateway.partitionHost(HOST.host(), Partition.Direction.FROM_HOST, heldCount::incrementAndGet);
        try (RawClient client = openClient()) {
            client.sendBytes(formatAttempt("a"));
        }
        await().during(Duration.ofMillis(200))
                .until(() -> listEvents(Attempt.class).isEmpty());

        gateway.healHost(HOST.host()).join();

        assertThat(awaitEvents(AckAnomaly.class, 1).getFirst().outcome()).isEqualTo(AckOutcome.CONNECTION_CLOSED);
        assertThat(listEvents(Attempt.class)).containsExactly(createAttempt("a"));
        assertThat(heldCount).hasValue(1);
    }

    @Test
    void shouldReportNothingHeldForThePartitionOfAnotherHost() throws IOException {
        gateway.partitionHost(HOST.host() + 1, Partition.Direction.BOTH, heldCount::incrementAndGet);
        RawClient client = openClient();
        client.sendBytes(formatAttempt("a"));

        assertThat(client.readResponse()).startsWith(ACK);
        assertThat(heldCount).hasValue(0);
    }

    @Test
    void shouldHoldAckToPartitionedHost() throws IOException {
        gateway.partitionHost(HOST.host(), Partition.Direction.TO_HOST, heldCount::incrementAndGet);
        RawClient client = openClient();
        client.sendBytes(formatAttempt("a"));
        awaitEvents(Attempt.class, 1);
        await().during(Duration.ofMillis(200)).until(() -> !client.hasResponse());
        await().until(() -> heldCount.get() == 1);

        gateway.healHost(HOST.host()).join();

        assertThat(client.readResponse()).startsWith(ACK);
    }

    @Test
    void shouldRecordOldestAttemptWhenPartitionQueueIsFull() throws IOException {
        gateway.partitionHost(HOST.host(), Partition.Direction.FROM_HOST, heldCount::incrementAndGet);
        for (int index = 0; index < 8; index++) {
            openClient().sendBytes(formatAttempt("a").repeat(Partitions.MAX_HELD_TASKS / 8 + 1));
        }
        assertThat(awaitEvents(Attempt.class, 8)).hasSize(8);

        gateway.forceSeal().join();

        assertThat(listEvents(Attempt.class)).hasSize(Partitions.MAX_HELD_TASKS + 8);
    }

    @Test
    void shouldApplyBackPressureWithoutLosingAttempts() throws IOException {
        List<RawClient> clients = sendUntilBackPressure();

        writers.forEach(MemoryWriter::restoreQuorum);

        for (RawClient client : clients) {
            assertThat(client.readResponse()).startsWith(ACK);
        }
        assertThat(listEvents(Attempt.class)).hasSameSizeAs(clients);
        assertThat(listEvents(AgentStalled.class)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecordAttemptsOfClientsThatDisconnectUnderBackPressure(boolean resetsConnection) throws IOException {
        List<RawClient> clients = sendUntilBackPressure();
        for (RawClient client : clients) {
            client.sendBytes(formatAttempt("b").repeat(99));
            client.socket.setSoLinger(resetsConnection, 0);
            client.close();
        }

        writers.forEach(MemoryWriter::restoreQuorum);

        assertThat(awaitEvents(Attempt.class, 100 * clients.size())).hasSize(100 * clients.size());
        assertThat(listEvents(HarnessFailed.class)).isEmpty();
    }

    @Test
    void shouldRecordEventLoopStall() throws IOException {
        openClient().sendBytes(formatAttempt("blocking"));

        await().untilAsserted(() ->
                assertThat(listEvents(AgentStalled.class)).anyMatch(stall -> stall.durationNs() >= 700_000_000));
    }

    @Test
    void shouldKeepTheEffectOfADroppedAck() throws Exception {
        RawClient client = openClient();
        client.sendBytes(formatAttempt("held"));
        heldResponses.take().dropAck();

        assertThat(client.readResponse()).isEmpty();
        gateway.forceSeal().join();
        assertThat(listEvents(Attempt.class)).containsExactly(createAttempt("held"));
        assertThat(listEvents(AckAnomaly.class)).extracting(AckAnomaly::outcome).containsExactly(AckOutcome.DROPPED);
    }

    @Test
    void shouldRecordHookFailureAndKeepServing() throws IOException {
        openClient().sendBytes(formatAttempt("failing"));

        assertThat(awaitEvents(HarnessFailed.class, 1).getFirst().cause()).contains("hook defect");
        assertThat(openClient().sendRequest(formatAttempt("a"))).startsWith(ACK);
        assertThat(openClient().sendRequest(formatAttempt("a"))).startsWith(ACK);
        await().until(() -> listEvents(LatencySample.class).stream()
                        .mapToLong(LatencySample::attemptCount)
                        .sum()
                == 3);
    }

    private List<RawClient> sendUntilBackPressure() {
        writers.forEach(writer -> writer.loseQuorum(1));
        List<RawClient> clients = new ArrayList<>();
        await().pollInterval(Duration.ofMillis(20)).until(() -> {
            clients.add(openClient());
            clients.getLast().sendBytes(formatAttempt("a"));
            return clients.size() - listEvents(Attempt.class).size() >= 20;
        });
        return clients;
    }
}
