package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Collection;
import java.util.List;

/** Derives whether the graceful stops of a run tested a drain, or only an exit like that of a crash. */
final class DrainCoverage {
    private DrainCoverage() {}

    static boolean isDrainUntested(Collection<ExperimentResult> results) {
        List<ExperimentAttempt> stops = results.stream()
                .filter(result -> isStopAtGate(result.experiment().injections()))
                .flatMap(result -> result.attempts().stream())
                .map(ExperimentResult.CellAttempt::attempt)
                .filter(attempt -> attempt.status() == ExperimentAttempt.Status.LANDED)
                .toList();
        return !stops.isEmpty() && stops.stream().allMatch(DrainCoverage::hasExitedAtGate);
    }

    private static boolean isStopAtGate(List<Injection> injections) {
        return injections.size() == 1
                && injections.getFirst().action() == ActionKind.STOP_HOST
                && injections.getFirst().point().kind() == Point.Kind.GATE;
    }

    private static boolean hasExitedAtGate(ExperimentAttempt attempt) {
        List<Sender> stopped = List.of();
        for (EvidenceRecord record : attempt.records()) {
            if (record.event() instanceof FaultStarted start) {
                stopped = start.targets();
            } else if (record.event() instanceof HostExited exit && stopped.contains(exit.sender())) {
                return true;
            } else if (record.event() instanceof GateOpened opening && stopped.contains(opening.sender())) {
                return false;
            }
        }
        return false;
    }
}
