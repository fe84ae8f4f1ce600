package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ProcessScannerTest {
    private final Map<Integer, Integer> parentsByPid = new HashMap<>(Map.of(1, 0, 2, 1, 3, 2, 4, 1));
    private final List<Integer> readPids = new ArrayList<>();
    private long nowNs;
    private final ProcessScanner scanner = new ProcessScanner(parentsByPid::keySet, this::readStat, () -> nowNs);

    @Test
    void shouldReadOnlyNewProcessesAndOrphansSoonAfterScan() {
        assertThat(scanAt(1)).hasSize(4);
        parentsByPid.remove(2);
        parentsByPid.putAll(Map.of(3, 1, 5, 4));

        assertThat(scanAt(100)).isEqualTo(parentsByPid);
        assertThat(readPids).containsExactlyInAnyOrder(1, 3, 5);
    }

    @Test
    void shouldReadEveryProcessOncePidsMayHaveBeenReused() {
        assertThat(scanAt(1)).hasSize(4);
        parentsByPid.put(4, 3);

        assertThat(scanAt(1000)).isEqualTo(parentsByPid);
    }

    private Map<Integer, Integer> scanAt(long timeMs) {
        nowNs = TimeUnit.MILLISECONDS.toNanos(timeMs);
        readPids.clear();
        return scanner.scanProcesses(nowNs).stream()
                .collect(Collectors.toMap(ProcessStat::pid, ProcessStat::parentPid));
    }

    private Optional<ProcessStat> readStat(int pid) {
        readPids.add(pid);
        return Optional.of(new ProcessStat(pid, 'S', parentsByPid.get(pid), pid, pid, 0, 0, 0));
    }
}
