package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Finds an execution id that names more than one run of a body, under which a repeat would count as a retry. */
final class ExecutionIdChecker implements Checker {
    private record FirstUse(int step, RecordId record) {}

    private final RunHistory history;
    /** Holds gated and control steps only, so that it does not grow with the load. */
    private final Map<String, FirstUse> firstUses = new HashMap<>();

    ExecutionIdChecker(RunHistory history) {
        this.history = history;
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        findSecondRun(step)
                .or(() -> findLogicalIdUse(step))
                .or(() -> findOtherStep(step))
                .ifPresent(findings);
    }

    /** Attempts cannot show this, because any host may resend a stored delivery. */
    private Optional<Finding> findSecondRun(StepRecords step) {
        Map<String, Recorded<GateEntered>> latestEntries = new HashMap<>();
        for (Recorded<GateEntered> entry : step.listEvents(GateEntered.class)) {
            Recorded<GateEntered> previous = latestEntries.put(entry.event().executionId(), entry);
            if (previous != null && !isPossibleRetry(step, previous, entry)) {
                return Optional.of(createFinding(
                        step,
                        "was run by %s and again by %s under the executionId %s"
                                .formatted(
                                        Messages.formatSender(previous.event().sender()),
                                        Messages.formatSender(entry.event().sender()),
                                        Messages.quoteId(entry.event().executionId())),
                        previous.id(),
                        entry.id()));
            }
        }
        return Optional.empty();
    }

    /** A gate request is retried only by its sender, before the effect, and if its response was held or delayed. */
    private boolean isPossibleRetry(StepRecords step, Recorded<GateEntered> previous, Recorded<GateEntered> entry) {
        Sender sender = entry.event().sender();
        String id = entry.event().executionId();
        boolean hasSentBetween = step.listAttempts(id).stream()
                .anyMatch(attempt -> history.clocks().isBefore(previous, attempt)
                        && history.clocks().isBefore(attempt, entry));
        boolean wasHeld = step.findGateOpening(id).isPresent();
        return sender.equals(previous.event().sender())
                && !hasSentBetween
                && !hasSentTwice(step, entry)
                && (wasHeld || HostActivity.isInterrupted(history, sender, step.getStep(), previous, entry));
    }

    /** One body has no cause to send again after an ack, but two that leave their gates together each send once. */
    private boolean hasSentTwice(StepRecords step, Recorded<GateEntered> entry) {
        Sender sender = entry.event().sender();
        Set<RecordId> unacknowledged = step.indexAckAnomalies().keySet();
        List<Recorded<Attempt>> attempts = step.listAttempts(entry.event().executionId()).stream()
                .filter(attempt -> attempt.event().sender().equals(sender) && !unacknowledged.contains(attempt.id()))
                .limit(2)
                .toList();
        return attempts.size() == 2
                && !HostActivity.isInterrupted(
                        history, sender, step.getStep(), attempts.getFirst(), attempts.getLast());
    }

    private static Optional<Finding> findLogicalIdUse(StepRecords step) {
        return step.getAttempts().stream()
                .filter(attempt ->
                        attempt.event().executionId().equals(attempt.event().logicalId()))
                .findFirst()
                .map(attempt -> createFinding(
                        step,
                        "has its logicalId %s as its executionId"
                                .formatted(Messages.quoteId(attempt.event().logicalId())),
                        attempt.id()));
    }

    private Optional<Finding> findOtherStep(StepRecords step) {
        if (!history.plan().isGated(step.getStep())
                && history.plan().getWorkflowOfStep(step.getStep()).purpose() != PlannedWorkflow.Purpose.CONTROL) {
            return Optional.empty();
        }
        Map<String, RecordId> uses = new LinkedHashMap<>();
        for (Recorded<Attempt> attempt : step.getAttempts()) {
            uses.putIfAbsent(attempt.event().executionId(), attempt.id());
        }
        for (Map.Entry<String, RecordId> use : uses.entrySet()) {
            FirstUse earlier = firstUses.putIfAbsent(use.getKey(), new FirstUse(step.getStep(), use.getValue()));
            if (earlier != null) {
                return Optional.of(createFinding(
                        step,
                        "shares the executionId %s with step %s"
                                .formatted(Messages.quoteId(use.getKey()), earlier.step()),
                        earlier.record(),
                        use.getValue()));
            }
        }
        return Optional.empty();
    }

    private static Finding createFinding(StepRecords step, String predicate, RecordId... records) {
        return Finding.createForStep(Reason.EXECUTION_ID_REUSED, step.getStep(), predicate, List.of(records));
    }
}
