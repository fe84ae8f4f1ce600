package dev.effectcert.experiment.cell;

import dev.effectcert.supervisor.Machine;

/** A machine of 16 cores whose measurements the test sets. */
final class FakeMachine implements Machine {
    volatile double processorLoad;
    volatile long availableMib = 64_000;

    @Override
    public int getCoreCount() {
        return 16;
    }

    @Override
    public double measureProcessorLoad() {
        return processorLoad;
    }

    @Override
    public double measureDescriptorUsage() {
        return 0;
    }

    @Override
    public long measureAvailableBytes() {
        return availableMib << 20;
    }
}
