package dev.effectcert.experiment.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.Sender;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoiseMeterTest {
    private static final List<Integer> HOSTS = List.of(0, 1, 2, 3);

    private final NoiseMeter meter = new NoiseMeter(HOSTS);

    @Test
    void shouldWeighHostsByTheirSteps() {
        meter.startLoad();
        sendAttempts(0, 1);
        sendAttempts(1, 9);
        recordWait(0, "claim");
        recordWait(2, "claim");

        assertThat(meter.pollNoisyShare()).isEqualTo(0.1);
    }

    @Test
    void shouldCountTheStepsBeforeAStallOnce() {
        meter.startLoad();
        assertThat(endBusyInterval()).isZero();

        meter.observeEvent(new HostStalled(new Sender(0, 1), 1));
        assertThat(endBusyInterval()).isEqualTo(0.5);
        meter.observeEvent(new StatusDelayed(new Sender(0, 1), 1));
        assertThat(endBusyInterval()).isEqualTo(0.25);
        meter.observeEvent(new AgentStalled(1));
        assertThat(endBusyInterval()).isEqualTo(1);
        assertThat(endBusyInterval()).isZero();
    }

    @Test
    void shouldIgnoreOnlyRequestsThatWaitOnMostHostsWithoutLoad() {
        HOSTS.forEach(host -> recordWait(host, "long poll"));
        recordWait(0, "claim");
        meter.observeEvent(new PhaseStarted(Phase.RACES));
        HOSTS.forEach(host -> recordWait(host, "claim"));
        meter.startLoad();

        HOSTS.forEach(host -> recordWait(host, "long poll"));
        recordWait(1, "claim");

        assertThat(endBusyInterval()).isEqualTo(0.25);
    }

    @Test
    void shouldIgnoreAHostUntilTheIntervalInWhichItsFaultEnds() {
        meter.startLoad();
        meter.observeEvent(new FaultStarted(7, List.of(new Sender(0, 1))));
        recordWait(0, "claim");
        assertThat(endBusyInterval()).isZero();

        meter.observeEvent(new FaultHealed(7));
        recordWait(0, "claim");
        assertThat(endBusyInterval()).isZero();
        recordWait(0, "claim");
        assertThat(endBusyInterval()).isEqualTo(0.25);
    }

    private double endBusyInterval() {
        HOSTS.forEach(host -> sendAttempts(host, 10));
        return meter.pollNoisyShare();
    }

    private void sendAttempts(int host, int count) {
        for (int step = 0; step < count; step++) {
            meter.observeEvent(new Attempt(step, new Sender(host, 1), "logical", "delivery", "execution", ""));
        }
    }

    private void recordWait(int host, String request) {
        meter.observeEvent(new ServiceDelayed(new Sender(host, 1), request, 1, 1));
    }
}
