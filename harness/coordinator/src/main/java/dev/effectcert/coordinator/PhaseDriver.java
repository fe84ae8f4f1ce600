package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes assigned agents through the phases to a committed seal, from whichever phase they are in. A successor
 * continues the drain deadline, and restarts the other timers. Confined to the run's thread, except for
 * {@link #cancelRun} and {@link #skipRemainingWork}.
 */
final class PhaseDriver {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MIN_CELL_AGENT_TIMEOUT = Duration.ofSeconds(5);
    // Agents give up on an engine after a few progress timeouts, so this many without a change mean a hung agent.
    private static final int PROGRESS_TIMEOUTS_PER_STALL = 10;

    private final Plan plan;
    private final CellAgents cellAgents;
    private final ProgressReporter reporter;
    private AgentGroup agents;
    private volatile boolean isCancelled;
    private volatile boolean isSkipRequested;
    private boolean isSkipSent;
    private boolean isPastDrainDeadline;
    private long lastPollNs = System.nanoTime();
    private long commonOutageEndNs = System.nanoTime();
    /** Whether a pause or an outage of the lab may have restarted a quiet window. */
    private boolean isQuietDisturbed;

    PhaseDriver(Plan plan, CellAgents cellAgents, ProgressReporter reporter) {
        this.plan = plan;
        this.cellAgents = cellAgents;
        agents = cellAgents.allAgents();
        this.reporter = reporter;
    }

    /** The run still heals and seals, since an abort would void each violation that rests on the absence of a record. */
    void cancelRun() {
        isCancelled = true;
        skipRemainingWork();
    }

    boolean isCancelled() {
        return isCancelled;
    }

    void skipRemainingWork() {
        isSkipRequested = true;
    }

    /** Returns the seals of all streams but those of dropped agents, or throws {@link RunAbortedException}. */
    List<StreamSeal> driveToSeal() throws InterruptedException {
        while (true) {
            try {
                agents = cellAgents.selectRemainingAgents();
                return runPhases();
            } catch (RunAbortedException e) {
                if (!cellAgents.dropFailedAgents(e)) {
                    if (!cellAgents.areCellAgents(e.getAgents())) {
                        throw e;
                    }
                    // After the decision to seal, their confirmations have completed their evidence.
                    return new SealProtocol(cellAgents.excludeDroppedAgents())
                            .finishCommittedSeal()
                            .orElseThrow(() -> e);
                }
            }
        }
    }

    private List<StreamSeal> runPhases() throws InterruptedException {
        for (Phase phase : Phase.SEQUENCE) {
            if (phase != Phase.QUIET) {
                runPhase(phase);
            }
        }
        // What happened before a takeover is unknown.
        isQuietDisturbed = pollAgents().stream().anyMatch(progress -> progress.phase() == Phase.QUIET);
        enterPhase(Phase.QUIET);
        return sealAfterQuiet();
    }

    private void enterPhase(Phase phase) throws InterruptedException {
        if (!pollAgents().stream().allMatch(progress -> comparePhase(progress, phase) >= 0)) {
            agents.sendToAll(agent -> agent.getClient().enterPhase(phase));
        }
    }

    private void runPhase(Phase phase) throws InterruptedException {
        enterPhase(phase);
        Duration stallTimeout = computeStallTimeout();
        List<Progress.Counts> lastCounts = List.of();
        long startNs = System.nanoTime();
        long lastChangeNs = startNs;
        while (true) {
            List<Progress> progress = pollAgents();
            reporter.reportPhase(phase, progress, null);
            if (isCancelled && progress.stream().allMatch(agent -> comparePhase(agent, Phase.CONTROLS) < 0)) {
                // No workflow has been submitted, so there is nothing to heal or to prove.
                throw new RunAbortedException(RunAbortedException.CANCELLATION);
            }
            if (isSkipRequested && !isSkipSent) {
                agents.sendToAll(agent -> agent.getClient().skipRemainingWork());
                isSkipSent = true;
            }
            if (progress.stream().allMatch(agent -> hasFinished(agent, phase))) {
                return;
            }
            List<Progress.Counts> counts =
                    progress.stream().map(Progress::counts).toList();
            if (!counts.equals(lastCounts)) {
                lastCounts = counts;
                lastChangeNs = System.nanoTime();
            }
            checkTimeout(
                    measureSince(lastChangeNs),
                    stallTimeout,
                    "no agent made progress in phase " + phase,
                    selectAgents(progress, agent -> !hasFinished(agent, phase)));
            // Many phases of a replay are empty.
            Thread.sleep(Collections.min(List.of(measureSince(startNs), POLL_INTERVAL)));
        }
    }

    private List<StreamSeal> sealAfterQuiet() throws InterruptedException {
        SealProtocol protocol = new SealProtocol(agents);
        Optional<List<StreamSeal>> seals = protocol.resumeSeal();
        if (seals.isEmpty()) {
            Duration elapsed = Collections.min(
                    pollAgents().stream().map(Progress::phaseElapsed).toList());
            seals = awaitSeal(protocol, plan.getDrainDeadline().minus(elapsed));
        }
        if (seals.isEmpty()) {
            isPastDrainDeadline = true;
            agents.sendToAll(agent -> agent.getClient().passDrainDeadline());
            seals = awaitSeal(protocol, plan.getDrainDeadline().plus(agents.timeout()));
        }
        return seals.orElseThrow(
                () -> new RunAbortedException("the quiet window did not accrue although every host was stopped"));
    }

    /** Returns empty unless a quiet window that begins within {@code startTimeout} lasts until the seal. */
    private Optional<List<StreamSeal>> awaitSeal(SealProtocol protocol, Duration startTimeout)
            throws InterruptedException {
        long startNs = System.nanoTime();
        while (true) {
            // Read before the poll, so that a slow poll or a pause of this process does not count against the engine.
            Duration elapsed = measureSince(startNs);
            List<Progress> progress = pollAgents();
            Duration accrued = Progress.computeCommonQuiet(progress);
            Duration remaining =
                    Collections.max(List.of(Duration.ZERO, plan.getTotalQuiet().minus(accrued)));
            reporter.reportPhase(Phase.QUIET, progress, remaining);
            if (isCancelled && accrued.compareTo(agents.timeout()) >= 0) {
                // Any stall is on record by now, and a profile's window must not keep a cancelled run on its agents.
                throw new RunAbortedException(
                        new Progress.Failure(Progress.Failure.Kind.CANCELLED, RunAbortedException.CANCELLATION),
                        List.of());
            }
            // No quiet accrues during the closing workflows, and a stall after them wastes all that preceded it.
            // Either round can need a further window to make up for waits.
            Duration extendedTimeout = progress.stream().anyMatch(Progress::quietExtended)
                    ? startTimeout.plus(plan.getQuietWindow().multipliedBy(3)).plus(plan.getProgressTimeout())
                    : startTimeout;
            if (elapsed.minus(accrued).compareTo(extendedTimeout) > 0) {
                List<Integer> lateAgents = selectAgents(
                        progress, agent -> elapsed.minus(agent.quietAccrued()).compareTo(extendedTimeout) > 0);
                if (!isPastDrainDeadline && isQuietDisturbed && cellAgents.areCellAgents(lateAgents)) {
                    // If the engine is the cause, it misses the deadline again after the others have repeated the
                    // experiments.
                    throw new RunAbortedException(
                            "a stall of the lab may have delayed the quiet window beyond the drain deadline",
                            lateAgents);
                }
                return Optional.empty();
            }
            if (progress.stream().allMatch(agent -> hasFinished(agent, Phase.QUIET))) {
                Optional<List<StreamSeal>> seals = protocol.attemptSeal();
                if (seals.isPresent()) {
                    return seals;
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private List<Progress> pollAgents() throws InterruptedException {
        int hostAgentCount = (int) agents.agents().stream()
                .filter(agent -> !cellAgents.isCellAgent().test(agent.getIndex()))
                .count();
        List<Progress> progress =
                new ArrayList<>(agents.selectRange(0, hostAgentCount).callAll(AgentHandle::pollProgress));
        Duration cellTimeout = computeCellAgentTimeout(progress.getFirst());
        progress.addAll(new AgentGroup(
                        agents.agents().subList(hostAgentCount, agents.agents().size()), cellTimeout)
                .callAll(AgentHandle::pollProgress));
        // A canary comes every so often, so a delay of less than canaryLapse can already make it lapse.
        Duration harmlessDelay = plan.getProfile().windows().canaryLapse().dividedBy(2);
        isQuietDisturbed |= measureSince(lastPollNs).compareTo(harmlessDelay) > 0
                || progress.stream()
                        .anyMatch(agent -> agent.quietDelayed()
                                || agent.witnessUnavailable().compareTo(harmlessDelay) > 0);
        lastPollNs = System.nanoTime();
        for (int index = 0; index < progress.size(); index++) {
            Progress agent = progress.get(index);
            if (agent.failure() != null) {
                throw new RunAbortedException(
                        agent.failure(), List.of(agents.agents().get(index).getIndex()));
            }
            checkTimeout(
                    agent.witnessUnavailable(),
                    index < hostAgentCount ? agents.timeout() : cellTimeout,
                    "no majority of witness nodes stored a record",
                    List.of(agents.agents().get(index).getIndex()));
        }
        return progress;
    }

    /** Returns the indexes of the agents whose entry of {@code progress} meets {@code condition}. */
    private List<Integer> selectAgents(List<Progress> progress, Predicate<Progress> condition) {
        return IntStream.range(0, progress.size())
                .filter(index -> condition.test(progress.get(index)))
                .mapToObj(index -> agents.agents().get(index).getIndex())
                .toList();
    }

    /**
     * An outage of {@code barrierTimeout} can expire the harness's own waits in the cells, which blocks the run if their agent returns.
     * So such an agent is dropped then, unless the first agent has just had an outage of the witness too.
     */
    private Duration computeCellAgentTimeout(Progress firstAgent) {
        Duration barrierTimeout = plan.getProfile().windows().barrierTimeout();
        Duration timeout = Collections.min(
                List.of(agents.timeout(), Collections.max(List.of(barrierTimeout, MIN_CELL_AGENT_TIMEOUT))));
        if (firstAgent.witnessUnavailable().compareTo(timeout.dividedBy(2)) > 0) {
            commonOutageEndNs = System.nanoTime() + timeout.toNanos();
        }
        return isPastDrainDeadline || System.nanoTime() - commonOutageEndNs < 0 ? agents.timeout() : timeout;
    }

    private Duration computeStallTimeout() {
        Manifest manifest = plan.getManifest();
        return manifest.services().stream()
                .map(ServiceSpec::startTimeout)
                .reduce(manifest.host().startTimeout(), Duration::plus)
                // The others may wait this long for an agent that is then dropped.
                .plus(agents.timeout())
                .plus(plan.getProgressTimeout().plus(plan.getOverrunTime()).multipliedBy(PROGRESS_TIMEOUTS_PER_STALL));
    }

    private static boolean hasFinished(Progress progress, Phase phase) {
        int order = comparePhase(progress, phase);
        return order > 0 || (order == 0 && progress.phaseDone());
    }

    private static int comparePhase(Progress progress, Phase phase) {
        return progress.phase() == null ? -1 : progress.phase().compareTo(phase);
    }

    private static void checkTimeout(Duration elapsed, Duration timeout, String problem, List<Integer> failedAgents) {
        if (elapsed.compareTo(timeout) > 0) {
            throw new RunAbortedException(problem + " within " + Durations.format(timeout), failedAgents);
        }
    }

    private static Duration measureSince(long startNs) {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }
}
