package dev.effectcert.witness.writer;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Vote;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch that awaits its majority, and each replica's latest vote on it. Owned by the lane's event loop. */
final class InFlightBatch {
    final Batch batch;
    final List<PendingRecord> records;
    final long createdNs;
    long sentNs;
    private final boolean[] callOutstanding = new boolean[ReplicaApi.REPLICA_COUNT];
    private final @Nullable Vote[] votes = new Vote[ReplicaApi.REPLICA_COUNT];
    private boolean committed;

    InFlightBatch(Batch batch, List<PendingRecord> records, long createdNs) {
        this.batch = batch;
        this.records = records;
        this.createdNs = createdNs;
    }

    /** Marks a call as outstanding if one is needed: the replica has not voted, or the votes' pair tokens differ. */
    boolean startCall(int replicaIndex) {
        boolean needed = !committed
                && !callOutstanding[replicaIndex]
                && (votes[replicaIndex] == null || countVotes(true) >= ReplicaApi.MAJORITY);
        callOutstanding[replicaIndex] |= needed;
        return needed;
    }

    void failCall(int replicaIndex) {
        callOutstanding[replicaIndex] = false;
    }

    void recordVote(int replicaIndex, Vote vote) {
        callOutstanding[replicaIndex] = false;
        votes[replicaIndex] = vote;
        for (int peerIndex = 0; peerIndex < votes.length; peerIndex++) {
            Vote peerVote = votes[peerIndex];
            if (peerIndex != replicaIndex && peerVote != null && vote.stored() && peerVote.stored()) {
                committed |= vote.pairTokens()
                        .get(peerIndex)
                        .equals(peerVote.pairTokens().get(replicaIndex));
            }
        }
    }

    boolean isCommitted() {
        return committed;
    }

    boolean isRejected() {
        return !committed && countVotes(false) >= ReplicaApi.MAJORITY;
    }

    private long countVotes(boolean stored) {
        return Arrays.stream(votes)
                .filter(vote -> vote != null && vote.stored() == stored)
                .count();
    }
}
