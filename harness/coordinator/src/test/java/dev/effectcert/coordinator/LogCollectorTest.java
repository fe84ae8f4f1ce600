package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.agent.api.IncompleteLogsException;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogCollectorTest {

    @TempDir
    Path directory;

    @Test
    void shouldFailWhileTheLocalDiskIsFullSoThatTheCallerRetries() throws Exception {
        LogCollector collector = new LogCollector(List.of(new LoggingAgent(0, 0)), directory);
        for (String name : List.of("host-0.log", "disk-probe")) {
            Files.createSymbolicLink(directory.resolve(name), Path.of("/dev/full"));
        }
        assertThatThrownBy(collector::collectLogs).hasMessageContaining("No space left");

        PathUtils.cleanDirectory(directory);
        assertThat(collector.collectLogs()).isEmpty();
        assertThat(directory.resolve("host-0.log")).hasContent("output");
    }

    @Test
    void shouldRepeatBrokenTransferAndNameEachAgentWhoseLogsAreMissing() throws Exception {
        List<LogCollector.LogSource> agents = List.of(new LoggingAgent(0, 1), new LoggingAgent(1, 100));

        List<String> missingLogs = new LogCollector(agents, directory).collectLogs();

        assertThat(missingLogs).containsExactly("The logs of agent 1 are missing or incomplete: cannot read");
        assertThat(directory.resolve(LogCollector.MISSING_FILE)).hasContent(missingLogs.getFirst());
        assertThat(directory.resolve("host-0.log")).exists();
    }

    @Test
    void shouldReportWhatAnAgentOmitsWithoutDownloadingAgain() throws Exception {
        AtomicInteger downloadCount = new AtomicInteger();
        LoggingAgent agent = new LoggingAgent(0, 0) {
            @Override
            public void downloadLogs(Path target) {
                downloadCount.incrementAndGet();
                throw new IncompleteLogsException("host-0 has too many files");
            }
        };

        assertThat(new LogCollector(List.of(agent), directory).collectLogs())
                .containsExactly("The logs of agent 0 are missing or incomplete: host-0 has too many files");
        assertThat(downloadCount).hasValue(1);
    }

    @Test
    void shouldKeepLogDirectoriesThatHaveTheNamesOfItsOwnFiles() throws Exception {
        for (String name : List.of(LogCollector.MISSING_FILE, "disk-probe")) {
            Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("engine.log"), "output");
        }

        List<String> missingLogs = new LogCollector(List.of(new LoggingAgent(0, 100)), directory).collectLogs();

        assertThat(directory.resolve(LogCollector.MISSING_FILE)).hasContent(missingLogs.getFirst());
        try (Stream<Path> files = Files.walk(directory)) {
            assertThat(files.filter(file -> file.endsWith("engine.log"))).hasSize(2);
        }
    }

    @Test
    void shouldWaitOnlyOnceForASilentAgent() throws Exception {
        AtomicInteger waitCount = new AtomicInteger();
        LoggingAgent silentAgent = new LoggingAgent(0, 0) {
            @Override
            public boolean awaitResponse() {
                waitCount.incrementAndGet();
                return false;
            }
        };

        assertThat(new LogCollector(List.of(silentAgent), directory).collectLogs())
                .singleElement()
                .asString()
                .contains("agent 0", "did not answer");
        assertThat(waitCount).hasValue(1);
    }

    private static class LoggingAgent implements LogCollector.LogSource {
        private final int index;
        private final String fileName;
        private int remainingFailures;

        LoggingAgent(int index, int failureCount) {
            this.index = index;
            fileName = "host-" + index + ".log";
            remainingFailures = failureCount;
        }

        @Override
        public String getName() {
            return String.valueOf(index);
        }

        @Override
        public boolean awaitResponse() {
            return true;
        }

        @Override
        public void downloadLogs(Path directory) {
            if (remainingFailures-- > 0) {
                throw new HttpStatusException(500, "cannot read");
            }
            try {
                Files.writeString(directory.resolve(fileName), "output");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
