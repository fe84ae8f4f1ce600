package dev.effectcert.reference.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final Workflow WORKFLOW = new Workflow(
            "first",
            true,
            List.of(
                    new Step("token", "größe", List.of(), true),
                    new Step("next", "", List.of(0), false, 250, true, true)));
    private static final Claim CLAIM = new Claim("first", 1L << 40);
    private static final Delivery DELIVERY = new Delivery("delivery", "execution");
    private static final Snapshot SNAPSHOT = new Snapshot(
            WORKFLOW,
            WorkflowState.LEASED,
            "owner",
            CLAIM,
            Map.of(0, DELIVERY, 1, new Delivery("second", "third")),
            List.of(new Wait(1, 250, true)));

    @Test
    void shouldRoundTripEveryRequestType() throws IOException {
        List<Request> requests = List.of(
                new Request.CreateWorkflow(WORKFLOW),
                new Request.ReadState("first"),
                new Request.ReadSnapshot("first"),
                new Request.ClaimWorkflow("first", "executor"),
                new Request.CommitDelivery(CLAIM, 7, DELIVERY),
                new Request.CompleteWorkflow(CLAIM),
                new Request.RenewLeases(List.of(CLAIM)),
                new Request.PollExpired(3),
                new Request.SuspendWorkflow(CLAIM, new Wait(1, 250, false)),
                new Request.SignalWorkflow("first", 1),
                new Request.CreateSchedule(
                        new RecurringSchedule("ticks", 2, "Asia/Kathmandu", 1L << 40, WORKFLOW.steps())),
                new Request.ReadSchedule("ticks"),
                new Request.DeleteSchedule("ticks"));
        assertThat(requests).hasSameSizeAs(Request.class.getPermittedSubclasses());
        for (Request request : requests) {
            assertThat(MessageCodec.decodeMessage(MessageCodec.encodeMessage(request)))
                    .isEqualTo(request);
        }
    }

    @Test
    void shouldRoundTripResults() throws IOException {
        for (Object result : Arrays.asList(null, true, false, WorkflowState.COMPLETED, List.of("first"), SNAPSHOT)) {
            assertThat(MessageCodec.decodeMessage(MessageCodec.encodeMessage(result)))
                    .isEqualTo(result);
        }
    }

    @Test
    void shouldRejectEveryTruncation() throws IOException {
        byte[] bytes = MessageCodec.encodeMessage(SNAPSHOT);
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatIOException().isThrownBy(() -> MessageCodec.decodeMessage(prefix));
        }
    }
}
