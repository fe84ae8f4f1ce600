package dev.effectcert.verdict.model;

import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What the run's controls and gates show of how the engine works.
 *
 * @param hasOutbox whether deliveries are relayed, or a restarted host sent what its earlier incarnation had produced
 * @param relaysDeliveries whether one host was the first to send what another host's body had produced
 * @param namesWorkflows whether the links of every executor of a control or a race first carried the workflow's id
 * @param outboxDelayNs the longest time from a restart in a cell to the resend of an earlier incarnation's delivery,
 *     up to {@code redeliveryHorizon}
 */
public record EngineTraits(boolean hasOutbox, boolean relaysDeliveries, boolean namesWorkflows, long outboxDelayNs) {
    public static EngineTraits fromHistory(RunHistory history) {
        List<StepRecords> steps =
                history.sample().streamCalibrationSteps(history).parallel().toList();
        // A cell has neither, and gates its steps instead.
        boolean isCell = history.plan().getWorkflows().stream()
                .allMatch(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.SCENARIO);
        Set<Boolean> isNamedBeforeStart = new HashSet<>();
        for (StepRecords step : steps) {
            PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
            if (isCell
                    || workflow.purpose() == PlannedWorkflow.Purpose.CONTROL
                    || workflow.purpose() == PlannedWorkflow.Purpose.RACE) {
                step.getExecutions()
                        .forEach(execution ->
                                isNamedBeforeStart.add(history.claimBounds().findBoundNs(workflow, execution.executor())
                                        <= execution.start().timeNs()));
            }
        }
        OptionalLong outboxDelayNs = history.log().getCellTraits().outboxDelayNs();
        return new EngineTraits(
                outboxDelayNs.isPresent()
                        || steps.stream()
                                .flatMap(step -> step.getExecutions().stream())
                                .anyMatch(execution -> isRelayed(execution) || isSentAfterRestart(execution)),
                steps.stream().flatMap(step -> step.getExecutions().stream()).anyMatch(EngineTraits::isRelayed),
                isNamedBeforeStart.equals(Set.of(true)),
                Math.min(
                        outboxDelayNs.orElse(0),
                        history.run().manifest().timings().redeliveryHorizon().toNanos()));
    }

    private static boolean isSentAfterRestart(Execution execution) {
        return execution.attempts().stream()
                .map(attempt -> attempt.event().sender())
                .anyMatch(
                        sender -> sender.host() == execution.executor().host() && !sender.equals(execution.executor()));
    }

    private static boolean isRelayed(Execution execution) {
        return execution.attempts().getFirst().event().sender().host()
                != execution.executor().host();
    }
}
