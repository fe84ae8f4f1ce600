package dev.effectcert.experiment.cell;

import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Decides how many cells this agent may have, over all runs, and how many may work at once. Neither changes which experiments run.
 * Thread-safe.
 */
public final class CellCapacity {
    /** What the lightest engines need for three hosts and a service. */
    public static final long MIN_BYTES_PER_CELL = 256 << 20;

    // On a small machine their starts alone would keep the mean load too high to add these.
    private static final int MIN_SCENARIO_CELLS = 6;
    // A starting cell keeps about one core busy for each of its processes.
    private static final int CORES_PER_STARTING_CELL = 4;
    private static final int MIN_HOST_START_COUNT = 8;
    private static final int MIN_SHARED_HOST_START_COUNT = 2;
    // Its usage cannot be measured yet, so it is charged that of a heavy engine.
    private static final long BYTES_PER_STARTING_CELL = 512 << 20;
    // An agent aborts its runs below 256 MiB, and logs keep growing.
    private static final long RESERVED_DISK_BYTES = 384 << 20;
    private static final long DISK_BYTES_PER_STARTING_CELL = 48 << 20;
    // Scheduling delays, which are noise for every deployment, grow quickly with less idle time than this.
    private static final double MIN_IDLE_SHARE_FOR_JOB = 0.1;
    // One sample of the load can fall between two bursts of starts, while threads still queue most of the time.
    private static final double MAX_SLOWDOWN_FOR_JOB = 2.5;
    // A cell costs memory and polls until its seal, so one is added only if there is lasting room for its work.
    private static final double MIN_MEAN_IDLE_SHARE_FOR_CELL = 0.25;
    // Below this, the processors have room for the bursts of further starts, even beside a load, which cannot run
    // again.
    private static final double SPARE_LOAD_LIMIT = 0.5;
    // A load whose services are on another machine is bounded there, and a delay here slows only this member's share.
    private static final double SPARE_LOAD_LIMIT_WITH_REMOTE_SERVICES = 0.7;
    private static final double IDLE_SHARE_CORE_COUNT = 4;
    private static final double LOAD_SMOOTHING_FACTOR = 0.125;
    // A pause of the agent during one probe must not hold back the cells for long.
    private static final double MAX_SLOWDOWN = 16;
    // The rest is left for the load of a main deployment, and for the growth of the cells themselves.
    private static final double MAX_MEMORY_SHARE = 0.5;
    private static final double MAX_MEMORY_SHARE_WITHOUT_MAIN_WORK = 0.8;
    private static final double MAX_LIMIT_USAGE = 0.5;
    // Only a main deployment opens many further connections.
    private static final double MAX_DESCRIPTOR_USAGE_WITHOUT_MAIN_WORK = 0.8;
    // A cell's pools grow with its jobs, and an agent without descriptors loses every unsealed task.
    private static final double MAX_DESCRIPTOR_USAGE_FOR_REUSE = 0.86;
    // A retired cell frees its descriptors only after its quiet window, so the others must stop growing meanwhile.
    private static final double MAX_DESCRIPTOR_USAGE_FOR_JOB = 0.9;

    private final int maxCellCount;
    private final Machine machine;
    private final LongSupplier freeDiskBytes;
    private final DoubleSupplier loadMeter;
    private final DoubleSupplier slowdownMeter;
    private final StallBackoff backoff;
    private final StarvationLimit starvationLimit;
    private final Set<CellTask> cells = new HashSet<>();
    private final Set<MainTask> mainTasks = new HashSet<>();
    private double meanLoad;
    private double descriptorUsage;
    private volatile double meanSlowdown = 1;
    /** The available memory when the agent last had no cell. */
    private long baselineBytes;

    /**
     * What the agent offers until its next measurement.
     *
     * @param slotCount how many cells may work on items, at least 1
     * @param cellCount how many cells may exist
     * @param slotCountBesideLoad how many cells may work beside a load, or 0 if the processors have no room for both
     */
    public record Offer(int slotCount, int cellCount, int slotCountBesideLoad) {}

    public enum State {
        STARTING,
        WORKING,
        IDLE
    }

    /** One cell, from its order to its end. */
    public final class CellTask implements AutoCloseable {
        private volatile State state = State.STARTING;
        private volatile Sandbox sandbox = Sandbox.UNCONFINED;
        private boolean isRetired;

        public void setState(State state) {
            this.state = state;
        }

        public void setSandbox(Sandbox sandbox) {
            this.sandbox = sandbox;
        }

        /** Returns how much of the last {@code period} a thread that computes would have waited for a processor. */
        public Duration estimateSchedulingDelay(Duration period) {
            return Duration.ofNanos((long) (period.toNanos() * (1 - 1 / meanSlowdown)));
        }

        public void noteLabStall() {
            synchronized (CellCapacity.this) {
                backoff.noteStall(countBusyCells());
            }
        }

