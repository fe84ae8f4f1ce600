package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the requests whose arrival at the store decides who owns a step. Until such a request arrives a rival can win, and
 * from then on it cannot, even while the reply is held. A read before the claim fails the second test, and a read after it the first.
 */
public final class ClaimRequests {
    /** A rival's single wait may be a stall of the store, and not a wait for the holder's lock. */
    private static final int MIN_WAIT_COUNT = 2;

    /** The counts of two executions, and that of the completion. */
    private static final int MIN_PERIOD_COUNT = 3;

    private ClaimRequests() {}

    /** Returns the shapes that {@code races}, those of one deployment, prove to be claims. A wrong one would fail a correct engine. */
    public static Set<String> findShapes(List<ClaimRaced> races) {
        return races.stream().collect(Collectors.groupingBy(ClaimRaced::shape)).values().stream()
                .filter(same -> isOpenBeforeArrival(same) && isDecidedOnArrival(same) && isUsedOnlyToClaim(same))
                .map(same -> same.getFirst().shape())
                .collect(Collectors.toUnmodifiableSet());
    }

    private static boolean isDecidedOnArrival(List<ClaimRaced> races) {
        List<ClaimRaced> heldReplies =
                races.stream().filter(race -> !race.fromHost()).toList();
        return heldReplies.stream().noneMatch(race -> race.rival() == ClaimState.WON)
                && (countRaces(heldReplies, ClaimState.LOST, ClaimState.WON) > 0
                        || countRaces(heldReplies, ClaimState.WAITING, ClaimState.WON) >= MIN_WAIT_COUNT);
    }

    /** A holder that wins too has ignored the reply or displaced the rival, so this request decided nothing. */
    private static boolean isOpenBeforeArrival(List<ClaimRaced> races) {
        List<ClaimRaced> heldRequests =
                races.stream().filter(ClaimRaced::fromHost).toList();
        return heldRequests.stream().noneMatch(race -> race.holder() == ClaimState.WON)
                && countRaces(heldRequests, ClaimState.WON, ClaimState.LOST) > 0;
    }

    /** One shape can stand for every operation, as that of an RPC route does. A hold of it may then follow the claim. */
    private static boolean isUsedOnlyToClaim(List<ClaimRaced> races) {
        return races.stream()
                .map(ClaimRaced::requestCounts)
                .anyMatch(counts -> counts.size() >= MIN_PERIOD_COUNT
                        && counts.getLast() == 0
                        && counts.stream().allMatch(count -> count <= 1));
    }

    private static long countRaces(List<ClaimRaced> races, ClaimState rival, ClaimState holder) {
        return races.stream()
                .filter(race -> race.rival() == rival && race.holder() == holder)
                .count();
    }
}
