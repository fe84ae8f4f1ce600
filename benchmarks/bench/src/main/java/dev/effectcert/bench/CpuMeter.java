package dev.effectcert.bench;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Measures the processor time that processes use after its construction. A process that has exited counts as 0. */
final class CpuMeter {
    private final Map<ProcessHandle, Long> initialCpuNs;

    CpuMeter(List<ProcessHandle> processes) {
        initialCpuNs = processes.stream().collect(Collectors.toMap(process -> process, CpuMeter::readCpuNs));
    }

    long measureCpuNs() {
        return initialCpuNs.entrySet().stream()
                .mapToLong(entry -> Math.max(0, readCpuNs(entry.getKey()) - entry.getValue()))
                .sum();
    }

    private static long readCpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }
}
