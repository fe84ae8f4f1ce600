package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.Map;

/**
 * For each host and step, the period from the first refused attempt to the last. A host that sends its effects in order
 * sends no other step meanwhile, and in a batch those belong to other experiments. Not thread-safe.
 */
public final class RefusalPeriods {
    private final Map<Integer, Map<Integer, TimeRange>> periodsByHost = new HashMap<>();

    public void addRecord(AttemptRefused refusal, long timeNs) {
        addPeriod(refusal.sender().host(), refusal.step(), new TimeRange(timeNs, timeNs));
    }

    public void addAll(RefusalPeriods other) {
        other.periodsByHost.forEach(
                (host, periods) -> periods.forEach((step, period) -> addPeriod(host, step, period)));
    }

    /** Returns the periods of {@code host}, on the clock of its agent. */
    public Map<Integer, TimeRange> getPeriodsByStep(int host) {
        return periodsByHost.getOrDefault(host, Map.of());
    }

    private void addPeriod(int host, int step, TimeRange period) {
        periodsByHost.computeIfAbsent(host, _ -> new HashMap<>()).merge(step, period, TimeRange::spanRange);
    }
}
