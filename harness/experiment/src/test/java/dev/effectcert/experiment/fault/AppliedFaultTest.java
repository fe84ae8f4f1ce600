package dev.effectcert.experiment.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppliedFaultTest {
    private record FakeAck(boolean isConnectionOpen) implements PendingResponse {
        @Override
        public void sendResponse() {}

        @Override
        public void closeConnection() {}

        @Override
        public void refuseRequest(String problem) {
            throw new UnsupportedOperationException();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "false, false, false", "true, true, false"})
    void shouldConfirmOnlyAnAckThatAWaitingSenderNeverGot(boolean isWaiting, boolean isReleased, boolean expected) {
        Breakpoint anchor = new Breakpoint(false, null);
        anchor.holdRequest(new Sender(0, 0), new FakeAck(isWaiting), () -> {});

        AppliedFault appliedFault = AppliedFault.withholdAck(anchor);
        if (isReleased) {
            anchor.releaseRequest();
        }
        appliedFault.undo().run();

        assertThat(appliedFault.confirmation()).isCompletedWithValue(expected);
    }
}
