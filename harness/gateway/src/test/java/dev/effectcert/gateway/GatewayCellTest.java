package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.plan.Partition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayCellTest extends GatewayFixture {
    private List<DeploymentGateway> cells;

    private final List<Event> events = new CopyOnWriteArrayList<>();

    @BeforeEach
    void openCells() throws IOException {
        startGateway();
        cells = List.of(gateway.openCell(0, record -> events.add(record.event())), gateway.openCell(1, _ -> {}));
    }

    @Test
    void shouldRecordEqualAttemptsInTheirOwnDeployments() throws IOException {
        RawClient client = openClient();

        assertThat(client.sendRequest(formatCellAttempt(0, 0))).startsWith(ACK);
        assertThat(client.sendRequest(formatCellAttempt(1, 1))).startsWith(ACK);

        assertThat(listEvents(InCell.class))
                .contains(new InCell(0, createAttempt("a")), new InCell(1, createAttempt("a")));
        assertThat(listEvents(Attempt.class)).isEmpty();
        assertThat(gateway.getCounters().deliveredStepCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1", "-1"})
    void shouldRefuseStepOfAnotherDeployment(int tokenCell) throws IOException {
        assertThat(openClient().sendRequest(formatCellAttempt(0, tokenCell)))
                .startsWith("HTTP/1.1 400")
                .contains("issued to another deployment");

        assertThat(listCellEvents()).singleElement().isInstanceOf(InvalidRequest.class);
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, HTTP/1.1 503.*", "TOO_MANY_REQUESTS, HTTP/1.1 429.*", "CONNECTION_CLOSED, ''"})
    void shouldRecordRefusedAttemptAsNoEffect(Refusal refusal, String expectedResponse) throws IOException {
        cells.getFirst().setHooks(new GatewayHooks() {
            @Override
            public Optional<Refusal> chooseRefusal(Attempt attempt) {
                return Optional.of(refusal);
            }
        });

        assertThat(openClient().sendRequest(formatCellAttempt(0, 0))).matches("(?s)" + expectedResponse);

        assertThat(listCellEvents()).containsExactly(new AttemptRefused(7, HOST, "L", "a", "E", refusal));
    }

    @Test
    void shouldRecordWithheldAckInItsCell() throws IOException {
        cells.getFirst().setHooks(new GatewayHooks() {
            @Override
            public void onAttemptStored(Attempt attempt, PendingResponse ack) {
                ack.closeConnection();
            }
        });

        assertThat(openClient().sendRequest(formatCellAttempt(0, 0))).isEmpty();

        gateway.getRecorder().flushRecords().join();
        assertThat(listCellEvents()).hasExactlyElementsOfTypes(Attempt.class, AckAnomaly.class);
    }

    @Test
    void shouldPartitionOnlyTheHostOfOneCellAndRecordItsAttemptAtTheSeal() throws IOException {
        CompletableFuture<Boolean> held = new CompletableFuture<>();
        cells.getFirst().partitionHost(HOST.host(), Partition.Direction.FROM_HOST, () -> held.complete(true));
        openClient().sendBytes(formatCellAttempt(0, 0));
        held.join();

        assertThat(openClient().sendRequest(formatCellAttempt(1, 1))).startsWith(ACK);
        assertThat(openClient().sendRequest(formatAttempt("a"))).startsWith(ACK);
        assertThat(listEvents(InCell.class)).noneMatch(envelope -> envelope.cell() == 0);

        gateway.forceSeal().join();
        assertThat(listEvents(InCell.class)).contains(new InCell(0, createAttempt("a")));
    }

    @Test
    void shouldPassListenerTheRecordsOfItsCellAndOfTheAgent() {

        cells.getFirst().getRecorder().recordEvent(new HostStarting(HOST));
        cells.getLast().getRecorder().recordEvent(new HostReady(HOST));
        gateway.getRecorder().recordEvent(new HostReady(HOST));
        gateway.getRecorder().recordEvent(new AgentStalled(5));

        assertThat(events)
                .containsSubsequence(new HostStarting(HOST), new AgentStalled(5))
                .doesNotContain(new HostReady(HOST));
    }

    private List<Event> listCellEvents() {
        return listEvents(InCell.class).stream()
                .filter(envelope -> envelope.cell() == 0)
                .map(InCell::event)
                .toList();
    }

    private String formatCellAttempt(int senderCell, int tokenCell) {
        return formatAttempt("a")
                .replace(gateway.issueCredential(HOST), cells.get(senderCell).issueCredential(HOST))
                .replace(stepTokens.mintToken(7), stepTokens.mintCellToken(tokenCell, 7));
    }
}
