package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profile;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.checker.WindowStalls.Window;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks, on each agent's own clock, that the run ended with a full quiet window. */
record QuietWindow(RunHistory history, Closing closing) {
    /** The reasons that say that a deployment had no full quiet window. */
    static final Set<Reason> VIOLATIONS =
            Set.of(Reason.QUIET_NOT_OBSERVED, Reason.PROCESS_FAILED, Reason.ENGINE_UNRESPONSIVE, Reason.NEVER_QUIET);

    private record Delay(Reason reason, String description) {}

    QuietWindow(RunHistory history, boolean isCell) {
        this(history, new Closing(history, isCell));
    }

    /** Returns no finding only if every agent was sealed after a quiet window with its hosts running. */
    List<Finding> listViolations() {
        List<Finding> violations = new ArrayList<>();
        List<Recorded<DrainDeadlinePassed>> deadlines = history.log().listEvents(DrainDeadlinePassed.class);
        // An engine that is late on one agent delays the quiet window of all.
        Optional<Delay> firstDelay = deadlines.stream()
                .flatMap(deadline -> findEngineDelay(deadline).stream())
                .findFirst();
        for (Recorded<DrainDeadlinePassed> deadline : deadlines) {
            Optional<Delay> delay = findEngineDelay(deadline).or(() -> firstDelay);
            violations.add(Finding.createForRun(
                    delay.map(Delay::reason).orElse(Reason.QUIET_NOT_OBSERVED),
                    "Agent %s stopped its hosts at the drain deadline, %s."
                            .formatted(
                                    deadline.getAgent(),
                                    delay.map(cause -> "because " + cause.description())
                                            .orElse("although the engine was quiet in time")),
                    deadline.id()));
        }
        for (int agent = 0; agent < history.run().agentCount(); agent++) {
            List<Recorded<Sealed>> seals = history.log().listEvents(Sealed.class, agent);
            if (seals.isEmpty()) {
                violations.add(describeProblem(agent, "it was never sealed", seals));
                continue;
            }
            Recorded<Sealed> seal = seals.getFirst();
            boolean requiresHosts = deadlines.isEmpty();
            // The hosts that the drain deadline has stopped run no closing workflow.
            long idleEndNs = closing.findSubmission(agent)
                    .filter(_ -> requiresHosts)
                    .map(Recorded::timeNs)
                    .orElse(seal.timeNs());
            Window window = new WindowStalls(history, agent).findWindow(idleEndNs, seal.timeNs(), requiresHosts);
            Optional<String> problem = findProblem(agent, window, requiresHosts);
            if (problem.isPresent()) {
                violations.add(describeProblem(agent, problem.get(), seals));
            } else if (requiresHosts) {
                closing.findViolation(seal, window).ifPresent(violations::add);
            }
        }
        return violations;
    }

    /** Returns nothing if only the harness, as by a lapse of its canaries, can have delayed the quiet window. */
    private Optional<Delay> findEngineDelay(Recorded<DrainDeadlinePassed> deadline) {
        int agent = deadline.getAgent();
        long dueNs = history.log().listEvents(PhaseStarted.class, agent).stream()
                .filter(start -> start.event().phase() == Phase.QUIET)
                .mapToLong(start ->
                        start.timeNs() + history.plan().getDrainDeadline().toNanos())
                .reduce(deadline.timeNs(), Math::min);
        // The coordinator times the deadline, and may have started before this agent recorded the phase.
        TimeRange overdue =
                new TimeRange(dueNs - history.plan().getStallThreshold().toNanos(), deadline.timeNs());
        TimeRange lastWindow = new TimeRange(
                deadline.timeNs() - history.plan().getQuietWindow().toNanos(), deadline.timeNs());
        boolean wasSending =
                history.streams().getLastRequestNs(agent) >= overdue.minNs() || closing.wasActive(deadline);
        String sending = "a host on agent %s was still sending requests".formatted(agent);
        // A process that is down makes the others retry, so it is the cause.
        return findOutage(agent, overdue)
                .or(() -> findUnreadyHost(agent, overdue))
                .or(() -> new WindowStalls(history, agent)
                        .findHostOnlyStall(lastWindow, Profile.Windows.computeRestartThreshold(getCanaryLapse())))
                .map(cause -> new Delay(Reason.ENGINE_UNRESPONSIVE, wasSending ? cause + ", and " + sending : cause))
                .or(() -> Optional.of(new Delay(Reason.NEVER_QUIET, sending)).filter(_ -> wasSending));
    }