        /** Returns whether this cell must take no further job, so that the remaining ones fit the limit on open files. */
        public boolean retireIfSurplus() {
            synchronized (CellCapacity.this) {
                isRetired = isRetired || hasSurplusCell();
                return isRetired;
            }
        }

        public boolean isBusy() {
            return state != State.IDLE;
        }

        @Override
        public void close() {
            synchronized (CellCapacity.this) {
                cells.remove(this);
            }
        }
    }

    /** A main deployment, until its work has ended. */
    public final class MainTask implements AutoCloseable {
        private volatile boolean isAwaitingScenarios;
        private volatile boolean hasRemoteServices;
        private volatile BooleanSupplier needsAllProcessors = () -> false;

        public void setAwaitingScenarios(boolean isAwaiting) {
            isAwaitingScenarios = isAwaiting;
        }

        /**
         * Beside its services, a load with more hosts than cores leaves them idle only while it has slowed down. Cells would then keep it
         * slow.
         */
        public void setLoad(int hostCount, boolean runsServices, BooleanSupplier isStartingWorkflows) {
            hasRemoteServices = !runsServices;
            needsAllProcessors =
                    () -> runsServices && hostCount > machine.getCoreCount() && isStartingWorkflows.getAsBoolean();
        }

        @Override
        public void close() {
            synchronized (CellCapacity.this) {
                mainTasks.remove(this);
            }
        }
    }

    public CellCapacity(int maxCellCount, Machine machine, LongSupplier freeDiskBytes) {
        this(maxCellCount, machine, freeDiskBytes, System::nanoTime);
    }

    CellCapacity(int maxCellCount, Machine machine, LongSupplier freeDiskBytes, LongSupplier clock) {
        this.maxCellCount = maxCellCount;
        this.machine = machine;
        this.freeDiskBytes = freeDiskBytes;
        loadMeter = machine.createLoadMeter();
        backoff = new StallBackoff(machine.getCoreCount(), clock);
        starvationLimit = new StarvationLimit(machine.getCoreCount(), clock);
        slowdownMeter = machine.createSlowdownMeter();
    }

    public int getMaxCellCount() {
        return maxCellCount;
    }

    public synchronized CellTask addCellTask() {
        CellTask cell = new CellTask();
        cells.add(cell);
        return cell;
    }

    public synchronized MainTask addMainTask() {
        MainTask task = new MainTask();
        mainTasks.add(task);
        return task;
    }

    /** Returns how many hosts a main task that was added may start at once. */
    public synchronized int computeMaxHostStartCount() {
        int coreCount = machine.getCoreCount();
        // Each start keeps a core busy, and the work that runs already cannot pause for it.
        if (countBusyCells() > 0 || mainTasks.size() > 1) {
            return Math.max(MIN_SHARED_HOST_START_COUNT, coreCount / 2);
        }
        // Starting more hosts at once finishes no sooner, and uses up each one's startTimeout.
        return Math.max(MIN_HOST_START_COUNT, 2 * coreCount);
    }

    /** Notes that a host of any run, in a cell or not, has come near a stall for lack of a processor. Does not block. */
    public void noteStarvation() {
        starvationLimit.noteStarvation();
    }

    /** Throws {@link IllegalStateException} if not even one cell fits. */
    public void requireMemory() {
        long availableBytes = machine.measureAvailableBytes();
        if (availableBytes < MIN_BYTES_PER_CELL) {
            throw new IllegalStateException(
                    "no cell fits this machine: one needs at least %d MiB of memory, but %d MiB is available"
                            .formatted(MIN_BYTES_PER_CELL >> 20, availableBytes >> 20));
        }
    }

    public synchronized Offer measureOffer() {
        double load = loadMeter.getAsDouble();
        meanLoad += LOAD_SMOOTHING_FACTOR * (load - meanLoad);
        // The probe costs processor time, which an agent without cells need not spend.
        double slowdown = cells.isEmpty() ? 1 : Math.min(slowdownMeter.getAsDouble(), MAX_SLOWDOWN);
        meanSlowdown += LOAD_SMOOTHING_FACTOR * (slowdown - meanSlowdown);
        descriptorUsage = machine.measureDescriptorUsage();
        int busyCount = countBusyCells();
        boolean hasRoomForJob = load < computeLoadLimit(MIN_IDLE_SHARE_FOR_JOB)
                && meanSlowdown < MAX_SLOWDOWN_FOR_JOB
                && descriptorUsage < MAX_DESCRIPTOR_USAGE_FOR_JOB;
        int busyLimit = Math.clamp(
                hasRoomForJob ? Math.min(busyCount + getMaxStartingCount(), backoff.computeLimit()) : 0,
                Math.min(getMinBusyCount(), maxCellCount),
                maxCellCount);
        // No minimum holds against this limit.
        int slotCount = Math.clamp(starvationLimit.updateLimit(busyCount, meanSlowdown), 1, Math.max(1, busyLimit));
        double peakLoad = Math.max(load, meanLoad);
        return new Offer(
                slotCount,
                cells.size() + countAdmittedStarts(busyCount, peakLoad < SPARE_LOAD_LIMIT),
                Math.min(slotCount, countSlotsBesideLoad(peakLoad)));
    }

