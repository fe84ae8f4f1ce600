package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class GatewayBacklogTest extends GatewayFixture {
    private static final int PIPELINE_LIMIT = 256;

    @Test
    void shouldRecordHowLongAFullPipelineWasNotRead() throws Exception {
        Queue<PendingResponse> acks = new ConcurrentLinkedQueue<>();
        startGateway(new GatewayHooks() {
            @Override
            public void onAttemptStored(Attempt attempt, PendingResponse ack) {
                acks.add(ack);
            }
        });
        openClient().sendBytes(formatAttempt("a").repeat(PIPELINE_LIMIT));
        await().until(() -> acks.size() == PIPELINE_LIMIT);
        Duration pause = plan.getStallThreshold();
        Thread.sleep(pause);

        acks.forEach(PendingResponse::sendResponse);

        ReadingPaused record = awaitEvents(ReadingPaused.class, 1).getFirst();
        assertThat(record.sender()).isEqualTo(HOST);
        assertThat(record.durationNs()).isGreaterThanOrEqualTo(pause.toNanos());
    }

    @Test
    void shouldJoinOnlyPausesInQuickSuccession() throws Exception {
        startGateway();
        List<Long> durationsNs = new ArrayList<>();
        ReadingPauses pauses = new ReadingPauses(100, durationsNs::add);
        for (long startNs : new long[] {0, 200, 400, 465, 530}) {
            pauses.setPaused(true, startNs);
            pauses.setPaused(false, startNs + 60);
        }

        assertThat(durationsNs).containsExactly(125L, 190L);
    }
}
