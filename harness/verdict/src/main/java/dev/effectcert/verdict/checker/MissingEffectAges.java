package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Measures how long a deployment without a full quiet window ran after a workflow's completion. Confined to one thread. */
final class MissingEffectAges {
    enum Age {
        /** The effect may still be in an outbox. */
        YOUNG,
        /** It had enough time without a fault, but the engine was busy or slow in that time. */
        OVERDUE,
        /** The engine was idle and undisturbed for all of that time without a break, as in a quiet window. */
        LOST
    }

    /** The periods in which no fault was active, and those of them in which the engine was also idle and responsive. */
    private record Periods(List<TimeRange> undisturbed, List<TimeRange> idle) {}

    private final RunHistory history;
    private final Completeness completeness;
    private final long deliveryTimeoutNs;
    private final Map<Integer, Periods> periodsByAgent = new HashMap<>();

    MissingEffectAges(RunHistory history, Completeness completeness) {
        this.history = history;
        this.completeness = completeness;
        Timings timings = history.run().manifest().timings();
        deliveryTimeoutNs =
                timings.recoveryDeadline().plus(timings.redeliveryHorizon()).toNanos();
    }

    Age classifyAge(int step) {
        return history.findCompletionOfStep(step).map(this::classifyAge).orElse(Age.YOUNG);
    }

    private Age classifyAge(Recorded<?> completion) {
        Periods periods = periodsByAgent.computeIfAbsent(completion.getAgent(), this::listPeriods);
        TimeRange later = new TimeRange(completion.timeNs(), TimeRange.INFINITY_NS);
        if (periods.idle().stream()
                .anyMatch(period -> later.intersectRange(period).getLengthNs() >= deliveryTimeoutNs)) {
            return Age.LOST;
        }
        return later.measureOverlapNs(periods.undisturbed()) >= deliveryTimeoutNs ? Age.OVERDUE : Age.YOUNG;
    }

    /** Any host can have the effect in its outbox, so the disturbances of all count. The result is on the clock of {@code agent}. */
    private Periods listPeriods(int agent) {
        Clocks clocks = history.clocks();
        Set<TimeRange> faults = new HashSet<>();
        Set<TimeRange> activity = new HashSet<>();
        Map<Integer, Set<Integer>> hostsByAgent = new HashMap<>();
        for (Sender sender : history.incarnations().listAll()) {
            int hostAgent = history.incarnations().getAgent(sender);
            hostsByAgent.computeIfAbsent(hostAgent, _ -> new HashSet<>()).add(sender.host());
            Stream.concat(
                            new Disturbances(history).streamHostFacts(sender, hostAgent, TimeRange.UNBOUNDED),
                            history.processFacts().streamCanaryLapses(hostAgent))
                    .forEach(fact -> (fact.kind().isNoise() && !fact.kind().isLabStall() ? activity : faults)
                            .add(clocks.convertRange(fact.period(), fact.agent(), agent)));
            Stream.concat(
                            history.streams().listSlowAckPeriods(sender.host()).stream(),
                            history.streams().getRefusalPeriods().getPeriodsByStep(sender.host()).values().stream())
                    .forEach(period -> faults.add(clocks.convertRange(period, hostAgent, agent)));
        }
        hostsByAgent.forEach((hostAgent, hosts) -> history.streams()
                .listAttemptPeriods(hosts)
                .forEach(period -> activity.add(clocks.convertRange(period, hostAgent, agent))));
        activity.addAll(faults);
        TimeRange complete = new TimeRange(0, completeness.getLimitNs(agent));
        return new Periods(
                complete.subtractRanges(List.copyOf(faults)), complete.subtractRanges(List.copyOf(activity)));
    }
}
