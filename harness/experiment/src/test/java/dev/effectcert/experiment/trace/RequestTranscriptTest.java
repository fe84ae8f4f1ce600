package dev.effectcert.experiment.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest.Reply;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Protocol;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTranscriptTest {
    private final RequestTranscript transcript = new RequestTranscript("workflow-7");
    private long exchangeCount;

    @Test
    void shouldListWholeTransactionsThatNameTheWorkflowAndMergeRenewals() {
        addExchange(0, 1, "POLL", "", Message.Outcome.NONE);
        addExchange(0, 2, "POLL", "workflow-7", Message.Outcome.ROWS);
        addExchange(0, 2, "COMMIT", "", Message.Outcome.UNKNOWN);
        addExchange(0, 3, "RENEW", "workflow-7", Message.Outcome.ROWS);
        addExchange(1, 4, "RENEW", "workflow-8", Message.Outcome.ROWS);
        addExchange(0, 5, "RENEW", "workflow-7", Message.Outcome.ROWS);
        addExchange(0, 6, "RENEW", "workflow-7", Message.Outcome.NONE);

        assertThat(transcript.listRequests())
                .containsExactly(
                        new ObservedRequest(0, "POLL", Reply.ROWS, 1, 1, 1),
                        new ObservedRequest(0, "COMMIT", Reply.UNCLASSIFIED, 1, 2, 2),
                        new ObservedRequest(0, "RENEW", Reply.ROWS, 2, 3, 5),
                        new ObservedRequest(0, "RENEW", Reply.EMPTY, 1, 6, 6));
    }

    @Test
    void shouldListRequestsThatNameOnlyALogicalIdEvenIfTheyPrecedeTheFirstAttempt() {
        addExchange(0, 1, "FAIL", "job-0001", Message.Outcome.ROWS);
        addExchange(0, 2, "OTHER", "job-0002 of 17", Message.Outcome.ROWS);
        transcript.addLogicalId("job-0001");
        transcript.addLogicalId("17");
        addExchange(1, 3, "COMPLETE", "job-0001", Message.Outcome.ROWS);

        assertThat(transcript.listRequests()).map(ObservedRequest::shape).containsExactly("FAIL", "COMPLETE");
    }

    @Test
    void shouldKeepOnlyTheLastRequestsOfALongWorkflow() {
        for (int index = 0; index < 20_000; index++) {
            addExchange(0, index, "STEP " + index, "workflow-7", Message.Outcome.ROWS);
        }

        assertThat(transcript.listRequests())
                .hasSize(64)
                .map(ObservedRequest::shape)
                .endsWith("STEP 19999");
    }

    private void addExchange(int host, long transactionId, String shape, String reply, Message.Outcome outcome) {
        long id = exchangeCount++;
        for (Message.Kind kind : List.of(Message.Kind.REQUEST, Message.Kind.REPLY)) {
            String content = kind == Message.Kind.REPLY ? reply : "";
            transcript.addMessage(new Message(
                    id, host, "store", 0, id, transactionId, Protocol.RESP, kind, shape, outcome, id, false, content));
        }
    }
}
