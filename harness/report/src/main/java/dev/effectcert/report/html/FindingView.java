package dev.effectcert.report.html;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.LostDispatches;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.Finding;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A finding with as much of its step's history as the page shows.
 *
 * @param events empty if the report shows no history for the finding
 * @param omittedEventCount the records beyond the limit that keeps the report small
 */
public record FindingView(
        FindingHistory history,
        List<StepEvent> events,
        int omittedEventCount,
        StepDiagram diagram,
        List<String> logLines) {
    private static final int MAX_UNCITED_EVENTS = 120;
    private static final int MAX_LISTED_EFFECTS = 4;

    static FindingView create(FindingHistory history, List<String> logLines) {
        Set<RecordId> cited = Set.copyOf(history.finding().records());
        List<StepEvent> events = LostDispatches.collapseSeries(history.events(), cited);
        List<StepEvent> shown = IntStream.range(0, events.size())
                .filter(index -> index < MAX_UNCITED_EVENTS
                        || cited.contains(events.get(index).getId()))
                .mapToObj(events::get)
                .toList();
        return new FindingView(
                history,
                history.insertRequests(shown),
                events.size() - shown.size(),
                new StepDiagram(
                        Stream.concat(history.causalRequests().stream(), shown.stream())
                                .sorted(Comparator.comparingLong(StepEvent::offsetNs))
                                .toList(),
                        cited),
                logLines);
    }

    public Finding getFinding() {
        return history.finding();
    }

    /** Lists the first attempt of each of the step's first few effects, whose ids a team can find in its own logs. */
    public List<StepEvent> listEffects() {
        return events.stream()
                .filter(event -> event.kind() == StepEvent.Kind.EFFECT || event.kind() == StepEvent.Kind.REPEAT)
                .sorted(Comparator.comparing(StepEvent::kind))
                .limit(MAX_LISTED_EFFECTS)
                .toList();
    }
}
