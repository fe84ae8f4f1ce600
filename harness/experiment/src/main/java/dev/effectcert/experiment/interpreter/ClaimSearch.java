package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import java.util.Optional;

/**
 * Chooses the {@link ClaimRace}s that show the judge which request is an engine's claim. It holds the reply to one request
 * after another, until the rival no longer wins, and then holds that request itself.
 */
final class ClaimSearch {
    private static final int MAX_RACES = 10;
    /** A race may be inconclusive because a host was slow. */
    private static final int MAX_ATTEMPTS = 3;

    private final RaceRunner runner;
    private int raceCount;

    /** Runs and records one {@link ClaimRace}. The result is empty if the claim had no such message. */
    interface RaceRunner {
        Optional<ClaimRaced> runRace(int requestIndex, boolean holdsRequest);
    }

    ClaimSearch(RaceRunner runner) {
        this.runner = runner;
    }

    void runRaces() {
        int requestIndex = -1;
        ClaimState rival;
        do {
            rival = findRivalState(++requestIndex, /* holdsRequest= */ false);
            // The judge believes only a repeated wait.
            if (rival == ClaimState.WAITING) {
                rival = findRivalState(requestIndex, /* holdsRequest= */ false);
            }
        } while (rival == ClaimState.WON);
        if (rival == ClaimState.LOST || rival == ClaimState.WAITING) {
            var _ = findRivalState(requestIndex, /* holdsRequest= */ true);
        }
    }

    private ClaimState findRivalState(int requestIndex, boolean holdsRequest) {
        for (int attempt = 0; attempt < MAX_ATTEMPTS && raceCount++ < MAX_RACES; attempt++) {
            ClaimRaced race = runner.runRace(requestIndex, holdsRequest).orElse(null);
            if (race == null) {
                break;
            }
            boolean isSlow = race.rival() == ClaimState.UNKNOWN
                    || (race.rival() == ClaimState.WAITING && (holdsRequest || race.holder() == ClaimState.LOST));
            if (!isSlow && race.holder() != ClaimState.UNKNOWN) {
                return race.rival();
            }
        }
        return ClaimState.UNKNOWN;
    }
}