    /** A job can begin with the start of several hosts, so each further one is charged like a starting cell. */
    private int countSlotsBesideLoad(double load) {
        boolean hasOnlyRemoteServices =
                !mainTasks.isEmpty() && mainTasks.stream().allMatch(task -> task.hasRemoteServices);
        double spareShare = (hasOnlyRemoteServices ? SPARE_LOAD_LIMIT_WITH_REMOTE_SERVICES : SPARE_LOAD_LIMIT) - load;
        return spareShare <= 0 || mainTasks.stream().anyMatch(task -> task.needsAllProcessors.getAsBoolean())
                ? 0
                : countCells(State.WORKING)
                        + (int) Math.ceil(spareShare * machine.getCoreCount() / CORES_PER_STARTING_CELL);
    }

    private int countAdmittedStarts(int busyCount, boolean hasSpareProcessors) {
        long availableBytes = machine.measureAvailableBytes();
        if (cells.isEmpty()) {
            baselineBytes = availableBytes;
        }
        double memoryShare = mainTasks.isEmpty() ? MAX_MEMORY_SHARE_WITHOUT_MAIN_WORK : MAX_MEMORY_SHARE;
        long reservedBytes = (long) (baselineBytes * (1 - memoryShare));
        long startLimit = Math.min(
                getMaxStartingCount(hasSpareProcessors),
                Math.min(
                        (availableBytes - reservedBytes) / BYTES_PER_STARTING_CELL,
                        (freeDiskBytes.getAsLong() - RESERVED_DISK_BYTES) / DISK_BYTES_PER_STARTING_CELL));
        long count = startLimit - countCells(State.STARTING);
        if (meanLoad >= computeLoadLimit(MIN_MEAN_IDLE_SHARE_FOR_CELL)) {
            count = Math.min(count, (long) getMinBusyCount() - busyCount);
        }
        // The first cell is exempt from the limits.
        return Math.toIntExact(Math.max(count > 0 && isBelowLimits() ? count : 0, cells.isEmpty() ? 1 : 0));
    }

    private boolean isBelowLimits() {
        return cells.stream().allMatch(cell -> cell.sandbox.getUsageShare() < MAX_LIMIT_USAGE)
                && descriptorUsage < (mainTasks.isEmpty() ? MAX_DESCRIPTOR_USAGE_WITHOUT_MAIN_WORK : MAX_LIMIT_USAGE);
    }

    /** The retired cells still hold their descriptors, so they count in the mean of a cell. */
    private boolean hasSurplusCell() {
        return descriptorUsage >= MAX_DESCRIPTOR_USAGE_FOR_REUSE
                && cells.stream().filter(cell -> !cell.isRetired).count()
                        > Math.ceil(cells.size() * MAX_DESCRIPTOR_USAGE_WITHOUT_MAIN_WORK / descriptorUsage);
    }

    private int countBusyCells() {
        return cells.size() - countCells(State.IDLE);
    }

    private int countCells(State state) {
        return (int) cells.stream().filter(cell -> cell.state == state).count();
    }

    /** Before a load, every experiment waits for the traces. Without main work, each processor that a thread can really get takes a cell. */
    private int getMinBusyCount() {
        if (mainTasks.isEmpty()) {
            return (int) Math.ceil(machine.getCoreCount() / meanSlowdown);
        }
        int count = mainTasks.stream()
                .mapToInt(task -> task.isAwaitingScenarios
                        ? MIN_SCENARIO_CELLS
                        : Math.min(getMaxStartingCount(), MIN_SCENARIO_CELLS))
                .sum();
        // On a small machine these cells alone can stall the agent, and so discard each other's attempts.
        return (int) Math.min(count, Math.max(machine.getCoreCount(), backoff.computeLimit()));
    }

    /** For equal delays, a queue's spare servers need only grow with the square root of their number. Main work gets the full margin. */
    private double computeLoadLimit(double idleShare) {
        double sizeFactor =
                mainTasks.isEmpty() ? Math.min(1, Math.sqrt(IDLE_SHARE_CORE_COUNT / machine.getCoreCount())) : 1;
        return 1 - idleShare * sizeFactor;
    }

    private int getMaxStartingCount() {
        return getMaxStartingCount(/* hasSpareProcessors= */ false);
    }

    private int getMaxStartingCount(boolean hasSpareProcessors) {
        // A cell for scenarios spends half of its start waiting at the gates of its controls.
        int factor = hasSpareProcessors || mainTasks.stream().anyMatch(task -> task.isAwaitingScenarios) ? 2 : 1;
        return Math.max(1, factor * machine.getCoreCount() / CORES_PER_STARTING_CELL);
    }
}
