package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that a landed attempt had the rivals and the other workflows that its experiment names. */
record SetupPremise(AttemptRecords records) {
    /** Returns a clause, if the harness did not establish the precondition. */
    Optional<String> findProblem() {
        return switch (records.attempt().experiment().precondition()) {
            // SettlementPremise, findInapplicability and the requirement parallel-branches check the last three.
            case NONE, SETTLED_STEP, SECOND_WORKFLOW, BRANCHES_AT_GATES -> Optional.empty();
            case CONTENDED ->
                require(
                        records.streamEvents(Dispatched.class)
                                .anyMatch(dispatch ->
                                        records.isTestedStep(dispatch.event().step())),
                        "the first step was not dispatched");
            case BURST ->
                require(streamSubmissionTimesNs(false).findAny().isPresent(), "no other workflow was submitted");
            case LATE_SUBMISSION ->
                require(
                        streamSubmissionTimesNs(true)
                                .allMatch(timeNs -> timeNs >= records.getTimeNs(ActionApplied.class, 0)),
                        "the workflow was submitted before the first fault");
        };
    }

    /** Returns a clause, if the engine had no worker for a second workflow, or no second host that polls. */
    Optional<String> findInapplicability() {
        Experiment experiment = records.attempt().experiment();
        boolean racesPolls = experiment.injections().stream()
                .anyMatch(injection ->
                        injection.action() == ActionKind.RACE_POLLS || injection.action() == ActionKind.STAGGER_POLLS);
        return require(!racesPolls || countHeldHosts() >= 2, "the polls of only one host were held")
                .or(() -> require(
                        experiment.precondition() != Precondition.SECOND_WORKFLOW
                                || records.findLastOtherOpeningNs(records.getTimeNs(PointReached.class, 0))
                                        .isPresent(),
                        "no other workflow waited at its gate"));
    }

    private long countHeldHosts() {
        return records.streamEvents(MessageHeld.class)
                .map(hold -> hold.event().sender().host())
                .distinct()
                .count();
    }

    private Stream<Long> streamSubmissionTimesNs(boolean isTested) {
        return records.streamEvents(WorkflowSubmitted.class)
                .filter(submission -> isTested
                        == (submission.event().workflow()
                                == records.getTestedWorkflow().index()))
                .map(submission -> submission.timeNs());
    }

    private static Optional<String> require(boolean condition, String problem) {
        return condition ? Optional.empty() : Optional.of(problem);
    }
}