    private Optional<String> findOutage(int agent, TimeRange period) {
        return history.processFacts()
                .streamOutages()
                .filter(outage -> outage.agent() == agent && outage.period().overlapsRange(period))
                .findFirst()
                .map(_ -> "a service was down");
    }

    private static Finding describeProblem(int agent, String problem, List<Recorded<Sealed>> seals) {
        return new Finding(
                Reason.QUIET_NOT_OBSERVED,
                null,
                "Agent %s has no quiet window: %s.".formatted(agent, problem),
                seals.stream().map(Recorded::id).toList());
    }

    private Optional<String> findProblem(int agent, Window window, boolean requiresHosts) {
        TimeRange period = window.period();
        // A request that failed in a stall is sent again within the horizon after it.
        long latestStallEndNs = period.maxNs()
                - history.run().manifest().timings().redeliveryHorizon().toNanos();
        Optional<String> stall = window.stalls().stream()
                .filter(candidate -> !period.isBounded() || candidate.period().maxNs() > latestStallEndNs)
                .map(WindowStalls.Stall::description)
                .findFirst();
        return stall.or(() -> findRequest(agent, period))
                .or(() -> findActiveFault(agent, period))
                .or(() -> requiresHosts
                        ? findUnreadyHost(agent, period).or(() -> findUnreadyService(agent, period))
                        : Optional.empty());
    }

    private Optional<String> findRequest(int agent, TimeRange window) {
        long lastRequestNs = history.streams().getLastRequestNs(agent);
        return lastRequestNs > window.minNs()
                ? Optional.of("it had a request only " + Messages.formatDuration(window.maxNs() - lastRequestNs)
                        + " before the seal")
                : Optional.empty();
    }

    private Duration getCanaryLapse() {
        return history.run().profile().windows().canaryLapse();
    }

    private Optional<String> findActiveFault(int agent, TimeRange window) {
        RunLog log = history.log();
        return history.plan().getFaults().stream()
                .filter(fault -> log.findFaultEvent(fault, FaultStarted.class)
                        .filter(start -> start.getAgent() == agent)
                        .isPresent())
                .filter(fault -> log.getFaultEndNs(fault) > window.minNs())
                .findFirst()
                .map(fault -> "fault " + fault.id() + " was active");
    }

    private Optional<String> findUnreadyService(int agent, TimeRange window) {
        List<Recorded<ServiceReady>> readiness = history.log().listEvents(ServiceReady.class, agent);
        return history.log().listEvents(ServiceExited.class, agent).stream()
                .filter(exit -> exit.timeNs() <= window.maxNs())
                .filter(exit -> readiness.stream()
                        .noneMatch(ready ->
                                ready.event().service().equals(exit.event().service())
                                        && ready.timeNs() >= exit.timeNs()
                                        && ready.timeNs() <= window.minNs()))
                .findFirst()
                .map(exit -> "service " + exit.event().service() + " was down during the quiet window");
    }

    private Optional<String> findUnreadyHost(int agent, TimeRange window) {
        Set<Sender> exited = history.log().listEvents(HostExited.class, agent).stream()
                .filter(exit -> exit.timeNs() <= window.maxNs())
                .map(exit -> exit.event().sender())
                .collect(Collectors.toSet());
        Set<Integer> readyHosts = history.log().listEvents(HostReady.class, agent).stream()
                .filter(ready -> ready.timeNs() <= window.minNs()
                        && !exited.contains(ready.event().sender()))
                .map(ready -> ready.event().sender().host())
                .collect(Collectors.toSet());
        return history.plan().getGroups().stream()
                .filter(group -> history.run().getAgentOfGroup(group.index()) == agent)
                .flatMap(group -> IntStream.range(group.firstHost(), group.firstHost() + group.hostCount())
                        .boxed())
                .filter(host -> !readyHosts.contains(host))
                .findFirst()
                .map(host -> "host " + host + " was down or not ready during the quiet window");
    }
}
