package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.Phase;
import org.junit.jupiter.api.Test;

class CellCapacityTest {
    private final FakeMachine machine = new FakeMachine();
    private double sandboxUsage;
    private long freeDiskMib = 100_000;
    private final CellCapacity capacity = new CellCapacity(20, machine, () -> sandboxUsage, () -> freeDiskMib << 20);

    @Test
    void shouldRefuseMachineThatFitsNoCell() {
        machine.availableMib = 100;

        assertThatThrownBy(capacity::reserveMemory)
                .hasMessage(
                        "no cell fits this machine: one needs at least 256 MiB of memory, but 100 MiB is available");
    }

    @Test
    void shouldLeaveHalfOfTheAvailableMemory() {
        capacity.reserveMemory();

        machine.availableMib = 32_600;
        assertThat(capacity.admitsCell(10, 0)).isTrue();
        assertThat(capacity.admitsCell(10, 1)).isFalse();
    }

    @Test
    void shouldLeaveHalfOfEverySandboxLimit() {
        assertThat(capacity.admitsCell(10, 0)).isTrue();
        sandboxUsage = 0.5;
        assertThat(capacity.admitsCell(10, 0)).isFalse();
    }

    @Test
    void shouldNotFillTheDisk() {
        freeDiskMib = 450;

        assertThat(capacity.admitsCell(1, 0)).isTrue();
        assertThat(capacity.admitsCell(2, 1)).isFalse();
    }

    @Test
    void shouldAddNoMoreThanTheMinimumOfScenarioCellsOnBusyMachine() {
        capacity.setPhase(Phase.SCENARIOS);
        assertThat(capacity.computeBusyLimit(6)).isEqualTo(14);

        machine.processorLoad = 0.95;
        assertThat(capacity.computeBusyLimit(6)).isEqualTo(6);
    }

    @Test
    void shouldLimitCellsAndConcurrentStarts() {
        assertThat(capacity.admitsCell(19, 3)).isTrue();
        assertThat(capacity.admitsCell(19, 4)).isFalse();
        assertThat(capacity.admitsCell(20, 0)).isFalse();
    }

    @Test
    void shouldYieldBusyProcessorsToMainDeployment() {
        assertThat(capacity.computeBusyLimit(10)).isEqualTo(14);
        machine.processorLoad = 0.9;
        assertThat(capacity.computeBusyLimit(10)).isEqualTo(4);

        capacity.setPhase(Phase.HEALING);
        assertThat(capacity.computeBusyLimit(20)).isEqualTo(24);

        machine.processorLoad = 0.96;
        assertThat(capacity.computeBusyLimit(10)).isEqualTo(16);
    }

    @Test
    void shouldUseIdleCellsButAddNoneUnderLastingLoad() {
        machine.processorLoad = 0.85;
        assertThat(capacity.computeBusyLimit(10)).isEqualTo(14);
        assertThat(capacity.admitsCell(10, 0)).isTrue();

        for (int sample = 0; sample < 30; sample++) {
            assertThat(capacity.computeBusyLimit(10)).isEqualTo(14);
        }
        assertThat(capacity.admitsCell(10, 0)).isFalse();
    }

    @Test
    void shouldLeaveMoreIdleTimeAfterStallOfTheLab() {
        machine.processorLoad = 0.85;
        capacity.noteLabStall();

        assertThat(capacity.computeBusyLimit(10)).isEqualTo(4);
    }

    @Test
    void shouldUseMoreDescriptorsAfterTheLoad() {
        machine.descriptorUsage = 0.6;
        assertThat(capacity.admitsCell(10, 0)).isFalse();

        capacity.setPhase(Phase.HEALING);
        assertThat(capacity.admitsCell(10, 0)).isTrue();
    }

    @Test
    void shouldPauseForTheLoadOnIdleMachine() {
        capacity.setPhase(Phase.LOAD);

        assertThat(capacity.computeBusyLimit(10)).isZero();
    }
}
