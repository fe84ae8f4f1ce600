package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.model.EngineTraits;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells which hosts can have held a step that left no record, in an engine that runs each workflow on one host. */
final class WorkflowOwners {
    private final RunHistory history;
    private final boolean areOwnersVisible;

    WorkflowOwners(RunHistory history) {
        this.history = history;
        Map<PlannedWorkflow, List<Sender>> sendersByWorkflow = history.sample()
                .streamCalibrationSteps(history)
                .filter(step -> switch (getWorkflow(step).purpose()) {
                    case CONTROL, RACE -> true;
                    default -> false;
                })
                .collect(Collectors.groupingBy(
                        this::getWorkflow,
                        Collectors.flatMapping(
                                step -> step.getAttempts().stream()
                                        .map(attempt -> attempt.event().sender()),
                                Collectors.toList())));
        areOwnersVisible = !sendersByWorkflow.isEmpty()
                && sendersByWorkflow.values().stream()
                        .allMatch(senders -> senders.stream().distinct().count() == 1)
                && EngineTraits.fromHistory(history).namesWorkflows();
    }

    /**
     * Selects the hosts that the records connect with {@code step}. A host can claim from a shared queue, and claim a
     * workflow's first step, by a key of the engine's own, so every host counts then.
     *
     * @param opening the first attempt of the last step before it that was not abandoned, or else the submission
     */
    Predicate<Sender> selectCandidates(StepRecords step, Recorded<?> opening) {
        // Only the load's workflows resemble the controls. A retry, a timer or a signal can move a workflow.
        if (!areOwnersVisible
                || getWorkflow(step).purpose() != PlannedWorkflow.Purpose.LOAD
                || !(opening.event() instanceof Attempt previous)) {
            return _ -> true;
        }
        return sender -> sender.equals(previous.sender())
                || history.claimBounds().findBoundNs(getWorkflow(step), sender) < TimeRange.INFINITY_NS
                || step.findEvent(GateEntered.class, entry -> entry.sender().equals(sender))
                        .isPresent();
    }

    private PlannedWorkflow getWorkflow(StepRecords step) {
        return history.plan().getWorkflowOfStep(step.getStep());
    }
}
