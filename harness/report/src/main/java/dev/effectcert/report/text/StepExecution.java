package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One run of a step's body, or one further delivery of a run.
 *
 * @param number from 1, in the order in which the executions started. An original can deliver after its repeat
 * @param startIndex the index, in the step's history, of the gate entry or else of the first attempt
 * @param effectIndex the index of the first attempt
 */
record StepExecution(int number, Sender executor, Attempt attempt, int startIndex, int effectIndex) {
    /** Lists the executions that delivered an effect, by number. */
    static List<StepExecution> listExecutions(List<Event> history) {
        Map<String, Integer> entryIndexes = new HashMap<>();
        Set<List<String>> deliveries = new HashSet<>();
        SortedMap<Integer, Integer> effectIndexesByStart = new TreeMap<>();
        for (int index = 0; index < history.size(); index++) {
            if (history.get(index) instanceof GateEntered entry) {
                entryIndexes.putIfAbsent(entry.executionId(), index);
            } else if (history.get(index) instanceof Attempt attempt && deliveries.add(getKey(attempt))) {
                effectIndexesByStart.put(
                        Objects.requireNonNullElse(entryIndexes.remove(attempt.executionId()), index), index);
            }
        }
        List<StepExecution> executions = new ArrayList<>();
        effectIndexesByStart.forEach((startIndex, effectIndex) -> {
            Attempt attempt = (Attempt) history.get(effectIndex);
            Sender executor = history.get(startIndex) instanceof GateEntered entry ? entry.sender() : attempt.sender();
            executions.add(new StepExecution(executions.size() + 1, executor, attempt, startIndex, effectIndex));
        });
        return executions;
    }

    /** Attempts with equal keys are retries of one effect. */
    static List<String> getKey(Attempt attempt) {
        return List.of(attempt.deliveryId(), attempt.executionId());
    }
}
