package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import org.junit.jupiter.api.Test;

class QuietServiceTest {
    @Test
    void shouldHaveNoQuietWindowIfAServiceExitedInIt() {
        assertThat(restartService(History.SEAL_MS - 1000).judgeReasons()).containsValue(Reason.QUIET_NOT_OBSERVED);
    }

    @Test
    void shouldAcceptAWindowThatFollowsTheRestart() {
        assertThat(restartService(History.QUIET_MS + 1000).judgeReasons()).isEmpty();
    }

    private static History restartService(long timeMs) {
        return History.create()
                .addEvents(timeMs, 0, new ServiceExited("store", 1))
                .addEvents(timeMs + 500, 0, new ServiceReady("store"));
    }
}
