package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Finds an adapter whose effect or status passes a closed gate. The scenarios would then interrupt no step. */
record GateChecker(RunHistory history) implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        List<Recorded<GateEntered>> entries = step.listEvents(GateEntered.class);
        if (!entries.isEmpty()) {
            Set<String> enteredIds = new HashSet<>();
            Set<String> reenteredIds = new HashSet<>();
            for (Recorded<GateEntered> entry : entries) {
                if (!enteredIds.add(entry.event().executionId())) {
                    reenteredIds.add(entry.event().executionId());
                }
            }
            findEarlyEffect(step, reenteredIds)
                    .or(() -> findEffectOfFailedBody(step, reenteredIds))
                    .or(() -> findEffectWithoutEntry(step, entries))
                    .or(() -> findEarlyCompletion(step, entries))
                    .ifPresent(findings);
        }
    }

    private Optional<Finding> findEarlyEffect(StepRecords step, Set<String> reenteredIds) {
        Map<String, Map<Sender, Recorded<Attempt>>> firstAttempts = new HashMap<>();
        for (Recorded<Attempt> attempt : step.getAttempts()) {
            firstAttempts
                    .computeIfAbsent(attempt.event().executionId(), _ -> new LinkedHashMap<>())
                    .putIfAbsent(attempt.event().sender(), attempt);
        }
        for (Recorded<GateOpened> opening : step.listEvents(GateOpened.class)) {
            String id = opening.event().executionId();
            // Another run of the body may have sent under a reused id, which has its own reason.
            boolean hasOneEntry = !reenteredIds.contains(id);
            for (Recorded<Attempt> attempt :
                    firstAttempts.getOrDefault(id, Map.of()).values()) {
                if ((hasOneEntry
                                || attempt.event()
                                        .sender()
                                        .equals(opening.event().sender()))
                        && history.clocks().isBefore(attempt, opening)) {
                    return Optional.of(Finding.createForStep(
                            Reason.GATE_NOT_AWAITED,
                            step.getStep(),
                            "was sent while the gate entry of its execution was unanswered",
                            List.of(attempt.id(), opening.id())));
                }
            }
        }
        return Optional.empty();
    }

    /** A body that entered again under the same id may have lost the first response. */
    private static Optional<Finding> findEffectOfFailedBody(StepRecords step, Set<String> reenteredIds) {
        for (Recorded<BodyFailed> failure : step.listEvents(BodyFailed.class)) {
            String id = failure.event().executionId();
            Optional<Recorded<Attempt>> effect = step.listAttempts(id).stream().findFirst();
            if (effect.isPresent() && !reenteredIds.contains(id)) {
                return Optional.of(Finding.createForStep(
                        Reason.GATE_NOT_AWAITED,
                        step.getStep(),
                        "was sent by an execution that its gate had told to fail",
                        List.of(failure.id(), effect.get().id())));
            }
        }
        return Optional.empty();
    }

    /** The ids of gate entries say nothing about effects that have other ids. */
    private static Optional<Finding> findEffectWithoutEntry(StepRecords step, List<Recorded<GateEntered>> entries) {
        Recorded<GateEntered> entry = entries.getFirst();
        boolean isAmbiguous = entries.size() > 1
                || step.findEvent(
                                Attempt.class,
                                attempt ->
                                        !attempt.sender().equals(entry.event().sender())
                                                || attempt.executionId()
                                                        .equals(entry.event().executionId()))
                        .isPresent();
        return step.getAttempts().stream()
                .findFirst()
                .filter(_ -> !isAmbiguous)
                .map(attempt -> Finding.createForStep(
                        Reason.GATE_NOT_AWAITED,
                        step.getStep(),
                        "entered its gate with the executionId %s, but was sent with %s"
                                .formatted(
                                        Messages.quoteId(entry.event().executionId()),
                                        Messages.quoteId(attempt.event().executionId())),
                        List.of(entry.id(), attempt.id())));
    }

    /** An outbox may send after the completion, but no body can have finished before it passed the gate. */
    private Optional<Finding> findEarlyCompletion(StepRecords step, List<Recorded<GateEntered>> entries) {
        List<Recorded<GateOpened>> openings = step.listEvents(GateOpened.class);
        List<Recorded<?>> passages = new ArrayList<>(step.getAttempts());
        passages.addAll(openings);
        // Each opening answers the first entry of its execution that has no opening yet.
        Map<String, Integer> openingCounts = new HashMap<>();
        openings.forEach(opening -> openingCounts.merge(opening.event().executionId(), 1, Integer::sum));
        for (Recorded<GateEntered> entry : entries) {
            if (openingCounts.merge(entry.event().executionId(), -1, Integer::sum) < 0) {
                passages.add(entry);
            }
        }
        return history.findCompletionOfStep(step.getStep())
                .filter(completion -> !completion.event().abandonedSteps().contains(step.getStep())
                        && passages.stream()
                                .allMatch(passage -> history.clocks().isBefore(completion, passage)))
                .map(completion -> Finding.createForStep(
                        Reason.COMPLETION_PREMATURE,
                        step.getStep(),
                        "had not passed its gate when its workflow was reported complete",
                        List.of(completion.id(), passages.getFirst().id())));
    }
}
