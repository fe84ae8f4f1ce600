package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import dev.effectcert.proxy.message.Rejectability;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerMessageHoldTest {
    @ParameterizedTest
    @CsvSource({"REQUEST, grant, true", "REPLY, grant, false", "REPLY, poll, true"})
    void shouldRecordAHoldForBothPeersAndMarkAnOwnReply(Message.Kind kind, String shape, boolean holdsPeer) {
        FakeCell cell = new FakeCell();
        MessageHolds holds = new MessageHolds(cell, cell.idleTraffic);
        Message message = createMessage(kind, shape, 3);

        holds.noteMessage(createMessage(Message.Kind.REQUEST, shape, 1));
        var _ = holds.holdMessage(message);
        cell.recorder.timeNs = 10;
        holds.releaseMessages(List.of(message)).join();

        boolean isRequest = kind == Message.Kind.REQUEST;
        boolean isIdleTraffic = shape.equals("poll");
        assertThat(cell.recorder.events)
                .endsWith(
                        new MessageHeld(new Sender(2, 1), shape, isRequest, isIdleTraffic, 0, false, 7),
                        new MessageHeld(
                                new Sender(0, 1),
                                shape,
                                !isRequest,
                                isIdleTraffic,
                                0,
                                false,
                                7,
                                holdsPeer ? null : 2L));
    }

    private static Message createMessage(Message.Kind kind, String shape, long arrivalTimeNs) {
        return new Message(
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
                arrivalTimeNs,
                false,
                "",
                Rejectability.NEVER,
                /* isCall= */ false);
    }
}
