package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.history.Completeness;
import dev.effectcert.verdict.history.Disturbances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures how long a deployment without a full quiet window ran after a workflow's completion. Confined to one thread. */
final class MissingEffectAges {
    enum Age {
        /** The effect may still be in an outbox. */
        YOUNG,
        /** Each host had enough time without a fault, but the engine was busy or slow in that time. */
        OVERDUE,
        /** The engine was idle and undisturbed for all of that time without a break, as in a quiet window. */
        LOST
    }

    /**
     * Any host can have the effect in its outbox.
     *
     * @param undisturbedByHost the periods in which no fault is known to have touched the host
     * @param idle the periods in which every host was provably undisturbed, idle and responsive
     */
    private record Periods(List<List<TimeRange>> undisturbedByHost, List<TimeRange> idle) {}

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
        return periods.undisturbedByHost().stream()
                        .allMatch(undisturbed -> later.measureOverlapNs(undisturbed) >= deliveryTimeoutNs)
                ? Age.OVERDUE
                : Age.YOUNG;
    }

    /** The result is on the clock of {@code agent}. */
    private Periods listPeriods(int agent) {
        Clocks clocks = history.clocks();
        List<List<TimeRange>> undisturbedByHost = new ArrayList<>();
        Set<TimeRange> activity = new HashSet<>();
        Map<Integer, Set<Integer>> hostsByAgent = new HashMap<>();
        Map<Integer, List<Sender>> sendersByHost =
                history.incarnations().listAll().stream().collect(Collectors.groupingBy(Sender::host));
        sendersByHost.forEach((host, senders) -> {
            int hostAgent = history.incarnations().getAgent(senders.getFirst());
            hostsByAgent.computeIfAbsent(hostAgent, _ -> new HashSet<>()).add(host);
            List<TimeRange> faults = new ArrayList<>();
            Stream.concat(
                            senders.stream()
                                    .flatMap(sender -> new Disturbances(history)
                                            .streamHostFacts(sender, hostAgent, TimeRange.UNBOUNDED)),
                            history.processFacts().streamCanaryLapses(hostAgent))
                    .forEach(fact -> (fact.kind().isNoise() && !fact.kind().isLabStall() ? activity : faults)
                            .add(clocks.convertRange(fact.period(), fact.agent(), agent)));
            Stream.concat(
                            history.streams().listSlowAckPeriods(host).stream(),
                            history.streams().getRefusalPeriods().getPeriodsByStep(host).values().stream())
                    .forEach(period -> faults.add(clocks.convertRange(period, hostAgent, agent)));
            activity.addAll(faults);
            long endNs = history.streams()
                    .findLastRecord(hostAgent)
                    .map(last -> clocks.convertTime(last, agent).minNs())
                    .orElse(0L);
            undisturbedByHost.add(new TimeRange(0, endNs).subtractRanges(faults));
        });
        hostsByAgent.forEach((hostAgent, hosts) -> history.streams()
                .listAttemptPeriods(hosts)
                .forEach(period -> activity.add(clocks.convertRange(period, hostAgent, agent))));
        return new Periods(
                undisturbedByHost,
                new TimeRange(0, completeness.getLimitNs(agent)).subtractRanges(List.copyOf(activity)));
    }
}
