package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.ConnectionFacts;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.StoreErrorFacts;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Selects what touched one executor of a step, and puts it on that executor's clock. A proof gets no noise. */
final class FactSelector {
    private final RunHistory history;
    private final StepRecords step;
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final List<Fact> claims;
    private final Premises premises;
    private final Map<RecordId, Fact> anomalies;
    private final MemberFactFilter memberFilter;

    FactSelector(RunHistory history, StepRecords step, Premises premises) {
        this.history = history;
        this.step = step;
        this.premises = premises;
        timeouts = premises.timeouts();
        certainty = premises.certainty();
        memberFilter = new MemberFactFilter(history, step, premises);
        anomalies = step.indexAckAnomalies();
        claims = new ArrayList<>(step.listHolds());
        claims.removeIf(hold -> hold.kind() == Kind.GATE_HOLD);
        // The winner of a dispatch owns nothing if a server selects the executor, so its slow submission loses nothing.
        claims.removeIf(hold ->
                hold.kind() == Kind.SLOW_CLAIM && history.run().manifest().hasServerAssignment());
    }

    /** Returns a new list, without what ended too long before {@code claimNs} to have aged a lease. */
    List<Fact> selectFacts(
            Sender executor, int agent, long claimNs, Activity activity, List<Recorded<Attempt>> attempts) {
        long startNs = activity.startNs();
        TimeRange window = new TimeRange(claimNs - timeouts.getSettlementNs(), findLastRecordNs(agent));
        List<Fact> selected = new ArrayList<>();
        Consumer<Fact> selector = fact -> {
            if (fact.kind().hitsMembers()) {
                memberFilter
                        .selectFault(fact, executor, agent, activity)
                        .ifPresent(fault -> addFact(fault, agent, window, selected));
            } else if (fact.kind() == Kind.SYNC_HOLD) {
                addFact(classifySyncHold(fact, executor, agent), agent, window, selected);
            } else if (fact.sender() == null || executor.equals(fact.sender())) {
                addFact(
                        classifyReset(classifyReplyHold(fact, startNs, attempts), executor, activity),
                        agent,
                        window,
                        selected);
            }
        };
        history.processFacts().forEachOfHost(executor.host(), agent, selector);
        claims.forEach(selector);
        history.linkFacts().forEachOfSender(executor, window, selector);
        history.connectionFacts().streamDoubts(executor, window, startNs).forEach(selector);
        streamStoreErrors(executor, claimNs, activity, window.maxNs()).forEach(selector);
        if (premises.hasServerAssignment()) {
            history.callFacts()
                    .listInterruptedCalls(executor, history.plan().getWorkflowOfStep(step.getStep()))
                    .forEach(selector);
        }
        if (premises.dependsOnClocks()) {
            history.processFacts().streamClockSkews().forEach(selector);
        }
        if (hasPeerLinks()) {
            streamPeerExits(executor).forEach(selector);
        }
        for (Recorded<Attempt> attempt : attempts) {
            Fact anomaly = anomalies.get(attempt.id());
            if (anomaly != null) {
                addFact(anomaly, agent, window, selected);
            }
        }
        if (!attempts.isEmpty()) {
            step.listRefusals(attempts.getFirst().event().executionId())
                    .forEach(refusal -> addFact(refusal, agent, window, selected));
        }
        return selected;
    }

    private Stream<Fact> streamStoreErrors(Sender executor, long claimNs, Activity activity, long endNs) {
        StoreErrorFacts errors = history.storeErrorFacts();
        int workflow = history.plan().getWorkflowOfStep(step.getStep()).index();
        return Stream.concat(
                Stream.concat(
                        errors.streamHostFacts(executor),
                        errors.streamUnavailability(executor, new TimeRange(claimNs, endNs), activity.startNs())),
                activity.hasAttempts()
                        ? errors.streamExecutionErrors(
                                executor,
                                workflow,
                                activity.startNs(),
                                activity.attemptTimesNs().getFirst(),
                                endNs)
                        : errors.streamAbandonmentErrors(
                                executor, workflow, new TimeRange(claimNs, activity.startNs())));
    }

    /**
     * An execution that began under its lease, after its host had reconnected, cannot have been lost by the reset. A host that had no
     * connection until then cannot have given the step back.
     */
    private Fact classifyReset(Fact reset, Sender executor, Activity activity) {
        if (reset.kind() != Kind.RESET
                || premises.model().losesClaimWithConnection()
                || !(activity.start().event() instanceof GateEntered)) {
            return reset;
        }
        ConnectionFacts connections = history.connectionFacts();
        if (premises.needsProof()) {
            return connections.hasStayedDisconnected(executor, reset, activity.startNs())
                    ? reset.withKind(Kind.UNNOTICED_RESET)
                    : reset;
        }
        return connections.hasReconnected(executor, reset, activity.startNs())
                ? reset.withKind(Kind.SURVIVED_RESET)
                : reset;
    }

    /** A store that syncs in the background goes on serving. The wait of a pushing server need not be on record. */
    private Fact classifySyncHold(Fact hold, Sender executor, int agent) {
        List<Fact> waits = new ArrayList<>();
        history.linkFacts().forEachOfSender(executor, convertFact(hold, agent).period(), waits::add);
        return history.run().manifest().hasServerAssignment()
                        || waits.stream().anyMatch(wait -> wait.kind() == Kind.SERVICE_DELAY)
                ? hold
                : hold.withKind(Kind.UNNOTICED_SYNC_HOLD);
    }

