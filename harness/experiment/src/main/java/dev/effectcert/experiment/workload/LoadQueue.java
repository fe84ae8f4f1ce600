package dev.effectcert.experiment.workload;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Gives each workflow of the load to exactly one member of its task. A member gets those of its own groups, and those on which another
 * has fallen behind. It is not stored, because the loss of any member ends the task. Thread-safe.
 */
public final class LoadQueue {
    private final List<MemberQueue> members;
    private final int batchSize;
    private final int maxLag;

    /** The workflow at one position of the start order. Only {@code member} can get it if it {@code isPinned}. */
    public record Entry(int member, boolean isPinned) {}

    private static final class MemberQueue {
        final Deque<Integer> pinnedPositions = new ArrayDeque<>();
        final Deque<Integer> movablePositions = new ArrayDeque<>();
        int requestCount;
        List<Integer> lastBatch = List.of();
    }

    /** A workflow moves once its member is more than {@code maxLag} positions behind one that asks for work. */
    public LoadQueue(List<Entry> entries, int memberCount, int batchSize, int maxLag) {
        this.batchSize = batchSize;
        this.maxLag = maxLag;
        members = Stream.generate(MemberQueue::new).limit(memberCount).toList();
        for (int position = 0; position < entries.size(); position++) {
            Entry entry = entries.get(position);
            MemberQueue owner = members.get(entry.member());
            (entry.isPinned() ? owner.pinnedPositions : owner.movablePositions).add(position);
        }
    }

    /**
     * Returns the positions that {@code member} must start next, or none if the load has no more for it.
     *
     * @param requestIndex how many batches the member has received. It repeats a request whose reply was lost, and gets the same batch
     */
    public synchronized List<Integer> takeBatch(int member, int requestIndex) {
        MemberQueue own = members.get(member);
        if (requestIndex > own.requestCount) {
            throw new IllegalArgumentException("member %d sent requestIndex %d after only %d requests"
                    .formatted(member, requestIndex, own.requestCount));
        }
        // Nothing waits for the reply to a request before the last.
        if (requestIndex == own.requestCount) {
            own.requestCount++;
            own.lastBatch = Stream.generate(() -> selectQueue(own).poll())
                    .takeWhile(Objects::nonNull)
                    .limit(batchSize)
                    .toList();
        }
        return own.lastBatch;
    }

    private Deque<Integer> selectQueue(MemberQueue own) {
        Comparator<Deque<Integer>> headOrder = Comparator.comparingLong(LoadQueue::getHead);
        Deque<Integer> next = Collections.min(List.of(own.pinnedPositions, own.movablePositions), headOrder);
        Deque<Integer> oldest = members.stream()
                .map(other -> other.movablePositions)
                .min(headOrder)
                .orElseThrow();
        return getHead(next) - getHead(oldest) > maxLag ? oldest : next;
    }

    private static long getHead(Deque<Integer> positions) {
        return positions.isEmpty() ? Long.MAX_VALUE : positions.getFirst();
    }
}
