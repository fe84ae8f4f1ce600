package dev.effectcert.experiment.interpreter;

import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.MemberLockstep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

final class FakeLockstep implements MemberLockstep {
    final List<Integer> releasedRoundSizes = new ArrayList<>();
    boolean isStopped;
    private final Set<NodeId> waitingMembers = new HashSet<>();

    void holdMessage(int member) {
        waitingMembers.add(NodeId.ofMember("server", member));
    }

    @Override
    public Set<NodeId> listWaitingMembers() {
        return Set.copyOf(waitingMembers);
    }

    @Override
    public CompletableFuture<Void> releaseRound() {
        releasedRoundSizes.add(waitingMembers.size());
        waitingMembers.clear();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> stopHolding() {
        isStopped = true;
        return CompletableFuture.completedFuture(null);
    }
}
