package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.scenario.ScenarioEvaluation;
import dev.effectcert.evidence.scenario.ScenarioRecords;
import dev.effectcert.plan.Scenario;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The results of a run's scenarios by name, derived from their records. The judging thread owns it. */
final class ScenarioCounter {
    private record ScenarioRun(RecordId end, ScenarioEvaluation evaluation) {}

    private final RunHistory history;
    private final ScenarioRecords records;
    private final Set<Integer> requiredSteps;
    private final Map<Integer, List<Recorded<Attempt>>> attemptsByStep = new HashMap<>();

    ScenarioCounter(RunHistory history) {
        this.history = history;
        records = new ScenarioRecords(history.run(), history.plan());
        requiredSteps = records.getRequiredSteps();
        history.log().getRecordsByFault().values().forEach(events -> events.forEach(records::addRecord));
        addRecords(history.log().listEvents(HostExited.class));
        addRecords(history.log().listEvents(WorkflowSubmitted.class));
        addRecords(history.log().listEvents(WorkflowCompleted.class));
    }

    Set<Integer> getRequiredSteps() {
        return requiredSteps;
    }

    void addStep(StepRecords step) {
        if (requiredSteps.contains(step.getStep())) {
            addRecords(step.listEvents(Event.class));
            attemptsByStep.put(step.getStep(), step.getAttempts());
        }
    }

    private void addRecords(List<? extends Recorded<?>> events) {
        events.forEach(event -> records.addRecord(new EvidenceRecord(event.id(), event.timeNs(), event.event())));
    }

    /** The absence of a repeat says nothing about an interleaving that never occurred. */
    void requireStagedScenarios(Consumer<Finding> findings) {
        evaluateScenarios().forEach((name, runs) -> {
            Coverage.ScenarioCounts counts = countRuns(name, runs);
            if (counts.staged() == 0 && !counts.isWaived()) {
                findings.accept(new Finding(
                        Reason.SCENARIO_NOT_STAGED,
                        null,
                        describeRuns(name, runs),
                        runs.stream().map(ScenarioRun::end).toList()));
            }
        });
    }

    private static String describeRuns(String name, List<ScenarioRun> runs) {
        if (runs.isEmpty()) {
            return "Scenario %s did not run.".formatted(name);
        }
        Map<String, Long> countsByResult = runs.stream()
                .collect(Collectors.groupingBy(
                        run -> Messages.formatConstant(run.evaluation().result()),
                        TreeMap::new,
                        Collectors.counting()));
        return "Scenario %s was never staged; its results are %s. In its last run, %s."
                .formatted(name, countsByResult, runs.getLast().evaluation().cause());
    }

    List<Coverage.ScenarioCounts> countScenarios() {
        return evaluateScenarios().entrySet().stream()
                .map(entry -> countRuns(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static Coverage.ScenarioCounts countRuns(String name, List<ScenarioRun> runs) {
        return new Coverage.ScenarioCounts(
                name,
                runs.size(),
                countResults(runs, ScenarioResult.STAGED),
                countResults(runs, ScenarioResult.INAPPLICABLE));
    }

    private Map<String, List<ScenarioRun>> evaluateScenarios() {
        Map<Integer, Recorded<ScenarioEnded>> endsById = new HashMap<>();
        history.log()
                .listEvents(ScenarioEnded.class)
                .forEach(end -> endsById.putIfAbsent(end.event().scenario(), end));
        Map<String, List<ScenarioRun>> runsByName = new LinkedHashMap<>();
        for (Scenario scenario : history.plan().getScenariosAndSpares()) {
            List<ScenarioRun> runs = runsByName.computeIfAbsent(scenario.name(), _ -> new ArrayList<>());
            Recorded<ScenarioEnded> end = endsById.get(scenario.id());
            if (end != null && end.getAgent() == history.run().getAgentOfGroup(scenario.group())) {
                runs.add(new ScenarioRun(end.id(), evaluateScenario(scenario, end)));
            }
        }
        return runsByName;
    }

    /** The agent's own result can only lower the derived one. */
    private ScenarioEvaluation evaluateScenario(Scenario scenario, Recorded<ScenarioEnded> end) {
        long siblingNs = scenario.findSibling(history.plan()).stream()
                .boxed()
                .flatMap(sibling -> attemptsByStep.getOrDefault(sibling, List.of()).stream())
                .mapToLong(attempt ->
                        history.clocks().convertTime(attempt, end.getAgent()).maxNs())
                .min()
                .orElse(Long.MAX_VALUE);
        ScenarioEvaluation derived = records.evaluateScenario(scenario, end.timeNs(), siblingNs);
        ScenarioResult reported = end.event().result();
        return rankResult(reported) < rankResult(derived.result())
                ? new ScenarioEvaluation(reported, "the agent did not confirm it")
                : derived;
    }

    private static int rankResult(ScenarioResult result) {
        return switch (result) {
            case STAGED -> 2;
            case INAPPLICABLE -> 1;
            case ANCHOR_NOT_REACHED, FAULT_NOT_LANDED, DISTURBED, HOLD_NOT_CONFIRMED -> 0;
        };
    }

    private static int countResults(List<ScenarioRun> runs, ScenarioResult result) {
        return (int)
                runs.stream().filter(run -> run.evaluation().result() == result).count();
    }
}
