package dev.effectcert.coordinator;

import dev.effectcert.agent.api.IncompleteLogsException;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the logs of a run's agents into {@code directory}, and accounts for those that it cannot get. */
record LogCollector(AgentGroup agents, Path directory) {
    static final String MISSING_FILE = "missing-logs.txt";

    private static final Logger LOG = LoggerFactory.getLogger(LogCollector.class);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_ATTEMPTS = 3;
    private static final int PROBE_BYTES = 4 << 20;

    /**
     * Returns one sentence for each agent whose logs are incomplete, and writes them to {@link #MISSING_FILE}.
     *
     * @throws IOException if the local disk refuses writes. The agents still have the logs, so the caller can retry
     */
    List<String> collectLogs() throws IOException, InterruptedException {
        Map<AgentHandle, String> problems = new ConcurrentHashMap<>();
        Map<AgentHandle, String> omissions = new ConcurrentHashMap<>();
        List<AgentHandle> pending = agents.agents();
        for (int attempt = 0; attempt < MAX_ATTEMPTS && !pending.isEmpty(); attempt++) {
            downloadLogs(pending, problems, omissions);
            pending = pending.stream().filter(problems::containsKey).toList();
            if (!pending.isEmpty()) {
                // A failed write can also be due to a file name that the engine chose, which no retry would fix.
                Files.delete(Files.write(reservePath("disk-probe"), new byte[PROBE_BYTES]));
            }
            pending = pending.stream().filter(agent -> !agent.isSilent()).toList();
        }
        problems.putAll(omissions);
        List<String> missingLogs = agents.agents().stream()
                .filter(problems::containsKey)
                .map(agent ->
                        "The logs of agent " + agent.getIndex() + " are missing or incomplete: " + problems.get(agent))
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

    /** Only an agent that responds gets the long timeout of a transfer. */
    private void downloadLogs(
            List<AgentHandle> pending, Map<AgentHandle, String> problems, Map<AgentHandle, String> omissions)
            throws InterruptedException {
        new AgentGroup(pending, agents.timeout()).excludeSilent().probeAgents();
        List<AgentHandle> responsive = new ArrayList<>();
        for (AgentHandle agent : pending) {
            if (agent.isSilent()) {
                problems.put(agent, "it did not answer within " + Durations.format(agents.timeout()));
            } else {
                problems.put(agent, "the transfer exceeded " + Durations.format(TRANSFER_TIMEOUT));
                responsive.add(agent);
            }
        }
        ParallelCalls.callTargets(responsive, TRANSFER_TIMEOUT, agent -> {
            try {
                agent.getClient().downloadLogs(directory);
                problems.remove(agent);
            } catch (IncompleteLogsException e) {
                problems.remove(agent);
                omissions.put(agent, String.valueOf(e.getMessage()));
            } catch (RuntimeException e) {
                if (e instanceof HttpStatusException refusal && refusal.getStatus() == 404) {
                    problems.put(
                            agent,
                            "it no longer has them; an agent of version 0.2.0 deletes its logs on SIGTERM, and a replaced disk has none");
                } else if (!(e instanceof CancellationException)) {
                    problems.put(agent, String.valueOf(e.getMessage()));
                }
            }
            return agent;
        });
    }
}
