package dev.effectcert.coordinator;

import dev.effectcert.agent.api.IncompleteLogsException;
import dev.effectcert.protocol.config.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the logs of a run's agents into {@code directory}, and accounts for those that it cannot get. */
record LogCollector(List<LogSource> agents, Path directory) {
    static final String MISSING_FILE = "missing-logs.txt";

    private static final Logger LOG = LoggerFactory.getLogger(LogCollector.class);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_ATTEMPTS = 3;
    private static final int PROBE_BYTES = 4 << 20;

    /** One agent that has logs of the run. */
    interface LogSource {
        String getName();

        /** Returns false once the agent counts as lost. */
        boolean awaitResponse() throws InterruptedException;

        void downloadLogs(Path directory);
    }

    private record Problem(String message, boolean isTransient) {}

    /**
     * Returns one sentence for each agent whose logs are incomplete, and writes them to {@link #MISSING_FILE}.
     *
     * @throws IOException if the local disk refuses writes. The agents still have the logs, so the caller can retry
     */
    List<String> collectLogs() throws IOException, InterruptedException {
        Map<LogSource, Problem> problems = new HashMap<>();
        List<LogSource> pending = agents;
        for (int attempt = 0; attempt < MAX_ATTEMPTS && !pending.isEmpty(); attempt++) {
            List<Future<Optional<Problem>>> downloads =
                    ParallelCalls.callTargets(pending, TRANSFER_TIMEOUT, this::downloadLogs);
            for (int index = 0; index < pending.size(); index++) {
                Problem problem = downloads.get(index).isCancelled()
                        ? new Problem("the transfer exceeded " + Durations.format(TRANSFER_TIMEOUT), true)
                        : downloads.get(index).resultNow().orElse(null);
                problems.compute(pending.get(index), (_, _) -> problem);
            }
            pending = pending.stream()
                    .filter(agent ->
                            problems.containsKey(agent) && problems.get(agent).isTransient())
                    .toList();
            if (!pending.isEmpty()) {
                // A failed write can also be due to a file name that the engine chose, which no retry would fix.
                Files.delete(Files.write(reservePath("disk-probe"), new byte[PROBE_BYTES]));
            }
        }
        List<String> missingLogs = agents.stream()
                .flatMap(agent -> Stream.ofNullable(problems.get(agent))
                        .map(problem -> "The logs of agent " + agent.getName() + " are missing or incomplete: "
                                + problem.message()))
                .toList();
        if (!missingLogs.isEmpty()) {
            missingLogs.forEach(LOG::warn);
            Files.write(reservePath(MISSING_FILE), missingLogs);
        }
        return missingLogs;
    }

    /** The engine chooses the names of its logs, so a directory called {@code name} is renamed. */
    private Path reservePath(String name) throws IOException {
        Path path = Files.createDirectories(directory).resolve(name);
        if (Files.isDirectory(path)) {
            Files.move(path, path.resolveSibling(name + "-" + UUID.randomUUID()));
        }
        return path;
    }

    private Optional<Problem> downloadLogs(LogSource agent) throws InterruptedException {
        try {
            if (!agent.awaitResponse()) {
                return Optional.of(new Problem("it did not answer", false));
            }
            agent.downloadLogs(directory);
            return Optional.empty();
        } catch (RuntimeException e) {
            return Optional.of(new Problem(String.valueOf(e.getMessage()), !(e instanceof IncompleteLogsException)));
        }
    }
}
