package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.ClaimState.LOST;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.UNKNOWN;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.WAITING;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.WON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.ClaimRequests;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClaimRequestsTest {
    private static final Sender HOST = new Sender(0, 1);
    private static final List<Integer> ONCE_PER_STEP = List.of(1, 1, 0);

    @Test
    void shouldProveASingleClaim() {
        assertThat(findShapes(holdReply("claim", LOST, WON), holdRequest("claim", WON, LOST)))
                .containsExactly("claim");
    }

    @Test
    void shouldProveTheWriteAndNotTheReadOfACompareAndSet() {
        assertThat(findShapes(
                        holdReply("read", WON, LOST),
                        holdRequest("read", WON, LOST),
                        holdReply("write", LOST, WON),
                        holdRequest("write", WON, LOST)))
                .containsExactly("write");
    }

    @Test
    void shouldNotProveAReadThatFollowsTheClaim() {
        assertThat(findShapes(holdReply("read", LOST, WON), holdRequest("read", LOST, WON)))
                .isEmpty();
    }

    @Test
    void shouldProveARowLockOnlyByTwoWaits() {
        ClaimRaced wait = holdReply("lock", WAITING, WON);
        ClaimRaced open = holdRequest("lock", WON, LOST);

        assertThat(findShapes(wait, open)).isEmpty();
        assertThat(findShapes(wait, wait, open)).containsExactly("lock");
    }

    @Test
    void shouldNotProveAWriteUnderARowLock() {
        ClaimRaced wait = holdReply("update", WAITING, WON);

        assertThat(findShapes(wait, wait, holdRequest("update", WAITING, WON))).isEmpty();
    }

    @Test
    void shouldNotProveAShapeThatOtherOperationsShare() {
        for (List<Integer> counts : List.of(List.of(2, 1, 0), List.of(1, 2, 0), List.of(1, 1, 1), List.of(1, 0))) {
            assertThat(findShapes(
                            new ClaimRaced(HOST, "POST /rpc", false, LOST, WON, counts),
                            new ClaimRaced(HOST, "POST /rpc", true, WON, LOST, counts)))
                    .as("requestCounts %s", counts)
                    .isEmpty();
        }
    }

    @Test
    void shouldProveNothingByOneKindOfHoldOrByUnknownResults() {
        assertThat(findShapes()).isEmpty();
        assertThat(findShapes(holdReply("claim", LOST, WON))).isEmpty();
        assertThat(findShapes(holdRequest("claim", WON, LOST))).isEmpty();
        assertThat(findShapes(holdReply("claim", UNKNOWN, WON), holdRequest("claim", WON, LOST)))
                .isEmpty();
        assertThat(findShapes(holdReply("claim", LOST, WON), holdRequest("claim", WON, UNKNOWN)))
                .isEmpty();
    }

    @Test
    void shouldProveNothingIfOneRaceContradictsTheOthers() {
        ClaimRaced decided = holdReply("claim", LOST, WON);
        ClaimRaced open = holdRequest("claim", WON, LOST);

        assertThat(findShapes(decided, open, holdReply("claim", WON, LOST))).isEmpty();
        assertThat(findShapes(decided, open, holdRequest("claim", LOST, WON))).isEmpty();
        assertThat(findShapes(decided, open, holdRequest("claim", WON, WON))).isEmpty();
    }

    private static Set<String> findShapes(ClaimRaced... races) {
        return ClaimRequests.findShapes(List.of(races));
    }

    private static ClaimRaced holdRequest(String shape, ClaimState rival, ClaimState holder) {
        return new ClaimRaced(HOST, shape, /* fromHost= */ true, rival, holder, ONCE_PER_STEP);
    }

    private static ClaimRaced holdReply(String shape, ClaimState rival, ClaimState holder) {
        return new ClaimRaced(HOST, shape, /* fromHost= */ false, rival, holder, ONCE_PER_STEP);
    }
}
