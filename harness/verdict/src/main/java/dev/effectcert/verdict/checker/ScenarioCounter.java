package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the attempts at a run's scenarios by name. */
record ScenarioCounter(RunHistory history, JudgedCells cells) {
    List<Coverage.ScenarioCounts> countScenarios() {
        Map<String, List<ExperimentAttempt.Status>> statusesByName = new LinkedHashMap<>();
        for (Scenario scenario : history.plan().getScenarios()) {
            List<ExperimentAttempt.Status> statuses =
                    statusesByName.computeIfAbsent(scenario.name(), _ -> new ArrayList<>());
            Stream.ofNullable(cells.experiments().get(scenario.experiment().computeId()))
                    .flatMap(result -> result.attempts().stream())
                    .forEach(entry -> statuses.add(entry.attempt().status()));
        }
        return statusesByName.entrySet().stream()
                .map(entry -> new Coverage.ScenarioCounts(
                        entry.getKey(),
                        entry.getValue().size(),
                        Collections.frequency(entry.getValue(), ExperimentAttempt.Status.LANDED),
                        Collections.frequency(entry.getValue(), ExperimentAttempt.Status.INAPPLICABLE)))
                .toList();
    }
}
