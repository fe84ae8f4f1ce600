package dev.effectcert.experiment.interpreter;

import static dev.effectcert.evidence.event.LinkEvent.ClaimState.LOST;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.UNKNOWN;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.WAITING;
import static dev.effectcert.evidence.event.LinkEvent.ClaimState.WON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import dev.effectcert.evidence.event.Sender;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClaimSearchTest {
    @Test
    void shouldHoldTheFirstRequestAfterWhoseArrivalTheRivalLoses() {
        assertThat(listHolds(List.of(WON, LOST, WON))).containsExactly("reply 0", "reply 1", "request 1");
    }

    @Test
    void shouldRepeatAWaitForALock() {
        assertThat(listHolds(List.of(WAITING, WAITING, WON))).containsExactly("reply 0", "reply 0", "request 0");
    }

    @Test
    void shouldGoOnIfAWaitDoesNotRecur() {
        assertThat(listHolds(List.of(WAITING, WON, LOST, WON)))
                .containsExactly("reply 0", "reply 0", "reply 1", "request 1");
    }

    @Test
    void shouldRepeatARaceWhoseRivalWasSlow() {
        assertThat(listHolds(List.of(UNKNOWN, LOST, WAITING, WON)))
                .containsExactly("reply 0", "reply 0", "request 0", "request 0");
    }

    @Test
    void shouldStopAtTheEndOfTheClaimOrAtItsLimits() {
        assertThat(listHolds(List.of(WON))).containsExactly("reply 0", "reply 1");
        assertThat(listHolds(Collections.nCopies(20, UNKNOWN))).hasSize(3);
        assertThat(listHolds(Collections.nCopies(20, WON))).hasSize(10);
    }

    /** The races end with {@code rivalStates} in turn, and any further one finds no message. */
    private static List<String> listHolds(List<ClaimState> rivalStates) {
        List<String> holds = new ArrayList<>();
        Iterator<ClaimState> states = rivalStates.iterator();
        new ClaimSearch((index, holdsRequest) -> {
                    holds.add((holdsRequest ? "request " : "reply ") + index);
                    return Optional.ofNullable(states.hasNext() ? states.next() : null)
                            .map(rival -> new ClaimRaced(
                                    new Sender(0, 1),
                                    "claim",
                                    holdsRequest,
                                    rival,
                                    rival == WON ? LOST : WON,
                                    List.of()));
                })
                .runRaces();
        return holds;
    }
}
