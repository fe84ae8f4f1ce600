package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class GatewayLimitTest extends GatewayFixture implements GatewayHooks {
    private final List<String> exceededLimits = new CopyOnWriteArrayList<>();

    @Override
    public void onLimitExceeded(LimitExceeded event) {
        exceededLimits.add(event.limit());
    }

    @Test
    void shouldCountOnlyTheEnginesConnectionsAndStillRecordTheirAttempts() throws IOException {
        limits = new TrafficLimits(1000, 1);
        startGateway(this);
        assertThat(openClient().sendRequest("GET / HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 401");
        assertThat(openClient().sendRequest(formatAttempt("first"))).startsWith(ACK);
        assertThat(exceededLimits).isEmpty();

        assertThat(openClient().sendRequest(formatAttempt("second"))).startsWith(ACK);
        assertThat(exceededLimits).containsExactly("connections");
        assertThat(listEvents(Attempt.class)).hasSize(2);
        assertThat(gateway.findHarnessFailure()).isEmpty();
    }

    @Test
    void shouldBlameTheLabForALimitThatIsExceededWhileTheWitnessStalls() throws IOException {
        limits = new TrafficLimits(1000, 1);
        startGateway(this);
        writers.getFirst().stallDurationNs =
                plan.getProfile().windows().barrierTimeout().toNanos();

        openClient().sendRequest(formatAttempt("first"));
        openClient().sendRequest(formatAttempt("second"));

        assertThat(gateway.findHarnessFailure()).get().asString().contains("isolation.connections");
    }
}
