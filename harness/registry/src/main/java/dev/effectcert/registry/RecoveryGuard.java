package dev.effectcert.registry;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe on a disk that may have lost terms, votes and acknowledged entries. Thread-safe.
 *
 * <p>Every vote and acknowledgement of an earlier process went to a peer, so the maximum of both peers' positions
 * bounds them all. The member takes no part in Raft until it knows that lower bound, and then acts as if its disk held
 * it: it has already voted in that term, and no candidate, itself included, may have an older log.
 */
final class RecoveryGuard {
    private static final long VOTE_WAIT_MS = 500;

    private final CountDownLatch lowerBoundKnown = new CountDownLatch(1);
    private volatile @Nullable RaftPosition lowerBound;

    /** Both positions must have been requested after the storage was loaded. */
    void setPeerPositions(RaftPosition first, RaftPosition second) {
        lowerBound = first.computeMaximum(second);
        lowerBoundKnown.countDown();
    }

    boolean hasJoined() {
        return lowerBound != null;
    }

    /** True if a log that ends at {@code lastEntry} lacks nothing that the peers held. */
    boolean isCaughtUp(TermIndex lastEntry) {
        RaftPosition bound = lowerBound;
        return bound != null && bound.isLogCoveredBy(lastEntry);
    }

    /**
     * Lowers the required log to {@code newestEntry}, the end of the newest of all three logs. Any later entry was lost
     * with its disk, and no candidate could ever have it.
     */
    void limitRequiredLog(TermIndex newestEntry) {
        RaftPosition bound = lowerBound;
        if (bound != null && !bound.isLogCoveredBy(newestEntry)) {
            lowerBound = new RaftPosition(bound.term(), newestEntry.getTerm(), newestEntry.getIndex());
        }
    }

    /** Raises the position reported to a starting peer, so that it cannot forget what this member learned from it. */
    RaftPosition applyLowerBound(RaftPosition stored) {
        RaftPosition bound = lowerBound;
        return bound == null ? stored : stored.computeMaximum(bound);
    }

    boolean allowsLeader(long leaderTerm) {
        RaftPosition bound = lowerBound;
        return bound != null && leaderTerm >= bound.term();
    }

    /** Applies to sent requests too, because a candidate votes for itself. */
    boolean allowsCandidate(RequestVoteRequestProto request) {
        try {
            // At start-up, a refusal would cost another election timeout.
            if (!lowerBoundKnown.await(VOTE_WAIT_MS, TimeUnit.MILLISECONDS)) {
                return false;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
        RaftPosition bound = lowerBound;
        // A pre-vote binds nobody, and its reply is how a candidate learns the current term.
        return bound != null
                && (request.getPreVote() || request.getCandidateTerm() > bound.term())
                && bound.isLogCoveredBy(TermIndex.valueOf(request.getCandidateLastEntry()));
    }
}
