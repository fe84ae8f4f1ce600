package dev.effectcert.supervisor.sandbox;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Compares a sandbox's resource usage with its limits, on threads of its own. Thread-safe. */
final class ResourceMonitor {
    private static final int SHORT_INTERVAL_MS = 250;
    private static final int LONG_INTERVAL_MS = 1000;
    private static final int BUSY_INTERVAL_MS = 2000;
    /** One more than the traversals of directories and threads, so that they never delay the measurement of memory. */
    private static final int THREAD_COUNT = 4;

    // At their shortest intervals, the gauges of a store with 2,500 processes took most of a core from it.
    private static final int DELAY_PER_CPU_TIME = 20;
    private static final int MAX_INTERVALS_PER_DELAY = 4;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ProcessUsage processes;
    private final List<Gauge> gauges;
    private final Map<String, Long> usagesByLimit = new ConcurrentHashMap<>();
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            THREAD_COUNT,
            Thread.ofPlatform().daemon().name("resource-monitor").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private record Gauge(String limitName, int limit, int intervalMs, LongSupplier usage) {}

    ResourceMonitor(ResourceLimits limits, SandboxPaths paths, ProcessUsage processes) {
        this.processes = processes;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        gauges = List.of(
                new Gauge(
                        "memoryMib",
                        limits.memoryMib(),
                        SHORT_INTERVAL_MS,
                        () -> processes.measureMemoryMib(limits.memoryMib())),
                new Gauge("threads", limits.threads(), SHORT_INTERVAL_MS, processes::countThreads),
                new Gauge("openFiles", limits.openFiles(), LONG_INTERVAL_MS, processes::countOpenFiles),
                new Gauge(
                        "logMib",
                        limits.logMib(),
                        SHORT_INTERVAL_MS,
                        () -> DiskUsage.measureMib(List.of(paths.logs()), limits.logMib(), true)),
                new Gauge(
                        "dataMib",
                        limits.dataMib(),
                        LONG_INTERVAL_MS,
                        () -> DiskUsage.measureMib(paths.listDataDirectories(), limits.dataMib(), false)
                                + DiskUsage.measureOpenFilesMib(processes.listDeletedFiles())));
    }

    /** {@code measurementListener} runs after each measurement that is within its limit. */
    void startPolling(
            Consumer<LimitExceeded> limitHandler,
            Consumer<RuntimeException> failureHandler,
            Runnable measurementListener) {
        for (Gauge gauge : gauges) {
            scheduleCheck(gauge, 0, () -> checkGauge(gauge, limitHandler, failureHandler, measurementListener));
        }
    }

    void startLimiter(BusyThreadLimiter limiter, Runnable overloadListener) {
        var _ = executor.scheduleWithFixedDelay(
                () -> {
                    if (limiter.updateAffinities()) {
                        overloadListener.run();
                    }
                },
                BUSY_INTERVAL_MS,
                BUSY_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    }

    void stopPolling() {
        executor.shutdown();
    }

    double getUsageShare() {
        return gauges.stream()
                .mapToDouble(gauge -> (double) getUsage(gauge.limitName()) / gauge.limit())
                .reduce(0, Math::max);
    }

    /** Counts a shared page once, unlike the gauge. It traverses every page table, unless the gauge is below {@code minMib} too. */
    long measureMemoryMib(long minMib) {
        long upperBoundMib = getUsage("memoryMib");
        return upperBoundMib < minMib ? upperBoundMib : processes.measureExactMemoryMib();
    }

    long getDataMib() {
        return getUsage("dataMib");
    }

    private void scheduleCheck(Gauge gauge, long lastCpuTimeNs, Runnable check) {
        long delayMs = Math.clamp(
                TimeUnit.NANOSECONDS.toMillis(lastCpuTimeNs * DELAY_PER_CPU_TIME),
                gauge.intervalMs(),
                gauge.intervalMs() * MAX_INTERVALS_PER_DELAY);
        var _ = executor.schedule(
                () -> {
                    long startNs = THREADS.getCurrentThreadCpuTime();
                    check.run();
                    scheduleCheck(gauge, THREADS.getCurrentThreadCpuTime() - startNs, check);
                },
                delayMs,
                TimeUnit.MILLISECONDS);
    }

    private long getUsage(String limitName) {
        return usagesByLimit.getOrDefault(limitName, 0L);
    }

    private void checkGauge(
            Gauge gauge,
            Consumer<LimitExceeded> limitHandler,
            Consumer<RuntimeException> failureHandler,
            Runnable measurementListener) {
        try {
            long usage = gauge.usage().getAsLong();
            usagesByLimit.put(gauge.limitName(), usage);
            if (usage > gauge.limit()) {
                limitHandler.accept(new LimitExceeded(
                        gauge.limitName(),
                        "the limit is %d, and the usage reached %d".formatted(gauge.limit(), usage)));
            } else {
                measurementListener.run();
            }
        } catch (RuntimeException e) {
            failureHandler.accept(e);
        }
    }
}
