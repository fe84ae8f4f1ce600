package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MainPoolTest {
    private static final MainPool.Request SMALL = new MainPool.Request(List.of(8), true);

    private final List<MainPool.Machine> machines = new ArrayList<>();

    @Test
    void shouldLeaveOneOfTenAgentsToSmallRunsThatOvertake() {
        addMachines(10, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(320), createLarge(320), createLarge(64), SMALL, SMALL, SMALL))
                .containsExactly(0, 3, 4);
        assertThat(machines.getLast().smallUsage()).isEqualTo(new Capacity(16, 2));
    }

    @Test
    void shouldReserveAPartOfTheOnlyAgent() {
        addMachines(1, new Capacity(256, 8));

        assertThat(admitRuns(createLarge(200), createLarge(56), SMALL, SMALL)).containsExactly(0, 2);
    }

    @Test
    void shouldStillAdmitTwoCertificationsOnEightAgents() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(200), createLarge(200), createLarge(200), SMALL))
                .containsExactly(0, 1, 3);
    }

    @Test
    void shouldLetNothingOvertakeARunThatNeedsTheReserve() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(64), createLarge(512), SMALL)).containsExactly(0);
    }

    @Test
    void shouldGiveTheReserveToARunThatFitsNowhereElse() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(512))).containsExactly(0);
    }

    @Test
    void shouldGiveAllRoomToSmallRunsWhileNoLargeOneWaits() {
        addMachines(1, new Capacity(32, 4));

        assertThat(admitRuns(SMALL, SMALL, SMALL, SMALL, SMALL)).containsExactly(0, 1, 2, 3);
    }

    @Test
    void shouldReserveNothingInALabForThreeRuns() {
        addMachines(3, new Capacity(8, 8));

        assertThat(admitRuns(createLarge(8), createLarge(8), createLarge(8))).containsExactly(0, 1, 2);
    }

    private static MainPool.Request createLarge(int hostCount) {
        return new MainPool.Request(Collections.nCopies(hostCount / 8, 8), false);
    }

    private void addMachines(int count, Capacity total) {
        IntStream.range(0, count).forEach(index -> machines.add(new MainPool.Machine(String.valueOf(index), total)));
    }

    /** Returns the indexes of the admitted requests. */
    private List<Integer> admitRuns(MainPool.Request... requests) {
        List<Integer> queue =
                new ArrayList<>(IntStream.range(0, requests.length).boxed().toList());
        List<Integer> admitted = new ArrayList<>();
        while (true) {
            Optional<MainPool.Admission> next = new MainPool(machines)
                    .findNext(queue.stream().map(index -> requests[index]).toList());
            if (next.isEmpty()) {
                return admitted;
            }
            admitted.add(queue.remove(/* index */ next.get().queueIndex()));
            for (MainPool.Share share : next.get().shares()) {
                int index = Integer.parseInt(share.address());
                machines.set(
                        index,
                        machines.get(index)
                                .withRun(new Capacity(share.hostCount(), 1), requests[admitted.getLast()].isSmall()));
            }
        }
    }
}
