package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.legacy.PairScenario;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.experiment.JudgedCells;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts the attempts at a run's scenarios by name. */
record ScenarioCounter(RunHistory history, JudgedCells cells) {
    /** The agents of this release confirmed no hold, and held a live owner for less time than today's rules need. */
    private static final String UNCONFIRMED_RELEASE = "0.1.0";

    List<Coverage.ScenarioCounts> countScenarios() {
        Map<String, List<ExperimentAttempt.Status>> statusesByName = new LinkedHashMap<>();
        for (Scenario scenario : history.plan().getScenarios()) {
            List<ExperimentAttempt.Status> statuses =
                    statusesByName.computeIfAbsent(scenario.name(), _ -> new ArrayList<>());
            Stream.ofNullable(cells.experiments().get(scenario.experiment().computeId()))
                    .flatMap(result -> result.attempts().stream())
                    .forEach(entry -> statuses.add(entry.attempt().status()));
        }
        return Stream.concat(
                        countResults(
                                statusesByName, ExperimentAttempt.Status.LANDED, ExperimentAttempt.Status.INAPPLICABLE),
                        countPairScenarios())
                .toList();
    }

    /** Checks a run of bundle format 1 or 2. The scenarios of any other are experiments, whose coverage is checked with the cells. */
    void requirePairScenarios(Consumer<Finding> findings) {
        boolean isUnconfirmed = history.run().harnessVersion().equals(UNCONFIRMED_RELEASE);
        countPairScenarios()
                .filter(counts -> isUnconfirmed || (counts.staged() == 0 && !counts.isWaived()))
                .forEach(counts -> findings.accept(Finding.createForRun(
                        Reason.SCENARIO_NOT_STAGED,
                        "No agent confirmed that scenario %s was staged.".formatted(counts.name()))));
    }

    private Stream<Coverage.ScenarioCounts> countPairScenarios() {
        Map<Integer, ScenarioResult> resultsById = new HashMap<>();
        history.log()
                .listEvents(ScenarioEnded.class)
                .forEach(end -> resultsById.putIfAbsent(
                        end.event().scenario(), end.event().result()));
        Map<String, List<ScenarioResult>> resultsByName =
                history.plan().getSchedule().pairs().listScenariosAndSpares().stream()
                        .collect(Collectors.groupingBy(
                                PairScenario::name,
                                LinkedHashMap::new,
                                Collectors.flatMapping(
                                        scenario -> Stream.ofNullable(resultsById.get(scenario.id())),
                                        Collectors.toList())));
        return countResults(resultsByName, ScenarioResult.STAGED, ScenarioResult.INAPPLICABLE);
    }

    private static <R> Stream<Coverage.ScenarioCounts> countResults(
            Map<String, List<R>> resultsByName, R staged, R inapplicable) {
        return resultsByName.entrySet().stream()
                .map(entry -> new Coverage.ScenarioCounts(
                        entry.getKey(),
                        entry.getValue().size(),
                        Collections.frequency(entry.getValue(), staged),
                        Collections.frequency(entry.getValue(), inapplicable)));
    }
}
