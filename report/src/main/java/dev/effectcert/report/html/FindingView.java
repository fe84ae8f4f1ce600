package dev.effectcert.report.html;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.text.LostDispatches;
import dev.effectcert.report.text.RepeatCause;
import dev.effectcert.report.text.RepeatDiagnosis;
import dev.effectcert.report.text.StepDescriber;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.report.text.StepNarrator;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A finding with the history of its step.
 *
 * @param plannedStep empty unless the finding is about one of the engine's steps
 * @param events empty if the report shows no history for the finding
 * @param omittedEventCount the records beyond the limit that keeps the report small
 * @param story the history in one sentence, or empty
 */
public record FindingView(
        Finding finding,
        String plannedStep,
        List<StepEvent> events,
        int omittedEventCount,
        StepDiagram diagram,
        String story,
        @Nullable RepeatCause cause) {
    private static final int MAX_UNCITED_EVENTS = 120;
    private static final int MAX_LISTED_EFFECTS = 4;

    static FindingView createWithoutStep(Finding finding) {
        return new FindingView(finding, "", List.of(), 0, new StepDiagram(List.of(), Set.of()), "", null);
    }

    /** Lists the first attempt of each of the step's first few effects, whose ids a team can find in its own logs. */
    public List<StepEvent> listEffects() {
        return events.stream()
                .filter(event -> event.kind() == StepEvent.Kind.EFFECT || event.kind() == StepEvent.Kind.REPEAT)
                .sorted(Comparator.comparing(StepEvent::kind))
                .limit(MAX_LISTED_EFFECTS)
                .toList();
    }

    static FindingView create(Finding finding, Plan plan, Map<Integer, StepHistory> histories) {
        Set<RecordId> cited = Set.copyOf(finding.records());
        Integer step = finding.step();
        StepHistory history = step == null ? null : histories.get(step);
        List<StepEvent> events = history == null
                ? List.of()
                : LostDispatches.collapseSeries(StepDescriber.describeHistory(plan, history), cited);
        List<StepEvent> shown = IntStream.range(0, events.size())
                .filter(index -> index < MAX_UNCITED_EVENTS
                        || cited.contains(events.get(index).getId()))
                .mapToObj(events::get)
                .toList();
        return new FindingView(
                finding,
                step == null || step >= plan.getStepCount() ? "" : StepDescriber.describePlan(plan, step),
                shown,
                events.size() - shown.size(),
                new StepDiagram(shown, cited),
                StepNarrator.narrateHistory(plan, events),
                RepeatDiagnosis.findCause(finding.reason(), plan, events).orElse(null));
    }
}
