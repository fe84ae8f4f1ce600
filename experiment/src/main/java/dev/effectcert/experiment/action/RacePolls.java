package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Holds every host's polls while a step becomes claimable. Healing releases all requests in rounds, so that each host
 * reads before any host writes. A blocking poll needs no hold, since it already waits in the server.
 */
final class RacePolls implements Action {
    private final ActionContext context;
    private final Stopwatch phaseAge;
    private final Stopwatch roundAge;
    private final List<Message> heldRequests = new ArrayList<>();
    private final List<CompletableFuture<?>> releases = new ArrayList<>();
    /** The hosts that have sent nothing since the last round released them. */
    private final Set<Integer> awaitedHosts = new HashSet<>();

    private boolean isInLockstep;

    RacePolls(ActionContext context) {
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
        long nowNs = context.cell().getRecorder().getTimeNs();
        // A host that polls on ever new connections always has a young request, so only its first one counts.
        Set<Integer> hosts = new HashSet<>();
        return context.workflow().isAccepted()
                && heldRequests.stream()
                        .filter(request -> hosts.add(request.host()))
                        .allMatch(request ->
                                context.times().isUnambiguous(Duration.ofNanos(nowNs - request.arrivalTimeNs())));
    }

    @Override
    public boolean healAction() {
        if (!isInLockstep) {
            isInLockstep = true;
            phaseAge.restart();
        }
        if (!heldRequests.isEmpty() && (awaitedHosts.isEmpty() || roundAge.hasReached(getRoundTimeout()))) {
            releaseRound();
        }
        return hasLockstepEnded() && heldRequests.isEmpty() && releases.stream().allMatch(CompletableFuture::isDone);
    }

    /** Hosts are held at different requests of their polling loops, so one that has found the step waits for the others. */
    private void releaseRound() {
        long nowNs = context.cell().getRecorder().getTimeNs();
        List<Message> polls =
                heldRequests.stream().filter(context.holds()::isIdleTraffic).toList();
        boolean hasOverdueClaim = heldRequests.stream()
                .anyMatch(request -> !polls.contains(request)
                        && nowNs - request.arrivalTimeNs()
                                >= context.times().getBriefHold().toNanos());
        List<Message> round = polls.isEmpty() || hasOverdueClaim ? List.copyOf(heldRequests) : polls;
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
