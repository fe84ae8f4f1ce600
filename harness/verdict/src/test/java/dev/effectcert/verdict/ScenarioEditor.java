package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.Scenario;
import java.util.List;
import java.util.function.Function;

/** Edits the records of one scenario of a passing history. An index counts its events of one type; -1 is the last. */
record ScenarioEditor(History history, Scenario scenario) {

    /** Edits the first scenario called {@code name}, and makes it the only one of that name that ran. */
    static ScenarioEditor isolateScenario(History history, String name) {
        List<Scenario> scenarios = listScenarios(history, name);
        scenarios.stream()
                .skip(1)
                .forEach(other -> history.removeEvents(ScenarioEnded.class, end -> end.scenario() == other.id()));
        return new ScenarioEditor(history, scenarios.getFirst());
    }

    static List<Scenario> listScenarios(History history, String name) {
        return history.plan.getScenarios().stream()
                .filter(scenario -> scenario.name().equals(name))
                .toList();
    }

    <E extends Event> E getEvent(Class<E> type, int index) {
        return type.cast(getRecord(type, index).event());
    }

    long getTimeMs(Class<? extends Event> type, int index) {
        return History.getTimeMs(getRecord(type, index));
    }

    ScenarioEditor addEvent(long timeMs, Event event) {
        history.addEvents(timeMs, scenario.group(), event);
        return this;
    }

    /** Compares by identity, since equal events occur at several times. */
    @SuppressWarnings("ReferenceEquality")
    ScenarioEditor removeEvent(Class<? extends Event> type, int index) {
        Event removed = getRecord(type, index).event();
        history.removeEvents(type, event -> event == removed);
        return this;
    }

    ScenarioEditor moveEvent(Class<? extends Event> type, int index, long offsetMs) {
        Event event = getEvent(type, index);
        long timeMs = getTimeMs(type, index);
        return removeEvent(type, index).addEvent(timeMs + offsetMs, event);
    }

    <E extends Event> ScenarioEditor replaceEvent(Class<E> type, int index, Function<E, Event> replacement) {
        E event = getEvent(type, index);
        long timeMs = getTimeMs(type, index);
        return removeEvent(type, index).addEvent(timeMs, replacement.apply(event));
    }

    /** Records that the scenario's fault number {@code index} ended without landing. */
    ScenarioEditor unconfirmFault(int index) {
        return removeEvent(FaultLanded.class, index)
                .replaceEvent(
                        FaultHealed.class,
                        index,
                        healing -> new FaultSkipped(healing.fault(), SkipReason.NOT_CONFIRMED));
    }

    /** Lists the messages of the findings that the scenario was not staged. */
    List<String> listObjections() {
        return history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings().stream()
                .filter(finding -> finding.reason() == Reason.SCENARIO_NOT_STAGED)
                .map(Finding::message)
                .filter(message -> message.startsWith("Scenario " + scenario.name() + " "))
                .toList();
    }

    void assertStaged() {
        assertThat(history.judgeRun().coverage().scenarios())
                .contains(new Coverage.ScenarioCounts(scenario.name(), 1, 1, 0));
    }

    void assertNotStaged(String cause) {
        assertThat(listObjections()).singleElement().asString().contains(cause);
    }

    private EvidenceRecord getRecord(Class<? extends Event> type, int index) {
        List<EvidenceRecord> records = history.listRecords().stream()
                .filter(record -> type.isInstance(record.event()) && isOwnRecord(record))
                .toList();
        return index < 0 ? records.getLast() : records.get(index);
    }

    private boolean isOwnRecord(EvidenceRecord record) {
        return switch (record.event()) {
            case FaultEvent event -> history.plan.getFaults().get(event.fault()).step() == scenario.step();
            case WorkflowEvent event -> event.workflow() == scenario.workflow();
            case ScenarioEnded end -> end.scenario() == scenario.id();
            default ->
                record.getStep() == scenario.step()
                        || scenario.findSibling(history.plan).stream().anyMatch(step -> step == record.getStep());
        };
    }
}
