package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.SealConfirmed;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.protocol.Routes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaySealTest extends GatewayFixture {
    @BeforeEach
    void startDefaultGateway() throws IOException {
        startGateway();
    }

    @Test
    void shouldPlantRetryAndDuplicateThroughEveryShard() {
        gateway.startCanaries().join();
        List<CanaryPlanted> canaries = awaitEvents(CanaryPlanted.class, 5);

        assertThat(canaries).extracting(CanaryPlanted::shard).contains(0, 1, 2);
        Map<RecordId, Integer> shards = new HashMap<>();
        writers.forEach(writer -> shards.putAll(writer.requestedShards));
        assertThat(canaries).allSatisfy(canary -> {
            List<EvidenceRecord> attempts = listRecords().stream()
                    .filter(record -> record.event() instanceof Attempt attempt && attempt.step() == canary.step())
                    .toList();
            assertThat((canary.step() - plan.getFirstCanaryStep()) % 2).isEqualTo(AGENT);
            assertThat(attempts)
                    .hasSize(3)
                    .hasSize(canary.attemptCount())
                    .allMatch(record -> shards.get(record.id()) == canary.shard());
            assertThat(attempts.stream().map(EvidenceRecord::event).distinct())
                    .hasSize(2)
                    .hasSize(canary.effectCount());
        });
        assertThat(gateway.getCounters().attemptCount()).isZero();
    }

    @Test
    void shouldNeitherDeclareCanariesNorPrepareWithoutQuorum() {
        writers.forEach(writer -> writer.loseQuorum(1000));
        gateway.getRecorder().recordEvent(new PhaseStarted(Phase.QUIET));
        CompletableFuture<Void> everyShardReached = gateway.startCanaries();

        assertThat(gateway.prepareSeal().join()).isFalse();
        assertThat(gateway.getAccruedQuiet()).isZero();
        assertThat(listEvents(CanaryPlanted.class)).isEmpty();
        assertThat(gateway.getCounters().storageDelayMs()).isPositive();

        writers.forEach(MemoryWriter::restoreQuorum);
        assertThat(everyShardReached).succeedsWithin(Duration.ofSeconds(10));
        assertThat(gateway.getCounters().storageDelayMs()).isZero();
    }

    @Test
    void shouldAbortSealOnAttemptBeforeCommit() throws IOException {
        RawClient client = openClient();
        assertThat(gateway.prepareSeal().join()).isFalse();
        prepareSealAfterQuiet();

        client.sendBytes(formatAttempt("late"));

        assertThat(gateway.commitSeal().join()).isEmpty();
        assertThat(gateway.isSealPrepared()).isFalse();
        assertThat(client.readResponse()).startsWith(ACK);
        assertThat(listEvents(Sealed.class)).isEmpty();
    }

    @Test
    void shouldCommitOnceAndAnswerGoneAfterwards() throws IOException {
        prepareSealAfterQuiet();
        gateway.abortSeal();
        assertThat(gateway.commitSeal().join()).isEmpty();
        await().until(() -> gateway.prepareSeal().join());

        List<StreamSeal> seals = gateway.commitSeal().join().orElseThrow();
        List<EvidenceRecord> sealedRecords = listRecords();

        gateway.abortSeal();
        gateway.getRecorder().recordEvent(new HarnessFailed("after the seal"));
        assertThat(openClient().sendRequest(formatAttempt("late"))).startsWith("HTTP/1.1 410");
        assertThat(openClient().sendRequest(formatAttempt(""))).startsWith("HTTP/1.1 410");
        assertThat(openClient().sendRequest(formatRequest(Routes.GATE_ENTRIES, formatEffect(7, "a"))))
                .startsWith("HTTP/1.1 410");
        assertThat(gateway.prepareSeal().join()).isTrue();
        assertThat(gateway.commitSeal().join()).contains(seals);
        assertThat(gateway.forceSeal().join()).isEqualTo(seals).hasSize(2);
        assertThat(listRecords()).isEqualTo(sealedRecords);
    }

    @Test
    void shouldAnswerGoneToAttemptBetweenConfirmationAndCommit() throws IOException {
        RawClient client = sendAttemptAfterConfirmation();

        assertThat(gateway.commitSeal().join()).isPresent();

        assertThat(client.readResponse()).startsWith("HTTP/1.1 410");
        List<EvidenceRecord> records = listGaplessRecords();
        EvidenceRecord confirmation = records.get(records.size() - 2);
        assertThat(confirmation.event()).isEqualTo(new SealConfirmed());
        assertThat(records.getLast().event()).isEqualTo(new Sealed());
        assertThat(records.getLast().timeNs()).isEqualTo(confirmation.timeNs());
        assertThat(listEvents(Attempt.class))
                .noneMatch(attempt -> attempt.sender().isEngineHost());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStoreHeldAttemptUnlessSealIsCommitted(boolean isForced) throws IOException {
        RawClient client = sendAttemptAfterConfirmation();

        if (!isForced) {
            gateway.abortSeal();
            assertThat(client.readResponse()).startsWith(ACK);
            assertThat(gateway.commitSeal().join()).isEmpty();
        }
        gateway.forceSeal().join();

        assertThat(listGaplessRecords())
                .filteredOn(record -> record.event() instanceof Attempt attempt
                        && attempt.sender().isEngineHost())
                .hasSize(1);
    }

    @Test
    void shouldRecordMissingAckBeforeForcedSeal() throws IOException {
        writers.forEach(writer -> writer.loseQuorum(1000));
        openClient().sendBytes(formatAttempt("a"));

        gateway.forceSeal().join();

        assertThat(listEvents(AckAnomaly.class)).extracting(AckAnomaly::outcome).containsExactly(AckOutcome.WITHHELD);
    }

    @Test
    void shouldKeepSequenceGaplessWhileSealRacesWithSenders() throws Exception {
        AtomicInteger ackCount = new AtomicInteger();
        List<FutureTask<Void>> senders = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            RawClient client = openClient();
            senders.add(new FutureTask<>(() -> {
                while (client.sendRequest(formatAttempt("a")).startsWith(ACK)) {
                    gateway.getRecorder().recordEvent(new WorkflowSubmitted(ackCount.incrementAndGet(), 0));
                }
                return null;
            }));
            Thread.ofPlatform().start(senders.getLast());
        }
        await().until(() -> ackCount.get() > 500);

        List<StreamSeal> seals = gateway.forceSeal().join();

        for (FutureTask<Void> sender : senders) {
            sender.get();
        }
        List<EvidenceRecord> records = listRecords();
        assertThat(listEvents(Attempt.class)).hasSize(ackCount.get());
        assertThat(records.stream().map(record -> record.id().sequence()).toList())
                .isEqualTo(LongStream.range(0, records.size()).boxed().toList());
        assertThat(records).extracting(EvidenceRecord::timeNs).isSorted();
        assertThat(records.getLast().event()).isEqualTo(new Sealed());
        assertThat(seals.stream().mapToLong(StreamSeal::batchCount).sum()).isEqualTo(records.size());
    }

    @Test
    void shouldStoreExactlyTheAckedPrefixOfEachPipelineThatRacesWithSeal() throws Exception {
        Set<String> ackedIds = ConcurrentHashMap.newKeySet();
        List<FutureTask<Void>> senders = new ArrayList<>();
        for (int index = 0; index < connectionLoopCount; index++) {
            RawClient client = openClient();
            senders.add(new FutureTask<>(() -> {
                sendPipelinesUntilGone(client, ackedIds);
                return null;
            }));
            Thread.ofPlatform().start(senders.getLast());
        }
        await().until(() -> ackedIds.size() > 1000);

        List<StreamSeal> seals = gateway.forceSeal().join();

        for (FutureTask<Void> sender : senders) {
            sender.get();
        }
        assertThat(listEvents(Attempt.class).stream()
                        .map(Attempt::deliveryId)
                        .sorted()
                        .toList())
                .isEqualTo(ackedIds.stream().sorted().toList());
        assertThat(seals.stream().mapToLong(StreamSeal::batchCount).sum())
                .isEqualTo(listRecords().size());
    }

    private void sendPipelinesUntilGone(RawClient client, Set<String> ackedIds) throws IOException {
        boolean isGone = false;
        while (!isGone) {
            List<String> ids = Stream.generate(() -> UUID.randomUUID().toString())
                    .limit(100)
                    .toList();
            client.sendBytes(ids.stream().map(this::formatAttempt).collect(Collectors.joining()));
            for (String id : ids) {
                String response = client.readResponse();
                isGone |= !response.startsWith(ACK);
                if (isGone) {
                    assertThat(response).startsWith("HTTP/1.1 410");
                } else {
                    ackedIds.add(id);
                }
            }
        }
    }

    private RawClient sendAttemptAfterConfirmation() throws IOException {
        RawClient client = openClient();
        prepareSealAfterQuiet();
        await().until(() ->
                gateway.prepareSeal().join() && gateway.confirmSeal().join());
        assertThat(listGaplessRecords().getLast().event()).isEqualTo(new SealConfirmed());
        client.sendBytes(formatAttempt("late"));
        assertThat(gateway.confirmSeal().join()).as("with a held attempt").isFalse();
        assertThat(client.hasResponse()).isFalse();
        return client;
    }

    private List<EvidenceRecord> listGaplessRecords() {
        List<EvidenceRecord> records = listRecords().stream()
                .sorted(Comparator.comparing(EvidenceRecord::id))
                .toList();
        assertThat(records)
                .extracting(record -> record.id().sequence())
                .isEqualTo(LongStream.range(0, records.size()).boxed().toList());
        return records;
    }

    private void prepareSealAfterQuiet() {
        gateway.startCanaries().join();
        gateway.getRecorder().recordEvent(new PhaseStarted(Phase.QUIET));
        await().until(() -> {
            if (gateway.startClosing()) {
                gateway.endClosing();
            }
            return gateway.prepareSeal().join();
        });
        assertThat(gateway.getAccruedQuiet()).isGreaterThanOrEqualTo(plan.getTotalQuiet());
    }
}
