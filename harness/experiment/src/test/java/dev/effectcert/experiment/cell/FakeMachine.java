package dev.effectcert.experiment.cell;

import dev.effectcert.supervisor.Machine;
import java.util.function.DoubleSupplier;

/** A machine of 16 cores whose measurements the test sets. */
final class FakeMachine implements Machine {
    int coreCount = 16;
    volatile double processorLoad;
    volatile double slowdown = 1;
    volatile double descriptorUsage;
    volatile long availableMib = 64_000;

    @Override
    public int getCoreCount() {
        return coreCount;
    }

    @Override
    public DoubleSupplier createLoadMeter() {
        return () -> processorLoad;
    }

    @Override
    public DoubleSupplier createSlowdownMeter() {
        return () -> slowdown;
    }

    @Override
    public double measureDescriptorUsage() {
        return descriptorUsage;
    }

    @Override
    public long measureAvailableBytes() {
        return availableMib << 20;
    }
}
