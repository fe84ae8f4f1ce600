package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Capability;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TunnelMonitorTest {
    private final List<Event> events = new ArrayList<>();
    private Future<?> response = Future.succeededFuture();
    private final TunnelMonitor monitor = new TunnelMonitor(Duration.ofNanos(10), () -> response, events::add, 0);
    private long nowNs;

    @Test
    void shouldNotRecordAnOutageBelowTheThreshold() {
        advanceClock(100);
        response = Future.failedFuture("connection reset");
        advanceClock(8);
        response = Future.succeededFuture();
        advanceClock(100);

        assertThat(events).isEmpty();
    }

    @Test
    void shouldRecordEachOutageWhileItLastsAndUntilTheLastRetransmission() {
        for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
            events.clear();
            Promise<Void> delayedResponse = Promise.promise();
            response = delayedResponse.future();
            advanceClock(21);
            assertThat(events).containsExactly(new AgentStalled(11), new AgentStalled(21));

            events.clear();
            delayedResponse.complete();
            advanceClock(100);
            assertThat(events).containsExactly(new AgentStalled(31), new AgentStalled(41), new AgentStalled(45));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecordAStallOnlyWhileTheOtherAgentForwardsNothing(boolean isPeer) {
        Profile profile = Profiles.load("quick");
        Duration timeout = Duration.ofSeconds(60);
        try (LinkFixture remote = new LinkFixture(profile, true, Capability.PEER_LINKS);
                LinkFixture local = new LinkFixture(profile, true, Capability.PEER_LINKS)) {
            Duration twoThresholds = local.plan.getStallThreshold().multipliedBy(2);
            local.routes.put(isPeer ? new LinkTarget.Host(1) : LinkFixture.STORE, remote.startTunnel());
            local.proxy.openLinks(0);
            CompletableFuture<Boolean> resumption = new CompletableFuture<>();
            var _ = remote.proxy
                    .openLinks(1)
                    .holdReplies(new RacedStep(Set.of()), resumption::join)
                    .thenCompose(hold -> hold.releaseReplies(true));
            try {
                await().atMost(timeout)
                        .untilAsserted(() -> assertThat(local.listEvents(AgentStalled.class))
                                .anyMatch(stall -> stall.durationNs() >= twoThresholds.toNanos()));
            } finally {
                resumption.complete(true);
            }

            assertThat(local.listEvents(HarnessFailed.class)).isEmpty();
            await().atMost(timeout).during(twoThresholds).until(() -> local.events.poll() == null);
        }
    }

    private void advanceClock(int durationNs) {
        for (int checkIndex = 0; checkIndex < durationNs; checkIndex++) {
            monitor.checkAgent(++nowNs);
        }
    }
}
