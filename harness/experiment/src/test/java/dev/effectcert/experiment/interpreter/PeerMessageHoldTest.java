package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class PeerMessageHoldTest {
    @Test
    void shouldRecordTheHoldOfAMessageBetweenPeersForBoth() {
        FakeCell cell = new FakeCell();
        MessageHolds holds = new MessageHolds(cell, cell.idleTraffic);
        Message grant = new Message(
                1,
                2,
                Message.PEER_TARGET,
                OptionalInt.of(0),
                1,
                1,
                1,
                Protocol.RESP,
                Message.Kind.REQUEST,
                "grant",
                Message.Outcome.UNKNOWN,
                0,
                false,
                "");

        var _ = holds.holdMessage(grant);
        cell.recorder.timeNs = 7;
        holds.releaseMessages(List.of(grant)).join();

        assertThat(cell.recorder.events)
                .endsWith(
                        new MessageHeld(new Sender(2, 1), "grant", true, false, 0, false, 7),
                        new MessageHeld(new Sender(0, 1), "grant", false, false, 0, false, 7));
    }
}
