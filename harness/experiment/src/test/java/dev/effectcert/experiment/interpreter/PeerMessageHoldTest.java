package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerMessageHoldTest {
    @ParameterizedTest
    @CsvSource({"REQUEST, grant, true", "REPLY, grant, false", "REPLY, poll, true"})
    void shouldRecordAHoldForTheAcceptingPeerOnlyIfItDependsOnTheMessage(
            Message.Kind kind, String shape, boolean holdsPeer) {
        FakeCell cell = new FakeCell();
        MessageHolds holds = new MessageHolds(cell, cell.idleTraffic);
        Message message = new Message(
                1,
                2,
                Message.PEER_TARGET,
                OptionalInt.of(0),
                1,
                1,
                1,
                Protocol.RESP,
                kind,
                shape,
                Message.Outcome.UNKNOWN,
                0,
                false,
                "");

        var _ = holds.holdMessage(message);
        holds.releaseMessages(List.of(message)).join();

        assertThat(cell.recorder.events.stream()
                        .filter(MessageHeld.class::isInstance)
                        .map(event -> ((MessageHeld) event).sender().host()))
                .isEqualTo(holdsPeer ? List.of(2, 0) : List.of(2));
    }
}
