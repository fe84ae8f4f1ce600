package dev.effectcert.lab.control;

import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.NodeSurvey;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.transport.JsonClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/** Asks the nodes for their health on demand. Unlike {@link NodeMonitor}, it needs no epoch, and so no registry. Thread-safe. */
public final class NodeProber {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    // In an outage every open page asks, and all of them share one probe of each node.
    private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(1);

    private final LabConfig config;
    private final String coordinatorName;
    private final JsonClient client;
    private List<NodeStatus> nodes = List.of();
    private long expiryNs = System.nanoTime();

    public NodeProber(LabConfig config, String coordinatorName, JsonClient client) {
        this.config = config;
        this.coordinatorName = coordinatorName;
        this.client = client;
    }

    public synchronized NodeSurvey surveyNodes() {
        if (System.nanoTime() - expiryNs >= 0) {
            nodes = config.listNodes().stream()
                    .gather(Gatherers.mapConcurrent(
                            config.listNodes().size(),
                            node -> NodeMonitor.describeNode(
                                    node, NodeMonitor.requestHealth(client, node, PROBE_TIMEOUT), null)))
                    .toList();
            expiryNs = System.nanoTime() + MAX_RESULT_AGE.toNanos();
        }
        return new NodeSurvey(coordinatorName, nodes);
    }
}
