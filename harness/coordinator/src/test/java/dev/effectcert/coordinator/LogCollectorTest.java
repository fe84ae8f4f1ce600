package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.agent.api.IncompleteLogsException;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogCollectorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    @Test
    void shouldFailWhileTheLocalDiskIsFullSoThatTheCallerRetries() throws Exception {
        LogCollector collector = new LogCollector(FakeAgent.createGroup(TIMEOUT, new LoggingAgent(0, 0)), directory);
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
        AgentGroup agents = FakeAgent.createGroup(TIMEOUT, new LoggingAgent(0, 1), new LoggingAgent(1, 100));

        List<String> missingLogs = new LogCollector(agents, directory).collectLogs();

        assertThat(missingLogs).containsExactly("The logs of agent 1 are missing or incomplete: cannot read");
        assertThat(directory.resolve(LogCollector.MISSING_FILE)).hasContent(missingLogs.getFirst());
        assertThat(directory.resolve("host-0.log")).exists();
    }

    @Test
    void shouldSayThatARestartedAgentNoLongerHasTheLogs() throws Exception {
        FakeAgent restartedAgent = new FakeAgent(0) {
            @Override
            public void downloadLogs(Path target) {
                throw new HttpStatusException(404, "the run is not assigned to this agent");
            }
        };

        assertThat(new LogCollector(FakeAgent.createGroup(TIMEOUT, restartedAgent), directory).collectLogs())
                .singleElement()
                .asString()
                .contains("logs of agent 0 are missing", "no longer has them");
    }

    @Test
    void shouldReportWhatAnAgentOmitsWithoutDownloadingAgain() throws Exception {
        AtomicInteger downloadCount = new AtomicInteger();
        FakeAgent agent = new FakeAgent(0) {
            @Override
            public void downloadLogs(Path target) {
                downloadCount.incrementAndGet();
                throw new IncompleteLogsException("host-0 has too many files");
            }
        };

        assertThat(new LogCollector(FakeAgent.createGroup(TIMEOUT, agent), directory).collectLogs())
                .containsExactly("The logs of agent 0 are missing or incomplete: host-0 has too many files");
        assertThat(downloadCount).hasValue(1);
    }

    @Test
    void shouldKeepLogDirectoriesThatHaveTheNamesOfItsOwnFiles() throws Exception {
        for (String name : List.of(LogCollector.MISSING_FILE, "disk-probe")) {
            Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("engine.log"), "output");
        }

        List<String> missingLogs =
                new LogCollector(FakeAgent.createGroup(TIMEOUT, new LoggingAgent(0, 100)), directory).collectLogs();

        assertThat(directory.resolve(LogCollector.MISSING_FILE)).hasContent(missingLogs.getFirst());
        try (Stream<Path> files = Files.walk(directory)) {
            assertThat(files.filter(file -> file.endsWith("engine.log"))).hasSize(2);
        }
    }

    @Test
    @Timeout(60)
    void shouldNotWaitAgainForAnAgentThatWasSilentForTheWholeTimeout() throws Exception {
        FakeAgent silentAgent = new FakeAgent(0) {
            @Override
            public Progress pollProgress(RunEvent.ClockMarker previousPoll) {
                while (!Thread.currentThread().isInterrupted()) {
                    LockSupport.park();
                }
                throw new CancellationException();
            }
        };
        AgentGroup agents = FakeAgent.createGroup(Duration.ofMillis(100), silentAgent);
        assertThatThrownBy(() -> agents.callAll(AgentHandle::pollProgress)).hasMessageContaining("did not answer");

        assertThat(new LogCollector(new AgentGroup(agents.agents(), Duration.ofHours(1)), directory).collectLogs())
                .singleElement()
                .asString()
                .contains("agent 0", "did not answer");
    }

    private static final class LoggingAgent extends FakeAgent {
        private final String fileName;
        private int remainingFailures;

        LoggingAgent(int index, int failureCount) {
            super(index);
            fileName = "host-" + index + ".log";
            remainingFailures = failureCount;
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
