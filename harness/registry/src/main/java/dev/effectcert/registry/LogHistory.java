package dev.effectcert.registry;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Which leader created each entry of a log, the compacted entries included. A term alone does not identify a leader,
 * because members that were restored from a backup use its later terms again. Part of the storage format.
 *
 * @param commitIndex a lower bound, except that it covers every entry of version 0.3.0 or earlier
 * @param lastWriteIndex an upper bound on the index of the last {@link Command.Write}
 * @param firstMarkedIndex the first entry that is known to have {@code HAS_COMMIT_INDEX}, or null
 */
record LogHistory(
        List<Segment> segments,
        long lastIndex,
        long commitIndex,
        long lastWriteIndex,
        @Nullable Long firstMarkedIndex) {
    static final LogHistory EMPTY = new LogHistory(List.of(), -1, -1, -1, null);

    private static final int CALL_COUNTER_BITS = 24;
    /** Until version 0.3.0, a call id was only a counter. */
    private static final long HAS_COMMIT_INDEX = 1L << 62;

    /**
     * The entries from {@code firstIndex} to the next segment.
     *
     * @param leaderId empty for the entry that starts a term; null if it is unknown, and {@code term} is an upper bound
     */
    record Segment(long firstIndex, long term, @Nullable String leaderId) {
        boolean contradicts(Segment other) {
            return leaderId != null
                    && (other.leaderId == null
                            ? term > other.term
                            : term != other.term || !leaderId.equals(other.leaderId));
        }
    }

    /** The history of a snapshot that does not store one. */
    static LogHistory createUnknown(TermIndex lastEntry) {
        long index = lastEntry.getIndex();
        return new LogHistory(List.of(new Segment(0, lastEntry.getTerm(), null)), index, index, index, null);
    }

    /** Ratis stores a call id in each entry, which makes the leader's commit index durable without another fsync. */
    static long createCallId(long commitIndex, long callCount) {
        return HAS_COMMIT_INDEX
                | Math.max(0, commitIndex) << CALL_COUNTER_BITS
                | (callCount & ((1L << CALL_COUNTER_BITS) - 1));
    }

    LogHistory withEntry(LogEntryProto entry) {
        if (!entry.hasStateMachineLogEntry()) {
            return withEntry(entry.getTerm(), entry.getIndex(), "", false);
        }
        StateMachineLogEntryProto call = entry.getStateMachineLogEntry();
        String leaderId = HexFormat.of().formatHex(call.getClientId().toByteArray());
        // An entry without a commit index may have been acknowledged, so it must not be left to Raft's truncation.
        long committedIndex = (call.getCallId() & HAS_COMMIT_INDEX) == 0
                ? entry.getIndex()
                : (call.getCallId() ^ HAS_COMMIT_INDEX) >>> CALL_COUNTER_BITS;
        LogHistory history = withEntry(
                        entry.getTerm(),
                        entry.getIndex(),
                        leaderId,
                        RegistryStateMachine.decodeCommand(entry) instanceof Command.Write)
                .withCommitIndex(committedIndex);
        return firstMarkedIndex != null || (call.getCallId() & HAS_COMMIT_INDEX) == 0
                ? history
                : new LogHistory(
                        history.segments,
                        history.lastIndex,
                        history.commitIndex,
                        history.lastWriteIndex,
                        entry.getIndex());
    }

    LogHistory withEntry(long term, long index, String leaderId, boolean isWrite) {
        boolean isSameSegment = !segments.isEmpty()
                && segments.getLast().term() == term
                && leaderId.equals(segments.getLast().leaderId());
        return new LogHistory(
                isSameSegment
                        ? segments
                        : Stream.concat(segments.stream(), Stream.of(new Segment(index, term, leaderId)))
                                .toList(),
                index,
                commitIndex,
                isWrite ? index : lastWriteIndex,
                firstMarkedIndex);
    }

    LogHistory withCommitIndex(long index) {
        return new LogHistory(
                segments, lastIndex, Math.clamp(index, commitIndex, lastIndex), lastWriteIndex, firstMarkedIndex);
    }

    TermIndex getLastEntry() {
        return TermIndex.valueOf(segments.isEmpty() ? 0 : segments.getLast().term(), lastIndex);
    }

    /** Returns the first index at which the two logs are known to hold different entries. */
    OptionalLong findConflict(LogHistory other) {
        return Stream.of(findSegmentConflict(other), findVersionConflict(other), other.findVersionConflict(this))
                .flatMapToLong(OptionalLong::stream)
                .min();
    }

    /** A snapshot without a history is of version 0.3.0 or earlier, and so holds no marked entry, whatever its term. */
    private OptionalLong findVersionConflict(LogHistory other) {
        return firstMarkedIndex != null
                        && !other.segments.isEmpty()
                        && other.segments.getFirst().leaderId() == null
                        && firstMarkedIndex < other.getEndIndex(0)
                ? OptionalLong.of(firstMarkedIndex)
                : OptionalLong.empty();
    }

    private OptionalLong findSegmentConflict(LogHistory other) {
        int ownPosition = 0;
        int otherPosition = 0;
        for (long index = 0; index <= Math.min(lastIndex, other.lastIndex); ) {
            Segment own = segments.get(ownPosition);
            Segment others = other.segments.get(otherPosition);
            if (own.contradicts(others) || others.contradicts(own)) {
                return OptionalLong.of(index);
            }
            index = Math.min(getEndIndex(ownPosition), other.getEndIndex(otherPosition));
            ownPosition += getEndIndex(ownPosition) == index ? 1 : 0;
            otherPosition += other.getEndIndex(otherPosition) == index ? 1 : 0;
        }
        return OptionalLong.empty();
    }

    /** Returns the index of a conflict that Raft would not notice, or would resolve by truncating a committed entry. */
    OptionalLong findDivergence(LogHistory other) {
        LogHistory truncated = getLastEntry().compareTo(other.getLastEntry()) < 0 ? this : other;
        return findConflict(other).stream()
                .filter(index -> truncated.commitIndex >= index
                        || !Collections.disjoint(listTermsFrom(index), other.listTermsFrom(index)))
                .findAny();
    }

    private Set<Long> listTermsFrom(long index) {
        return IntStream.range(0, segments.size())
                .filter(position ->
                        getEndIndex(position) > index && segments.get(position).leaderId() != null)
                .mapToObj(position -> segments.get(position).term())
                .collect(Collectors.toSet());
    }

    /** Exclusive. */
    private long getEndIndex(int position) {
        return position + 1 < segments.size() ? segments.get(position + 1).firstIndex() : lastIndex + 1;
    }
}
