package dev.effectcert.verdict.model;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects what touched one executor of a step, and puts it on that executor's clock. A proof gets no noise. */
final class FactSelector {
    private final RunHistory history;
    private final StepRecords step;
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final List<Fact> claims;
    private final Map<Sender, Long> executionCounts;
    private final Map<RecordId, Fact> anomalies;

    FactSelector(RunHistory history, StepRecords step, EngineTimeouts timeouts, Certainty certainty) {
        this.history = history;
        this.step = step;
        this.timeouts = timeouts;
        this.certainty = certainty;
        anomalies = step.indexAckAnomalies();
        executionCounts = Stream.concat(
                        step.listEvents(GateEntered.class).stream()
                                .map(entry -> entry.event().sender()),
                        step.getExecutions().stream()
                                .filter(execution -> !(execution.start().event() instanceof GateEntered))
                                .map(Execution::executor))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        claims = new ArrayList<>(step.listHolds());
        claims.removeIf(hold -> hold.kind() == Kind.GATE_HOLD);
    }

    /** Returns a new list, without what ended too long before {@code claimNs} to have aged a lease. */
    List<Fact> selectDisturbances(
            Sender executor, int agent, long claimNs, long startNs, List<Recorded<Attempt>> attempts) {
        TimeRange window = new TimeRange(claimNs - timeouts.getSettlementNs(), findLastRecordNs(agent));
        List<Fact> selected = new ArrayList<>();
        Consumer<Fact> selector = disturbance -> {
            if (disturbance.sender() == null || executor.equals(disturbance.sender())) {
                addDisturbance(classifyReplyHold(disturbance, startNs, attempts), agent, window, selected);
            }
        };
        history.processFacts().forEachOfHost(executor.host(), agent, selector);
        claims.forEach(selector);
        history.linkFacts().forEachOfSender(executor, window, selector);
        listClosures(executor, window, startNs).forEach(selector);
        // The start of an abandoned execution is the record that shows it abandoned.
        history.linkFacts()
                .getStaleConnections()
                .listFailures(
                        executor,
                        window,
                        attempts.isEmpty() ? claimNs : startNs,
                        attempts.isEmpty()
                                ? TimeRange.INFINITY_NS
                                : history.clocks()
                                        .convertTime(attempts.getFirst(), agent)
                                        .minNs())
                .forEach(selector);
        if (hasPeerLinks()) {
            streamPeerExits(executor).forEach(selector);
        }
        for (Recorded<Attempt> attempt : attempts) {
            Fact anomaly = anomalies.get(attempt.id());
            if (anomaly != null) {
                addDisturbance(anomaly, agent, window, selected);
            }
        }
        if (!attempts.isEmpty()) {
            step.listRefusals(attempts.getFirst().event().executionId())
                    .forEach(refusal -> addDisturbance(refusal, agent, window, selected));
        }
        return selected;
    }

    /** A reply from an execution that is under way acknowledges no grant: it answers a probe, or reports the result. */
    private Fact classifyReplyHold(Fact hold, long startNs, List<Recorded<Attempt>> attempts) {
        long replyNs = hold.getStartNs() + hold.doubtNs();
        boolean isFromExecution = hold.kind() == Kind.REPLY_HOLD
                && (startNs < hold.getStartNs()
                        || attempts.stream()
                                .limit(1)
                                .anyMatch(attempt -> history.clocks()
                                                .convertTime(attempt, hold.agent())
                                                .maxNs()
                                        < replyNs));
        return isFromExecution
                ? new Fact(
                        Kind.MESSAGE_HOLD,
                        hold.sender(),
                        hold.agent(),
                        new TimeRange(replyNs, hold.getEndNs()),
                        hold.records())
                : hold;
    }

    /** Lists the pauses and partitions of peers that ended just before {@code startNs}, and can have kept a grant back. */
    List<Fact> selectPeerHolds(Sender executor, int agent, long startNs) {
        if (certainty == Certainty.PROVEN || !hasPeerLinks()) {
            return List.of();
        }
        return history.incarnations().listAll().stream()
                .filter(peer -> peer.host() != executor.host())
                .flatMap(peer -> history.processFacts()
                        .streamForHost(peer.host(), history.incarnations().getAgent(peer))
                        .filter(hold -> peer.equals(hold.sender())))
                .filter(hold -> hold.kind() == Kind.PAUSE || hold.kind() == Kind.LINK_PARTITION)
                .map(hold -> convertDisturbance(hold, agent))
                .filter(hold -> Math.abs(startNs - hold.getEndNs()) <= timeouts.stallNs())
                .map(hold -> new Fact(Kind.SERVICE_DELAY, executor, agent, hold.period(), hold.records()))
                .toList();
    }