    /** A reply from an execution that is under way acknowledges no grant: it answers a probe, or reports the result. */
    private Fact classifyReplyHold(Fact hold, long startNs, List<Recorded<Attempt>> attempts) {
        long replyNs = hold.getStartNs() + hold.startUncertaintyNs();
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
                .filter(hold -> hold.kind().cutsOffHost())
                .map(hold -> convertFact(hold, agent))
                .filter(hold -> Math.abs(startNs - hold.getEndNs()) <= timeouts.stallNs())
                .map(hold -> new Fact(Kind.SERVICE_DELAY, executor, agent, hold.period(), hold.records()))
                .toList();
    }

    /** Streams the part of each of the executor's pauses in which a grant can have been pushed to it. */
    Stream<Fact> streamPushPeriods(Sender executor, List<Fact> facts) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        return facts.stream().filter(pause -> pause.kind() == Kind.PAUSE).flatMap(pause -> {
            if (certainty == Certainty.POSSIBLE && hasPeerLinks()) {
                return Stream.of(pause);
            }
            // The start of a pause is recorded early, and its end late.
            TimeRange paused = pause.period().addMargin(-Tolerances.getPauseMarginNs(timeouts.stallNs()));
            // A repeated call need not have a record of its arrival.
            LongStream callTimesNs = facts.stream()
                    .filter(call -> call.kind() == Kind.INTERRUPTED_CALL)
                    .mapToLong(Fact::getStartNs);
            return LongStream.concat(
                            history.claimBounds()
                                    .streamArrivalsNs(workflow, executor)
                                    .filter(paused::containsTime),
                            callTimesNs.filter(pause.period()::containsTime))
                    .mapToObj(arrivalNs -> pause.withPeriod(new TimeRange(pause.getStartNs(), arrivalNs)));
        });
    }

    private boolean hasPeerLinks() {
        return history.run().manifest().capabilities().contains(Capability.PEER_LINKS);
    }

    private void addFact(Fact fact, int agent, TimeRange window, List<Fact> selected) {
        if ((fact.agent() == agent && !fact.period().overlapsRange(window))
                || (certainty == Certainty.PROVEN && !isProven(fact))) {
            return;
        }
        Fact converted = convertFact(fact, agent);
        if (converted.period().getLengthNs() >= 0 && converted.period().overlapsRange(window)) {
            selected.addAll(converted.kind().isHostStall() ? splitStall(converted) : List.of(converted));
        }
    }

    /** An agent that stalled during a wait may have timed its own stall. */
    private boolean isProven(Fact fact) {
        boolean isWait = fact.kind() == Kind.SLOW_STORE || fact.kind() == Kind.CLAIM_HOLD;
        return !fact.kind().isNoise() && !(isWait && history.processFacts().overlapsAgentStall(fact));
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
        return history.processFacts()
                .streamHostExits()
                .filter(exit -> !executor.equals(exit.sender()))
                .flatMap(exit -> {
                    TimeRange period = new TimeRange(
                            exit.getStartNs(), exit.getStartNs() + exit.startUncertaintyNs() + timeouts.stallNs());
                    Fact doubt = new Fact(
                            Kind.UNRELATED_PEER_EXIT,
                            null,
                            exit.agent(),
                            period,
                            exit.records(),
                            exit.startUncertaintyNs());
                    return Stream.concat(
                            findFailedRequest(executor, exit).map(request -> provePeerExit(doubt, request)).stream(),
                            Stream.of(doubt));
                });
    }

    /** Only a failed request to a peer that knew the workflow shows that the executor depended on that peer. */
    private Optional<? extends Recorded<?>> findFailedRequest(Sender executor, Fact exit) {
        Sender peer = Objects.requireNonNull(exit.sender());
        TimeRange downtime = history.clocks()
                .convertRange(
                        new TimeRange(exit.getStartNs() + exit.startUncertaintyNs(), exit.getEndNs()),
                        exit.agent(),
                        history.incarnations().getAgent(executor));
        return history.connectionFacts()
                .findFailedRequest(executor, NodeId.ofHost(peer.host()), downtime)
                .filter(_ -> history.claimBounds().findBoundNs(history.plan().getWorkflowOfStep(step.getStep()), peer)
                        < TimeRange.INFINITY_NS);
    }

    /** A service may hold all of the engine's state, so beside one the loss is the failed request, and not the exit. */
    private Fact provePeerExit(Fact exit, Recorded<?> request) {
        if (history.run().manifest().services().isEmpty()) {
            return exit.withKind(Kind.PEER_EXIT);
        }
        TimeRange failure = new TimeRange(request.timeNs() - timeouts.getRecordDelayNs(), request.timeNs());
        return new Fact(Kind.PEER_EXIT, null, request.getAgent(), failure, exit.records())
                .withEarliestStart(convertFact(exit, request.getAgent()).getStartNs());
    }

    private Fact convertFact(Fact fact, int agent) {
        TimeRange period = fact.period();
        TimeRange start = new TimeRange(period.minNs(), period.minNs() + fact.startUncertaintyNs());
        TimeRange end = new TimeRange(period.maxNs(), period.maxNs());
        // This kind rules claims out, so its longer bounds are the less favorable ones.
        Certainty bounds = fact.kind() == Kind.SERVICES_DOWN ? certainty.getOpposite() : certainty;
        return new Fact(
                fact.kind(),
                fact.sender(),
                agent,
                new TimeRange(
                        bounds.selectStartNs(history.clocks().convertRange(start, fact.agent(), agent)),
                        bounds.selectDeadlineNs(history.clocks().convertRange(end, fact.agent(), agent))),
                fact.records());
    }
}
