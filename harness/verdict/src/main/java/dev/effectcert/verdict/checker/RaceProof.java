package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Race;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whether a lockstep race proves that executors overlapped at the claim point.
 *
 * @param reason {@link Reason#SATISFIED}, or the first condition of the proof that failed
 * @param width the number of hosts in the proof
 * @param records the barrier's release, if there was one
 */
record RaceProof(Reason reason, int width, List<RecordId> records) {

    boolean isProven() {
        return reason == Reason.SATISFIED;
    }

    static RaceProof proveRace(Race race, StepRecords step, Clocks clocks) {
        Optional<Recorded<BarrierReleased>> release =
                step.findEvent(BarrierReleased.class, event -> event.race() == race.id());
        List<RecordId> records = release.stream().map(Recorded::id).toList();
        if (step.listEvents(ClaimEntered.class).isEmpty()) {
            return new RaceProof(Reason.CLAIM_NOT_PROBED, 0, records);
        }
        List<ClaimEntered> parked =
                release.map(record -> listParkedRacers(record, step, clocks)).orElse(List.of());
        if (countHosts(parked.stream().map(ClaimEntered::sender)) < 2) {
            return new RaceProof(Reason.NO_OVERLAP, 0, records);
        }
        if (parked.stream().map(ClaimEntered::logicalId).distinct().count() > 1) {
            return new RaceProof(Reason.RACERS_DISAGREE, 0, records);
        }
        List<Recorded<ClaimReported>> results = parked.stream()
                .flatMap(entry -> findResult(entry, step).stream())
                .filter(result -> clocks.isBefore(release.orElseThrow(), result))
                .toList();
        return proveLockstep(results, step, clocks, records);
    }

    /** Lists the racers that were parked together before the step had an effect. */
    private static List<ClaimEntered> listParkedRacers(
            Recorded<BarrierReleased> release, StepRecords step, Clocks clocks) {
        if (!step.getAttempts().stream().allMatch(attempt -> clocks.isBefore(release, attempt))) {
            return List.of();
        }
        return release.event().dispatches().stream()
                .flatMap(dispatch -> step.findEvent(ClaimEntered.class, entry -> entry.dispatch() == dispatch).stream())
                .filter(entry -> clocks.isBefore(entry, release))
                .map(Recorded::event)
                .toList();
    }

    private static Optional<Recorded<ClaimReported>> findResult(ClaimEntered entry, StepRecords step) {
        return step.findEvent(
                ClaimReported.class,
                result ->
                        result.dispatch() == entry.dispatch() && result.sender().equals(entry.sender()));
    }

    private static RaceProof proveLockstep(
            List<Recorded<ClaimReported>> results, StepRecords step, Clocks clocks, List<RecordId> records) {
        Recorded<ClaimReported> firstWin =
                step.findEvent(ClaimReported.class, ClaimReported::won).orElse(null);
        if (firstWin == null || !isContested(firstWin, results)) {
            return new RaceProof(Reason.CLAIM_NOT_REPORTED, 0, records);
        }
        List<Recorded<LockstepRound>> rounds = step.listEvents(LockstepRound.class);
        List<Recorded<ClaimReported>> inLockstep = results.stream()
                .filter(result -> !listStatesBefore(firstWin, result.event(), rounds, clocks)
                        .contains(RacerState.TIMED_OUT))
                .toList();
        if (!isContested(firstWin, inLockstep)) {
            return new RaceProof(Reason.LOCKSTEP_BROKEN, 0, records);
        }
        // A racer that waits for the winner's lock has its reply held only after the first win.
        List<Recorded<ClaimReported>> observed = inLockstep.stream()
                .filter(result -> result.event().awaitedReply()
                        && listStatesBefore(result, result.event(), rounds, clocks)
                                .contains(RacerState.REPLY_HELD))
                .toList();
        if (!isContested(firstWin, observed)) {
            return new RaceProof(Reason.CLAIM_NOT_OBSERVED, 0, records);
        }
        return step.getAttempts().isEmpty()
                ? new RaceProof(Reason.RACE_NOT_DELIVERED, 0, records)
                : new RaceProof(Reason.SATISFIED, measureWidth(observed), records);
    }

    /** Lists the states of {@code racer} in the rounds before {@code end}. A round that omits it has timed it out. */
    private static List<RacerState> listStatesBefore(
            Recorded<?> end, ClaimReported racer, List<Recorded<LockstepRound>> rounds, Clocks clocks) {
        return rounds.stream()
                .filter(round -> clocks.isBefore(round, end))
                .map(round -> round.event().racers().getOrDefault(racer.dispatch(), RacerState.TIMED_OUT))
                .toList();
    }

    private static boolean isContested(Recorded<ClaimReported> win, List<Recorded<ClaimReported>> results) {
        return results.contains(win) && measureWidth(results) >= 2;
    }

    private static int measureWidth(List<Recorded<ClaimReported>> results) {
        return countHosts(results.stream().map(result -> result.event().sender()));
    }

    private static int countHosts(Stream<Sender> senders) {
        return (int) senders.map(Sender::host).distinct().count();
    }
}
