package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.experiment.cell.CellCapacity.Offer;
import dev.effectcert.experiment.cell.CellCapacity.State;
import dev.effectcert.supervisor.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellCapacityTest {
    private final FakeMachine machine = new FakeMachine();
    private double sandboxUsage;
    private long freeDiskMib = 100_000;
    private long nowSeconds;
    private final CellCapacity capacity = new CellCapacity(
            24,
            machine,
            () -> freeDiskMib << 20,
            () -> Duration.ofSeconds(nowSeconds).toNanos());
    private final CellCapacity.MainTask mainTask = capacity.addMainTask();

    @BeforeEach
    void leaveNoSpareProcessors() {
        machine.processorLoad = 0.6;
    }

    @Test
    void shouldRefuseMachineThatFitsNoCell() {
        machine.availableMib = 100;

        assertThatThrownBy(capacity::requireMemory)
                .hasMessage(
                        "no cell fits this machine: one needs at least 256 MiB of memory, but 100 MiB is available");
    }

    @Test
    void shouldLeaveHalfOfTheAvailableMemoryToMainWork() {
        capacity.measureOffer();
        machine.availableMib = 32_600;

        addCells(10, State.WORKING);
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(11);
        addCells(1, State.STARTING);
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(11);

        mainTask.close();
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(14);
        machine.availableMib = 13_400;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(11);
    }

    @Test
    void shouldAdmitNoFurtherJobWhileThreadsQueueDespiteAnIdleSample() {
        addCells(10, State.WORKING);
        assertThat(capacity.measureOffer().slotCount()).isGreaterThan(10);

        machine.slowdown = 3;
        for (int index = 0; index < 20; index++) {
            capacity.measureOffer();
        }

        assertThat(capacity.measureOffer().slotCount()).isLessThan(10);
    }

    @Test
    void shouldOfferFewerSlotsThanCellsAreWorkingAfterAStall() {
        addCells(19, State.WORKING);
        CellCapacity.CellTask stalledCell = capacity.addCellTask();
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(24);

        stalledCell.noteLabStall();

        assertThat(capacity.measureOffer().slotCount()).isLessThan(20);
    }

    @Test
    void shouldStartNoJobWhileHostsStarveWhateverTheMinimumOfItsMainTasks() {
        mainTask.setAwaitingScenarios(true);
        capacity.addMainTask().setAwaitingScenarios(true);
        List<CellCapacity.CellTask> cells =
                Stream.generate(capacity::addCellTask).limit(12).toList();
        setLastingSlowdown(2);

        for (int busyCount = cells.size(); busyCount > 1; busyCount--) {
            capacity.noteStarvation();
            assertThat(capacity.measureOffer().slotCount()).isLessThan(busyCount);
            cells.get(busyCount - 1).setState(State.IDLE);
            nowSeconds++;
        }

        capacity.noteStarvation();
        assertThat(capacity.measureOffer().slotCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"2, 16", "1.2, 24"})
    void shouldRecoverFromStarvationSlowlyOnlyWhileThreadsStillWait(double slowdown, int expectedSlotCount) {
        addCells(20, State.WORKING);
        setLastingSlowdown(2);
        capacity.noteStarvation();
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(15);
        nowSeconds = 2;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(15);

        setLastingSlowdown(slowdown);
        nowSeconds = 4;

        assertThat(capacity.measureOffer().slotCount()).isEqualTo(expectedSlotCount);
    }

    @Test
    void shouldIgnoreAHostThatStarvesOnAnUncontendedMachine() {
        addCells(20, State.WORKING);

        capacity.noteStarvation();

        assertThat(capacity.measureOffer().slotCount()).isEqualTo(24);
    }

    @Test
    void shouldStartMainHostsOnOnlyHalfOfTheCoresBesideOtherWork() {
        addCells(3, State.IDLE);
        assertThat(capacity.computeMaxHostStartCount()).isEqualTo(32);

        try (CellCapacity.MainTask _ = capacity.addMainTask()) {
            assertThat(capacity.computeMaxHostStartCount()).isEqualTo(8);
        }
        addCells(1, State.WORKING);
        assertThat(capacity.computeMaxHostStartCount()).isEqualTo(8);
    }

    @Test
    void shouldLeaveHalfOfEverySandboxLimit() {
        addCells(10, State.WORKING);
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(14);
        sandboxUsage = 0.5;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(10);
    }

    @Test
    void shouldNotFillTheDiskButAdmitTheFirstCell() {
        freeDiskMib = 400;
        assertThat(capacity.measureOffer().cellCount()).isOne();
        addCells(1, State.WORKING);
        assertThat(capacity.measureOffer().cellCount()).isOne();
        freeDiskMib = 450;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(2);
    }

    @Test
    void shouldOfferOnlyTheMinimumOfScenarioCellsOnBusyMachine() {
        mainTask.setAwaitingScenarios(true);
        addCells(6, State.WORKING);
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(14);
        machine.processorLoad = 0.95;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(6);
    }

    @Test
    void shouldOfferFewerScenarioCellsAfterAStallOfASmallMachine() {
        machine.coreCount = 2;
        machine.processorLoad = 1;
        CellCapacity smallCapacity = new CellCapacity(24, machine, () -> freeDiskMib << 20);
        smallCapacity.addMainTask().setAwaitingScenarios(true);
        CellCapacity.CellTask stalledCell = smallCapacity.addCellTask();
        assertThat(smallCapacity.measureOffer().slotCount()).isEqualTo(6);

        stalledCell.noteLabStall();

        assertThat(smallCapacity.measureOffer().slotCount()).isBetween(2, 5);
    }

    @Test
    void shouldLimitSlotsAndConcurrentStarts() {
        addCells(19, State.WORKING);
        addCells(3, State.STARTING);

        assertThat(capacity.measureOffer()).isEqualTo(new Offer(24, 23, 0));
    }

    @Test
    void shouldStartTwiceAsManyCellsAtOnceWhileHalfOfTheProcessorsAreIdle() {
        machine.processorLoad = 0.4;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(8);
        machine.processorLoad = 0.5;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(4);
    }

    @Test
    void shouldOfferSlotsBesideALoadOnlyWhileHalfOfTheProcessorsAreLastinglyIdle() {
        addCells(5, State.WORKING);
        addCells(1, State.STARTING);
        machine.processorLoad = 0.1;
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isEqualTo(7);

        machine.processorLoad = 0.8;
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isZero();
        IntStream.range(0, 30).forEach(_ -> capacity.measureOffer());
        machine.processorLoad = 0.1;
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isZero();
    }

    @Test
    void shouldOfferNoSlotBesideALargeLoadUntilItsLastWorkflowHasStarted() {
        machine.processorLoad = 0;
        mainTask.setLoad(16, /* runsServices= */ true, () -> true);
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isEqualTo(2);
        mainTask.setLoad(17, /* runsServices= */ true, () -> true);
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isZero();
        mainTask.setLoad(17, /* runsServices= */ true, () -> false);
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isEqualTo(2);
    }

    @Test
    void shouldOfferSlotsBesideTheHostsOfALoadWithRemoteServicesUpToAHigherLoad() {
        mainTask.setLoad(50, /* runsServices= */ false, () -> true);
        machine.processorLoad = 0.6;
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isPositive();
        machine.processorLoad = 0.7;
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isZero();

        machine.processorLoad = 0.6;
        capacity.addMainTask().setLoad(1, /* runsServices= */ true, () -> true);
        assertThat(capacity.measureOffer().slotCountBesideLoad()).isZero();
    }

    @Test
    void shouldYieldBusyProcessorsToMainDeployment() {
        addCells(18, State.WORKING);
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(22);
        machine.processorLoad = 0.9;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(4);

        mainTask.close();
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(22);
        machine.processorLoad = 0.96;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(16);
    }

    @Test
    void shouldTakeFewerJobsWhileThreadsWaitForProcessors() {
        mainTask.close();
        addCells(18, State.WORKING);
        machine.processorLoad = 1;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(16);

        machine.slowdown = 3;
        IntStream.range(0, 50).forEach(_ -> capacity.measureOffer());
        assertThat(capacity.measureOffer()).isEqualTo(new Offer(6, 18, 0));
        assertThat(capacity.addCellTask().estimateSchedulingDelay(Duration.ofSeconds(3)))
                .isCloseTo(Duration.ofSeconds(2), Duration.ofMillis(10));
    }

    @Test
    void shouldUseIdleCellsButAddNoneUnderLastingLoad() {
        addCells(10, State.WORKING);
        machine.processorLoad = 0.85;
        assertThat(capacity.measureOffer()).isEqualTo(new Offer(14, 14, 0));
        IntStream.range(0, 30).forEach(_ -> capacity.measureOffer());
        assertThat(capacity.measureOffer()).isEqualTo(new Offer(14, 10, 0));
    }

    @Test
    void shouldUseMoreDescriptorsWithoutMainWork() {
        addCells(10, State.WORKING);
        machine.descriptorUsage = 0.79;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(10);
        mainTask.close();
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(14);
        machine.descriptorUsage = 0.8;
        assertThat(capacity.measureOffer().cellCount()).isEqualTo(10);
    }

    @Test
    void shouldRetireOnlyTheCellsThatHaveOutgrownTheDescriptors() {
        List<CellCapacity.CellTask> cells =
                Stream.generate(capacity::addCellTask).limit(20).toList();
        assertThat(retireCells(cells, 0.85)).isEmpty();

        // At 4.5% each, 18 cells use about 80%.
        assertThat(retireCells(cells, 0.9)).hasSize(2);
        assertThat(retireCells(cells, 0.9)).as("before they have sealed").hasSize(2);
        List<CellCapacity.CellTask> retired = retireCells(cells, 0.95);
        assertThat(retired).hasSize(3);

        retired.forEach(CellCapacity.CellTask::close);
        assertThat(retireCells(cells, 0.82)).as("after their seals").isEqualTo(retired);
    }

    @Test
    void shouldNotRetireTheOnlyCell() {
        assertThat(retireCells(List.of(capacity.addCellTask()), 1)).isEmpty();
    }

    @Test
    void shouldAdmitNoFurtherJobWhileDescriptorsAreNearlyExhausted() {
        addCells(10, State.WORKING);
        machine.descriptorUsage = 0.89;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(14);
        machine.descriptorUsage = 0.9;
        assertThat(capacity.measureOffer().slotCount()).isEqualTo(4);
    }

    private List<CellCapacity.CellTask> retireCells(List<CellCapacity.CellTask> cells, double descriptorUsage) {
        machine.descriptorUsage = descriptorUsage;
        capacity.measureOffer();
        return cells.stream().filter(CellCapacity.CellTask::retireIfSurplus).toList();
    }

    private void setLastingSlowdown(double slowdown) {
        machine.slowdown = slowdown;
        IntStream.range(0, 30).forEach(_ -> capacity.measureOffer());
    }

    private void addCells(int count, State state) {
        for (int index = 0; index < count; index++) {
            CellCapacity.CellTask cell = capacity.addCellTask();
            cell.setState(state);
            cell.setSandbox(new Sandbox() {
                @Override
                public double getUsageShare() {
                    return sandboxUsage;
                }
            });
        }
    }
}
