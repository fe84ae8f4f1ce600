package dev.effectcert.lab.control;

import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import java.time.Duration;

/** Tells the coordinators about an agent, so that it joins without a restart of theirs. Thread-safe. */
public final class AgentAnnouncements implements AutoCloseable {
    private static final Endpoint<NodeConfig.Agent, Empty> ANNOUNCE_AGENT =
            new Endpoint<>("/coordinator/v1/announce-agent", NodeConfig.Agent.class, Empty.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final JsonClient client;
    private final PeriodicTask task;

    /** Takes ownership of {@code client}. A coordinator that misses one announcement gets the next. */
    public AgentAnnouncements(JsonClient client, LabConfig config, NodeConfig.Agent agent) {
        this.client = client;
        task = new PeriodicTask(
                "announcements",
                INTERVAL,
                () -> config.coordinators()
                        .forEach(node -> client.callEndpointAsync(node.address(), ANNOUNCE_AGENT, agent, CALL_TIMEOUT)
                                .otherwiseEmpty()));
    }

    public static void addRoutes(JsonServer server, LeaderElection election) {
        server.addRoute(ANNOUNCE_AGENT, agent -> {
            election.findActiveLab().ifPresent(lab -> lab.addAgent(agent));
            return Empty.INSTANCE;
        });
    }

    @Override
    public void close() {
        task.close();
        client.close();
    }
}
