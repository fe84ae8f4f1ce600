package dev.effectcert.supervisor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the share of time in which the processors that this process may use were busy since the previous call. Work
 * of a lower priority counts as idle time, since it would yield. Not thread-safe.
 */
final class ProcessorLoad implements DoubleSupplier {
    // The columns of /proc/stat, up to the time that the hypervisor took.
    private static final int COLUMN_COUNT = 8;
    private static final int NICE_COLUMN = 2;
    private static final Set<Integer> IDLE_COLUMNS = Set.of(4, 5);

    private final Set<String> processorNames = new HashSet<>();
    private final boolean isNiced;
    private final Supplier<List<String>> statLines;
    private long lastBusyTicks;
    private long lastTotalTicks;

    /** {@code processorList} is in the kernel's form, such as {@code 0-3,8}. */
    ProcessorLoad(String processorList, boolean isNiced, Supplier<List<String>> statLines) {
        for (String range : processorList.split(",", -1)) {
            String[] bounds = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                    .forEach(index -> processorNames.add("cpu" + index));
        }
        this.isNiced = isNiced;
        this.statLines = statLines;
    }

    int getProcessorCount() {
        return processorNames.size();
    }

    @Override
    public double getAsDouble() {
        long busyTicks = 0;
        long totalTicks = 0;
        for (String line : statLines.get()) {
            String[] fields = line.split(" ", COLUMN_COUNT + 2);
            for (int column = 1; processorNames.contains(fields[0]) && column <= COLUMN_COUNT; column++) {
                long ticks = Long.parseLong(fields[column]);
                totalTicks += ticks;
                busyTicks += IDLE_COLUMNS.contains(column) || (column == NICE_COLUMN && !isNiced) ? 0 : ticks;
            }
        }
        double load = (double) (busyTicks - lastBusyTicks) / Math.max(1, totalTicks - lastTotalTicks);
        lastBusyTicks = busyTicks;
        lastTotalTicks = totalTicks;
        return load;
    }
}