    /** Streams the part of each of the executor's pauses in which a grant can have been pushed to it. */
    Stream<Fact> streamPushPeriods(Sender executor, List<Fact> disturbances) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        return disturbances.stream().filter(pause -> pause.kind() == Kind.PAUSE).flatMap(pause -> {
            if (certainty == Certainty.POSSIBLE && hasPeerLinks()) {
                return Stream.of(pause);
            }
            // The start of a pause is recorded early, and its end late.
            TimeRange paused = pause.period().addMargin(-timeouts.stallNs() / 2);
            return history.claimBounds()
                    .streamArrivalsNs(workflow, executor)
                    .filter(paused::containsTime)
                    .mapToObj(arrivalNs -> pause.withPeriod(new TimeRange(pause.getStartNs(), arrivalNs)));
        });
    }

    private boolean hasPeerLinks() {
        return history.run().manifest().capabilities().contains(Capability.PEER_LINKS);
    }

    private void addDisturbance(Fact disturbance, int agent, TimeRange window, List<Fact> selected) {
        if ((disturbance.agent() == agent && !disturbance.period().overlapsRange(window))
                || (certainty == Certainty.PROVEN && !isProven(disturbance))) {
            return;
        }
        Fact converted = convertDisturbance(disturbance, agent);
        if (converted.period().getLengthNs() >= 0 && converted.period().overlapsRange(window)) {
            selected.addAll(converted.kind() == Kind.HOST_STALL ? splitStall(converted) : List.of(converted));
        }
    }

    /** An agent that stalled during a wait may have timed its own stall. */
    private boolean isProven(Fact disturbance) {
        boolean isWait = disturbance.kind() == Kind.SLOW_STORE || disturbance.kind() == Kind.CLAIM_HOLD;
        return !disturbance.kind().isNoise()
                && !(isWait && history.processFacts().overlapsAgentStall(disturbance));
    }

    /** A host that sent any effect during a gap in its health checks was running then. */
    private List<Fact> splitStall(Fact stall) {
        return history
                .streams()
                .listPeriodsWithoutAttempts(
                        Objects.requireNonNull(stall.sender()).host(), stall.period())
                .stream()
                .filter(period -> period.equals(stall.period()) || period.getLengthNs() >= timeouts.stallNs())
                .map(stall::withPeriod)
                .toList();
    }

    /** Nothing after the step's last attempt can precede one of its executions. */
    private long findLastRecordNs(int agent) {
        List<? extends Recorded<?>> ends = step.getAttempts().isEmpty()
                ? history.findCompletionOfStep(step.getStep()).stream().toList()
                : step.getAttempts();
        long lastNs = -TimeRange.INFINITY_NS;
        for (Recorded<?> end : ends) {
            lastNs = Math.max(lastNs, history.clocks().convertTime(end, agent).maxNs());
        }
        return lastNs;
    }

    private Stream<Fact> streamPeerExits(Sender executor) {
        Manifest manifest = history.run().manifest();

        return history.processFacts()
                .streamHostExits()
                .filter(exit -> !executor.equals(exit.sender()))
                .filter(exit -> certainty == Certainty.POSSIBLE || hasClosedLink(executor, exit))
                .map(exit -> new Fact(
                        manifest.services().isEmpty() ? Kind.PEER_EXIT : Kind.PEER_EXIT_BESIDE_SERVICE,
                        null,
                        exit.agent(),
                        new TimeRange(exit.getStartNs(), exit.getStartNs() + exit.doubtNs() + timeouts.stallNs()),
                        exit.records(),
                        exit.doubtNs()));
    }

    /** An executor whose requests all succeeded while a peer was down has not shown that it depends on that peer. */
    private boolean hasClosedLink(Sender executor, Fact exit) {
        TimeRange downtime = history.clocks()
                .convertRange(
                        exit.period(), exit.agent(), history.incarnations().getAgent(executor));
        return listClosures(executor, downtime, TimeRange.INFINITY_NS).stream()
                .anyMatch(closure -> closure.kind() != Kind.UNATTRIBUTED_CLOSED_LINK
                        && closure.kind() != Kind.UNATTRIBUTED_STALE_LINK);
    }

    private List<Fact> listClosures(Sender executor, TimeRange window, long startNs) {
        int workflow = history.plan().getWorkflowOfStep(step.getStep()).index();
        return history.linkFacts()
                .listClosures(executor, window, workflow, startNs, executionCounts.getOrDefault(executor, 1L));
    }

    private Fact convertDisturbance(Fact disturbance, int agent) {
        TimeRange period = disturbance.period();
        TimeRange start = new TimeRange(period.minNs(), period.minNs() + disturbance.doubtNs());
        TimeRange end = new TimeRange(period.maxNs(), period.maxNs());
        // This kind rules claims out, so its longer bounds are the less favorable ones.
        Certainty bounds = disturbance.kind() == Kind.SERVICES_DOWN ? certainty.getOpposite() : certainty;
        return new Fact(
                disturbance.kind(),
                disturbance.sender(),
                agent,
                new TimeRange(
                        bounds.selectStartNs(history.clocks().convertRange(start, disturbance.agent(), agent)),
                        bounds.selectDeadlineNs(history.clocks().convertRange(end, disturbance.agent(), agent))),
                disturbance.records());
    }
}
