package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Phase;
import dev.effectcert.supervisor.Machine;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Decides how many cells one run may have on this agent, and how many may work at once. Neither changes which
 * experiments run. Confined to the thread of its {@link CellPool}, except for {@link #setPhase}.
 */
public final class CellCapacity {
    /** What the lightest engines need for three hosts and a service. */
    public static final long MIN_BYTES_PER_CELL = 256 << 20;

    // Cells mostly wait for leases to expire.
    private static final int DEFAULT_CELLS_PER_CORE = 8;
    private static final int DEFAULT_MAX_CELLS = 256;
    // On a small machine their starts alone would keep the mean load too high to add these.
    private static final int MIN_SCENARIO_CELLS = 6;
    // A starting cell keeps about one core busy for each of its processes.
    private static final int CORES_PER_STARTING_CELL = 4;
    // Its usage cannot be measured yet, so it is charged that of a heavy engine.
    private static final long BYTES_PER_STARTING_CELL = 512 << 20;
    // An agent aborts its runs below 256 MiB, and logs keep growing.
    private static final long RESERVED_DISK_BYTES = 384 << 20;
    private static final long DISK_BYTES_PER_STARTING_CELL = 48 << 20;
    // Scheduling delays, which are noise for every deployment, grow quickly with less idle time than this.
    private static final double MIN_IDLE_SHARE_FOR_JOB = 0.1;
    // A cell costs memory and polls until the seal, so one is added only if there is lasting room for its work.
    private static final double MIN_MEAN_IDLE_SHARE_FOR_CELL = 0.25;
    private static final double IDLE_SHARE_CORE_COUNT = 4;
    private static final double LOAD_SMOOTHING_FACTOR = 0.125;
    // The rest is left for the main deployment's load, and for the growth of the cells themselves.
    private static final double MAX_MEMORY_SHARE = 0.5;
    private static final double MAX_LIMIT_USAGE = 0.5;
    // After the load, the main deployment opens no further connection.
    private static final double MAX_DESCRIPTOR_USAGE_AFTER_LOAD = 0.7;
    private static final int IDLE_SHARE_FACTOR_AFTER_STALL = 2;

    private final int maxCellCount;
    private final Machine machine;
    private final DoubleSupplier sandboxUsage;
    private final LongSupplier freeDiskBytes;
    private final DoubleSupplier loadMeter;
    private double meanLoad;
    private boolean hasLabStalled;
    private long reservedBytes;
    private volatile Phase phase = Phase.RACES;

    /** {@code sandboxUsage} gives the largest share of any resource limit that the run's processes use. */
    public CellCapacity(int maxCellCount, Machine machine, DoubleSupplier sandboxUsage, LongSupplier freeDiskBytes) {
        this.maxCellCount = maxCellCount;
        this.machine = machine;
        this.sandboxUsage = sandboxUsage;
        this.freeDiskBytes = freeDiskBytes;
        loadMeter = machine.createLoadMeter();
    }

    public static int chooseMaxCellCount(int coreCount) {
        return Math.min(DEFAULT_CELLS_PER_CORE * coreCount, DEFAULT_MAX_CELLS);
    }

    int getMaxCellCount() {
        return maxCellCount;
    }

    /** Sets the phase of the main deployment, whose work has ended in {@link Phase#HEALING}. */
    void setPhase(Phase phase) {
        this.phase = phase;
    }

    /**
     * Fixes the memory that cells must leave available.
     *
     * @throws IllegalStateException if not even one cell fits
     */
    void reserveMemory() {
        long availableBytes = machine.measureAvailableBytes();
        if (availableBytes < MIN_BYTES_PER_CELL) {
            throw new IllegalStateException(
                    "no cell fits this machine: one needs at least %d MiB of memory, but %d MiB is available"
                            .formatted(MIN_BYTES_PER_CELL >> 20, availableBytes >> 20));
        }
        reservedBytes = (long) (availableBytes * (1 - MAX_MEMORY_SHARE));
    }

    /** Leaves more processor time idle from now on, since the cells may have starved the harness. */
    void noteLabStall() {
        hasLabStalled = true;
    }

    /** Returns how many cells may be busy until the next call. */
    int computeBusyLimit(int busyCount) {
        double load = loadMeter.getAsDouble();
        meanLoad += LOAD_SMOOTHING_FACTOR * (load - meanLoad);
        // Even with idle processors, experiments would compete with the load for the disks and the witness.
        if (phase == Phase.LOAD) {
            return 0;
        }
        return Math.max(
                getMinBusyCount(),
                load < computeLoadLimit(MIN_IDLE_SHARE_FOR_JOB) ? busyCount + getMaxStartingCount() : 0);
    }

    /** Before the load, every experiment waits for the traces. After it, waiting would help no other phase. */
    private int getMinBusyCount() {
        return switch (phase) {
            case SCENARIOS -> MIN_SCENARIO_CELLS;
            case HEALING -> machine.getCoreCount();
            default -> Math.min(getMaxStartingCount(), MIN_SCENARIO_CELLS);
        };
    }

    /** Returns whether a cell may join {@code liveCount} others, of which {@code startingCount} are not ready yet. */
    boolean admitsCell(int liveCount, int startingCount) {
        return liveCount < maxCellCount
                && startingCount < getMaxStartingCount()
                && (liveCount < getMinBusyCount() || meanLoad < computeLoadLimit(MIN_MEAN_IDLE_SHARE_FOR_CELL))
                && hasRoom(startingCount);
    }

    /** Returns whether a cell that takes no further job may keep running, beside {@code retiredCount} others and its replacement. */
    boolean admitsRetiredCell(int retiredCount) {
        return retiredCount < maxCellCount && hasRoom(0);
    }

    /** For equal delays, a queue's spare servers need only grow with the square root of their number. The main deployment gets the full margin. */
    private double computeLoadLimit(double idleShare) {
        double sizeFactor =
                phase == Phase.HEALING ? Math.min(1, Math.sqrt(IDLE_SHARE_CORE_COUNT / machine.getCoreCount())) : 1;
        return 1 - idleShare * sizeFactor * (hasLabStalled ? IDLE_SHARE_FACTOR_AFTER_STALL : 1);
    }

    private boolean hasRoom(int startingCount) {
        return machine.measureAvailableBytes() - (startingCount + 1) * BYTES_PER_STARTING_CELL > reservedBytes
                && freeDiskBytes.getAsLong() - (startingCount + 1) * DISK_BYTES_PER_STARTING_CELL > RESERVED_DISK_BYTES
                && sandboxUsage.getAsDouble() < MAX_LIMIT_USAGE
                && machine.measureDescriptorUsage()
                        < (phase == Phase.HEALING ? MAX_DESCRIPTOR_USAGE_AFTER_LOAD : MAX_LIMIT_USAGE);
    }

    private int getMaxStartingCount() {
        // A cell for scenarios spends half of its start waiting at the gates of its controls.
        int factor = phase == Phase.SCENARIOS ? 2 : 1;
        return Math.max(1, factor * machine.getCoreCount() / CORES_PER_STARTING_CELL);
    }
}
