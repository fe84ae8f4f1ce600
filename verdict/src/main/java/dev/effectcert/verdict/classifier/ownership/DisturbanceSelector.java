package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.history.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Selects what touched one executor of a step, and puts it on that executor's clock. */
final class DisturbanceSelector {
    private final RunHistory history;
    private final StepRecords step;
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final Map<RecordId, Disturbance> anomalies;
    private final Map<Integer, Long> lastRecordNsByAgent = new HashMap<>();

    DisturbanceSelector(RunHistory history, StepRecords step, EngineTimeouts timeouts, Certainty certainty) {
        this.history = history;
        this.step = step;
        this.timeouts = timeouts;
        this.certainty = certainty;
        anomalies = step.indexAckAnomalies();
    }

    /** Leaves out what ended too long before {@code claimNs} to have aged a lease. */
    List<Disturbance> selectDisturbances(Sender executor, int agent, long claimNs, List<Recorded<Attempt>> attempts) {
        long fromNs = claimNs - timeouts.getSettlementNs();
        long toNs = lastRecordNsByAgent.computeIfAbsent(agent, this::findLastRecordNs);
        Stream<Disturbance> ofExecutor = Stream.of(
                        history.disturbances().streamForHost(executor.host(), agent),
                        step.listHolds().stream(),
                        history.serviceDelays().streamDelays(executor, fromNs, toNs),
                        streamPeerExits(executor))
                .flatMap(Function.identity())
                .filter(disturbance -> disturbance.sender() == null || executor.equals(disturbance.sender()));
        List<Disturbance> disturbances = Stream.concat(
                        ofExecutor,
                        attempts.stream().flatMap(attempt -> Stream.ofNullable(anomalies.get(attempt.id()))))
                .filter(disturbance ->
                        certainty == Certainty.POSSIBLE || disturbance.kind().isConfirmed())
                .map(disturbance -> convertDisturbance(disturbance, agent))
                .filter(disturbance -> disturbance.period().getLengthNs() >= 0
                        && disturbance.period().maxNs() >= fromNs)
                .toList();
        return certainty == Certainty.POSSIBLE ? disturbances : removeShutdownStalls(disturbances);
    }

    /** A draining host may have closed its server, so its failed health checks do not prove that it was starved. */
    private List<Disturbance> removeShutdownStalls(List<Disturbance> disturbances) {
        // A stall is measured from the last check that succeeded.
        long shutdownNs = disturbances.stream()
                .filter(stop -> stop.kind() == Kind.STOP)
                .mapToLong(stop -> stop.period().minNs() - timeouts.stallNs())
                .reduce(TimeRange.INFINITY_NS, Math::min);
        return disturbances.stream()
                .filter(stall -> stall.kind() != Kind.STALL
                        || stall.sender() == null
                        || stall.period().minNs() < shutdownNs)
                .toList();
    }

    /** Nothing after the step's last attempt can precede one of its executions. */
    private long findLastRecordNs(int agent) {
        return step.getAttempts().stream()
                .map(attempt -> history.clocks().convertTime(attempt, agent).maxNs())
                .max(Long::compare)
                .or(() -> history.findCompletionOfStep(step.getStep())
                        .map(completion ->
                                history.clocks().convertTime(completion, agent).maxNs()))
                .orElse(TimeRange.INFINITY_NS);
    }

    /** Hosts that have peer links and no service keep their state on each other. With a service, they still may. */
    private Stream<Disturbance> streamPeerExits(Sender executor) {
        Manifest manifest = history.run().manifest();
        if (!manifest.capabilities().contains(Capability.PEER_LINKS)
                || (certainty == Certainty.PROVEN && !manifest.services().isEmpty())) {
            return Stream.empty();
        }
        return history.disturbances()
                .streamAll()
                .filter(exit -> exit.kind() == Kind.EXIT && !executor.equals(exit.sender()))
                .map(exit -> new Disturbance(
                        Kind.BROKEN_LINK,
                        null,
                        exit.agent(),
                        new TimeRange(
                                exit.period().minNs(), exit.period().minNs() + exit.doubtNs() + timeouts.stallNs()),
                        exit.records(),
                        exit.doubtNs()));
    }

    private Disturbance convertDisturbance(Disturbance disturbance, int agent) {
        TimeRange period = disturbance.period();
        TimeRange start = new TimeRange(period.minNs(), period.minNs() + disturbance.doubtNs());
        TimeRange end = new TimeRange(period.maxNs(), period.maxNs());
        return new Disturbance(
                disturbance.kind(),
                disturbance.sender(),
                agent,
                new TimeRange(
                        certainty.selectStartNs(history.clocks().convertRange(start, disturbance.agent(), agent)),
                        certainty.selectDeadlineNs(history.clocks().convertRange(end, disturbance.agent(), agent))),
                disturbance.records());
    }
}
