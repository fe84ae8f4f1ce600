package dev.effectcert.experiment.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadQueueTest {
    private static final int WORKFLOW_COUNT = 10_000;
    private static final int MEMBER_COUNT = 4;
    private static final int BATCH_SIZE = 8;
    private static final int MAX_LAG = 200;

    private final List<LoadQueue.Entry> entries = IntStream.range(0, WORKFLOW_COUNT)
            .mapToObj(position -> new LoadQueue.Entry(position % MEMBER_COUNT, position % 51 == 0))
            .toList();
    private final LoadQueue queue = new LoadQueue(entries, MEMBER_COUNT, BATCH_SIZE, MAX_LAG);
    private final Map<Integer, Integer> membersByPosition = new HashMap<>();
    private final Map<Integer, Integer> ticksByPosition = new HashMap<>();

    @Test
    void shouldMoveNothingBetweenEqualMembersBeforeTheEnd() {
        runLoad(1);

        assertThat(IntStream.range(0, WORKFLOW_COUNT - BATCH_SIZE * MEMBER_COUNT))
                .allMatch(this::hasPlannedMember);
    }

    @Test
    void shouldGiveTheWorkOfASlowMemberToTheOthersExceptPinnedWorkflows() {
        int tickCount = runLoad(4);

        double batchesPerTick = MEMBER_COUNT - 1 + 0.25;
        assertThat((double) tickCount).isLessThan(1.03 * WORKFLOW_COUNT / BATCH_SIZE / batchesPerTick);
        List<Integer> pinned = IntStream.range(0, WORKFLOW_COUNT)
                .filter(position -> entries.get(position).isPinned())
                .boxed()
                .toList();
        assertThat(pinned).allMatch(this::hasPlannedMember);
        assertThat(pinned)
                .as("each fault keeps its share of the load's duration")
                .allMatch(position -> Math.abs(
                                (double) ticksByPosition.get(position) / tickCount - (double) position / WORKFLOW_COUNT)
                        < 0.04);
    }

    @Test
    void shouldAnswerARepeatedRequestWithTheSameBatch() {
        List<Integer> first = queue.takeBatch(1, 0);
        assertThat(queue.takeBatch(1, 0)).isEqualTo(first);
        List<Integer> second = queue.takeBatch(1, 1);

        var _ = queue.takeBatch(1, 0);

        assertThat(queue.takeBatch(1, 1)).isEqualTo(second);
        assertThat(queue.takeBatch(1, 2)).startsWith(1 + 2 * BATCH_SIZE * MEMBER_COUNT);
        assertThatIllegalArgumentException().isThrownBy(() -> queue.takeBatch(1, 4));
    }

    /** Member 0 asks once in {@code slowdown} ticks, and the others in each. Returns the ticks until each has got an empty batch. */
    private int runLoad(int slowdown) {
        int[] requestCounts = new int[MEMBER_COUNT];
        BitSet finishedMembers = new BitSet();
        int tick = 0;
        for (; finishedMembers.cardinality() < MEMBER_COUNT; tick++) {
            for (int member = tick % slowdown == 0 ? 0 : 1; member < MEMBER_COUNT; member++) {
                List<Integer> batch =
                        finishedMembers.get(member) ? List.of() : queue.takeBatch(member, requestCounts[member]++);
                finishedMembers.set(member, batch.isEmpty());
                for (int position : batch) {
                    assertThat(membersByPosition.put(position, member)).isNull();
                    ticksByPosition.put(position, tick);
                }
            }
        }
        assertThat(membersByPosition).hasSize(WORKFLOW_COUNT);
        return tick;
    }

    private boolean hasPlannedMember(int position) {
        return membersByPosition.get(position) == entries.get(position).member();
    }
}
