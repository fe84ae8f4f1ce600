package dev.effectcert.registry;

import org.apache.ratis.server.protocol.TermIndex;

/** A current term and the end of a log. An empty log has {@code lastLogTerm} 0. */
record RaftPosition(long term, long lastLogTerm, long lastLogIndex) {
    RaftPosition computeMaximum(RaftPosition other) {
        RaftPosition log = isLogCoveredBy(TermIndex.valueOf(other.lastLogTerm, other.lastLogIndex)) ? other : this;
        return new RaftPosition(Math.max(term, other.term), log.lastLogTerm, log.lastLogIndex);
    }

    /** True if a log that ends at {@code lastEntry} is at least as up to date as this one, by Raft's election rule. */
    boolean isLogCoveredBy(TermIndex lastEntry) {
        return lastLogTerm == 0 || lastEntry.compareTo(TermIndex.valueOf(lastLogTerm, lastLogIndex)) >= 0;
    }
}
