package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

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
        Set<Boolean> namings = new HashSet<>();
        for (StepRecords step : steps) {
            PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
            if (isCell
                    || workflow.purpose() == PlannedWorkflow.Purpose.CONTROL
                    || workflow.purpose() == PlannedWorkflow.Purpose.RACE) {
                step.getExecutions()
                        .forEach(execution ->
                                namings.add(history.claimBounds().findBoundNs(workflow, execution.executor())
                                        <= execution.start().timeNs()));
            }
        }
        OptionalLong outboxDelayNs = measureOutboxDelayNs(history.log());
        return new EngineTraits(
                outboxDelayNs.isPresent()
                        || steps.stream()
                                .flatMap(step -> step.getExecutions().stream())
                                .anyMatch(execution -> isRelayed(execution) || isSentAfterRestart(execution)),
                steps.stream().flatMap(step -> step.getExecutions().stream()).anyMatch(EngineTraits::isRelayed),
                namings.equals(Set.of(true)),
                Math.min(
                        outboxDelayNs.orElse(0),
                        history.run().manifest().timings().redeliveryHorizon().toNanos()));
    }

    /** Only cells crash a host that is certain to await an ack, so the main deployment relies on them. */
    private static OptionalLong measureOutboxDelayNs(RunLog log) {
        record CellExecution(int cell, int step, String executionId) {}
        record CellSender(int cell, Sender sender) {}
        Map<CellExecution, Sender> lastSenders = new HashMap<>();
        Map<CellSender, Long> readyTimesNs = new HashMap<>();
        LongStream.Builder delaysNs = LongStream.builder();
        for (Recorded<InCell> envelope : log.listEvents(InCell.class)) {
            if (envelope.event() instanceof InCell(int cell, HostReady ready)) {
                readyTimesNs.put(new CellSender(cell, ready.sender()), envelope.timeNs());
            } else if (envelope.event() instanceof InCell(int cell, Attempt attempt)) {
                Sender sender = attempt.sender();
                CellExecution execution = new CellExecution(cell, attempt.step(), attempt.executionId());
                Sender last = lastSenders.computeIfAbsent(execution, _ -> sender);
                if (last.host() == sender.host() && !last.equals(sender)) {
                    lastSenders.put(execution, sender);
                    delaysNs.add(envelope.timeNs()
                            - readyTimesNs.getOrDefault(new CellSender(cell, sender), envelope.timeNs()));
                }
            }
        }
        return delaysNs.build().max();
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
