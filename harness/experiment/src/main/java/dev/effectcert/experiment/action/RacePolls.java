package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds every host's polls while a step becomes claimable. Healing releases all requests in rounds, so that each host
 * reads before any host writes. A blocking poll needs no hold, since it already waits in the server.
 *
 * <p>Of two simultaneous writes, the second can fence the first before its step starts. A staggered race therefore lets
 * one host reach its gate before the others act on what they have read.
 */
final class RacePolls implements Action {
    private final ActionContext context;
    private final boolean isStaggered;
    private final Stopwatch phaseAge;
    private final Stopwatch roundAge;
    private final List<Message> heldRequests = new ArrayList<>();
    private final List<CompletableFuture<?>> releases = new ArrayList<>();
    /** The hosts that have sent nothing since the last round released them. */
    private final Set<Integer> awaitedHosts = new HashSet<>();

    private boolean isInLockstep;
    private @Nullable Integer leader;

    RacePolls(ActionContext context, boolean isStaggered) {
        this.isStaggered = isStaggered;
        this.context = context;
        phaseAge = context.startStopwatch();
        roundAge = context.startStopwatch();
    }

    @Override
    public Decision interceptMessage(Message message) {
        boolean isHeld = isInLockstep
                ? !hasLockstepEnded()
                : context.holds().isIdleTraffic(message) && !isSubmitting(message.host());
        if (!isHeld || message.kind() != Message.Kind.REQUEST || message.isBlocked()) {
            return Decision.PASS;
        }
        heldRequests.add(message);
        awaitedHosts.remove(message.host());
        return context.holds().holdMessage(message);
    }

    /** A submission can share a connection or a statement with the polls. */
    private boolean isSubmitting(int host) {
        return host == TestedWorkflow.FIRST_HOST && !context.workflow().isAccepted();
    }

    @Override
    public Status confirmAction() {
        boolean holdsEveryHost = IntStream.range(0, context.cell().getHostCount())
                .filter(host -> context.cell().isHostAvailable(host) && !isSubmitting(host))
                .allMatch(host -> heldRequests.stream().anyMatch(request -> request.host() == host));
        if (!holdsEveryHost && !phaseAge.hasReached(context.times().getHeartbeatTime())) {
            return Status.PENDING;
        }
        return heldRequests.isEmpty() ? Status.INAPPLICABLE : Status.APPLIED;
    }

    @Override
    public boolean isReadyToHeal() {
        // A host that polls on ever new connections always has a young request, so only its first one counts.
        Set<Integer> hosts = new HashSet<>();
        return context.workflow().isAccepted()
                && heldRequests.stream()
                        .filter(request -> hosts.add(request.host()))
                        .allMatch(request -> context.times().isUnambiguous(measureAge(request)));
    }

    @Override
    public boolean healAction() {
        if (!isInLockstep) {
            isInLockstep = true;
            phaseAge.restart();
        }
        if (awaitedHosts.isEmpty() || roundAge.hasReached(getRoundTimeout())) {
            releaseRound();
        }
        return hasLockstepEnded() && heldRequests.isEmpty() && releases.stream().allMatch(CompletableFuture::isDone);
    }

    /** The winners stay in their step, so that the rounds delay no completion. */
    @Override
    public boolean holdsGates() {
        return isInLockstep;
    }

    /** Hosts are held at different requests of their polling loops, so one that has found the step waits for the others. */
    private List<Message> selectRound() {
        List<Message> polls =
                heldRequests.stream().filter(context.holds()::isIdleTraffic).toList();
        Optional<Message> oldestClaim = heldRequests.stream()
                .filter(request -> !polls.contains(request))
                .findFirst();
        if (oldestClaim.isEmpty() || hasLockstepEnded()) {
            return List.copyOf(heldRequests);
        }
        Duration claimAge = measureAge(oldestClaim.get());
        if (leader == null && !polls.isEmpty() && claimAge.compareTo(getRoundTimeout()) < 0) {
            return polls;
        }
        if (!isStaggered
                || hasLeaderReachedGate()
                || claimAge.compareTo(context.times().getBriefHold().multipliedBy(2)) >= 0) {
            return List.copyOf(heldRequests);
        }
        int leadingHost = Objects.requireNonNullElse(leader, oldestClaim.get().host());
        leader = leadingHost;
        return heldRequests.stream()
                .filter(request -> request.host() == leadingHost)
                .toList();
    }

    private boolean hasLeaderReachedGate() {
        return context.workflow().listHeldGates().stream()
                .anyMatch(gate -> Objects.equals(leader, gate.sender().host()));
    }

    private Duration measureAge(Message request) {
        return Duration.ofNanos(context.cell().getRecorder().getTimeNs() - request.arrivalTimeNs());
    }

    private void releaseRound() {
        List<Message> round = selectRound();
        if (round.isEmpty()) {
            return;
        }
        heldRequests.removeAll(round);
        awaitedHosts.clear();
        round.forEach(request -> awaitedHosts.add(request.host()));
        roundAge.restart();
        releases.add(context.holds().releaseMessages(round));
    }

    private Duration getRoundTimeout() {
        return context.times().getBriefHold().dividedBy(2);
    }

    /** The rounds together stay below every timeout, so that the winner's lease survives them. */
    private boolean hasLockstepEnded() {
        return phaseAge.hasReached(context.times().getReactionTime());
    }
}
