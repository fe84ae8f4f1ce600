package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.PushEvent.MembersOverlapped;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.proxy.MemberLockstep;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Dispatches the workflow to every host, and releases its messages between the members in rounds until step 0 is at its gate.
 * No member gets the reply to its read until the others have read too, so a server that reads and then writes pushes twice.
 */
final class RaceMembers implements Action {
    private final ActionContext context;
    private final Cell cell;
    private final CellWorkflow workflow;
    private final CompletableFuture<Boolean> submission;
    private final Stopwatch raceAge;
    private final Stopwatch roundAge;
    private @Nullable MemberLockstep lockstep;
    private CompletableFuture<?> release = CompletableFuture.completedFuture(null);
    private Duration totalHold = Duration.ZERO;
    /** How many members end a round before its timeout. */
    private int racerCount;

    private int roundCount;
    private boolean hasOverlap;

    RaceMembers(ActionContext context) {
        this.context = context;
        cell = context.cell();
        workflow = context.workflow().getDeclaration();
        submission = cell.submitWorkflow(workflow, context.getHost());
        raceAge = context.startStopwatch();
        roundAge = context.startStopwatch();
        racerCount = cell.getManifest().services().stream()
                .mapToInt(ServiceSpec::countMembers)
                .reduce(2, Math::max);
    }

    @Override
    public Status confirmAction() {
        if (lockstep == null) {
            return startRace();
        }
        Set<NodeId> members = lockstep.listWaitingMembers();
        if (members.isEmpty()) {
            roundAge.restart();
        } else if (release.isDone() && (members.size() >= racerCount || roundAge.hasReached(getRoundTimeout()))) {
            endRound(lockstep, members);
        }
        if (!hasRaceEnded()) {
            return Status.PENDING;
        }
        return hasOverlap ? Status.APPLIED : Status.INAPPLICABLE;
    }

    @Override
    public boolean holdsGates() {
        return true;
    }

    @Override
    public boolean healAction() {
        if (lockstep != null) {
            release = lockstep.stopHolding();
            lockstep = null;
        }
        return release.isDone();
    }

    private Status startRace() {
        if (!submission.isDone()) {
            return Status.PENDING;
        }
        if (!submission.join()) {
            return Status.FAILED;
        }
        lockstep = cell.startMemberLockstep(workflow);
        raceAge.restart();
        roundAge.restart();
        IntStream.range(0, cell.getHostCount()).forEach(host -> {
            var _ = cell.dispatchWorkflow(workflow, host);
        });
        return Status.PENDING;
    }

    private void endRound(MemberLockstep current, Set<NodeId> members) {
        roundCount++;
        if (members.size() >= 2) {
            hasOverlap = true;
            racerCount = members.size();
            List<NodeId> racers = NodeId.listMembers(cell.getManifest()).stream()
                    .filter(members::contains)
                    .toList();
            cell.getRecorder().recordEvent(new MembersOverlapped(roundCount, racers));
        }
        totalHold = totalHold.plus(roundAge.getElapsedTime());
        roundAge.restart();
        release = current.releaseRound();
    }

    /** The first round also waits for the members whose hosts were slow to take their dispatches. */
    private Duration getRoundTimeout() {
        return roundCount == 0
                ? context.times().getSettleTime()
                : context.times().getBriefHold();
    }

    /** The rounds together stay below every timeout, so that the winner keeps what it has won. */
    private boolean hasRaceEnded() {
        return !context.workflow().listHeldGates().isEmpty()
                || totalHold.compareTo(context.times().getReactionTime()) >= 0
                || raceAge.hasReached(context.times().getExpiryTime());
    }
}
