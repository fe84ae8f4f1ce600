package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.RecordId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Summarizes the dispatches with which a scenario's rival polls a claimed step. */
public final class LostDispatches {
    private static final int NO_DISPATCH = -1;

    private LostDispatches() {}

    /**
     * Keeps the first and the last of each series of lost dispatches, and replaces the others with one event. Any other
     * record ends a series, and so does a dispatch that is in a race or has one of {@code citedRecords}.
     */
    public static List<StepEvent> collapseSeries(List<StepEvent> events, Set<RecordId> citedRecords) {
        Set<Integer> collapsible = findCollapsible(events, citedRecords);
        List<StepEvent> result = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < events.size(); index++) {
            if (!collapsible.contains(getDispatch(events.get(index)))) {
                result.addAll(summarizeSeries(events.subList(startIndex, index)));
                result.add(events.get(index));
                startIndex = index + 1;
            }
        }
        result.addAll(summarizeSeries(events.subList(startIndex, events.size())));
        return result;
    }

    private static Set<Integer> findCollapsible(List<StepEvent> events, Set<RecordId> citedRecords) {
        Set<Integer> dispatches = new HashSet<>(listDispatches(events, ClaimReported.class));
        for (StepEvent event : events) {
            if (citedRecords.contains(event.getId())
                    || (event.getEvent() instanceof Dispatched dispatch && dispatch.race() >= 0)
                    || (event.getEvent() instanceof ClaimReported result && result.won())) {
                dispatches.remove(getDispatch(event));
            }
        }
        return dispatches;
    }

    private static List<StepEvent> summarizeSeries(List<StepEvent> series) {
        List<Integer> complete = new ArrayList<>(listDispatches(series, Dispatched.class));
        complete.retainAll(Set.copyOf(listDispatches(series, ClaimReported.class)));
        if (complete.size() <= 3) {
            return series;
        }
        Set<Integer> omitted = Set.copyOf(complete.subList(1, complete.size() - 1));
        List<StepEvent> omittedEvents = series.stream()
                .filter(event -> omitted.contains(getDispatch(event)))
                .toList();
        List<StepEvent> kept = new ArrayList<>(series);
        kept.removeIf(event -> omitted.contains(getDispatch(event)));
        kept.add(series.indexOf(omittedEvents.getFirst()), createSummary(omittedEvents, omitted.size()));
        return kept;
    }

    private static StepEvent createSummary(List<StepEvent> events, int dispatchCount) {
        StepEvent first = events.getFirst();
        return new StepEvent(
                first.entry(),
                first.offsetNs(),
                events.stream()
                        .flatMap(event -> event.hosts().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                StepEvent.Kind.NEUTRAL,
                "lost",
                "%s more dispatches lost the claim, until %s; explain --all lists them"
                        .formatted(dispatchCount, events.getLast().formatTime()),
                dispatchCount);
    }

    private static List<Integer> listDispatches(List<StepEvent> events, Class<?> eventType) {
        return events.stream()
                .filter(event -> eventType.isInstance(event.getEvent()))
                .map(LostDispatches::getDispatch)
                .toList();
    }

    private static int getDispatch(StepEvent event) {
        return switch (event.getEvent()) {
            case Dispatched dispatch -> dispatch.dispatch();
            case ClaimEntered entry -> entry.dispatch();
            case BarrierReleased release
            when release.dispatches().size() == 1 -> release.dispatches().getFirst();
            case ClaimReported result -> result.dispatch();
            default -> NO_DISPATCH;
        };
    }
}
