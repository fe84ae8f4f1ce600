package dev.effectcert.lab.control;

import dev.effectcert.agent.api.AgentEndpoints;
import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.lab.agent.RunDirectories;
import dev.effectcert.lab.api.Capacity;
import dev.effectcert.lab.api.NodeRole;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.AgentPool;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the health of every node, each on its own thread, so that a silent node delays no other. Thread-safe. */
final class NodeMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
    private static final NodeHealth UNREACHABLE = new NodeHealth(false, "unreachable", -1, null);

    private final LabConfig config;
    private final RunStore store;
    private final JsonClient client;
    private final Map<String, NodeHealth> reports = new ConcurrentHashMap<>();
    private final List<PeriodicTask> tasks;

    NodeMonitor(LabConfig config, CoordinatorContext context, RunStore store) {
        this.config = config;
        this.store = store;
        client = new JsonClient(context.vertx(), context.credentials());
        tasks = config.listNodes().stream()
                .map(node -> new PeriodicTask("monitor-" + node.name(), POLL_INTERVAL, () -> pollNode(node)))
                .toList();
    }

    /** A run has a stream on every shard, so it cannot be sealed unless each has a majority. */
    boolean isWitnessAvailable() {
        return config.shards().stream()
                .allMatch(shard -> shard.witnesses().stream()
                                .filter(node -> getHealth(node).healthy())
                                .count()
                        > LabConfig.WITNESSES_PER_SHARD / 2);
    }

    AgentPool getAgentPool() {
        List<AgentPool.Agent> agents = new ArrayList<>();
        for (NodeConfig node : config.agents()) {
            NodeHealth health = getHealth(node);
            NodeHealth.AgentDetails details = health.agent();
            if (health.healthy() && details != null) {
                agents.add(new AgentPool.Agent(
                        node.name(), node.address(), details.coreCount(), details.capacity(), sumUsage(node)));
            }
        }
        return new AgentPool(agents);
    }

    /** Returns the most that the agents can offer once all are healthy. One that is down has its configured limit, or none. */
    AgentPool getMaximumPool() {
        return new AgentPool(config.agents().stream()
                .map(node -> {
                    NodeHealth.AgentDetails details = getHealth(node).agent();
                    Capacity capacity = details != null
                            ? details.capacity()
                            : new Capacity(Objects.requireNonNullElse(node.maxHosts(), Integer.MAX_VALUE), 1);
                    return new AgentPool.Agent(node.name(), node.address(), 1, capacity, Capacity.ZERO);
                })
                .toList());
    }

    List<NodeStatus> listNodes() {
        return config.listNodes().stream().map(this::describeNode).toList();
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        client.close();
    }

    /** Returns false only if the node at {@code address} did not answer its last poll. */
    boolean mayRespond(Address address) {
        return config.listNodes().stream()
                .noneMatch(node -> node.address().equals(address) && UNREACHABLE.equals(reports.get(node.name())));
    }

    Stream<NodeConfig.Coordinator> listHealthyStandbys(String activeName) {
        return config.coordinators().stream()
                .filter(node ->
                        !node.name().equals(activeName) && getHealth(node).healthy());
    }

    /** Lists the agents whose loss aborts no run now. */
    Set<String> listAgentsWithoutHosts() {
        return config.agents().stream()
                .map(NodeConfig::name)
                .filter(name -> store.listRunsOnAgents().allMatch(run -> run.countHostsOn(name) == 0))
                .collect(Collectors.toSet());
    }

    boolean hasHungDisk(Address agent) {
        return config.agents().stream()
                .anyMatch(node ->
                        node.address().equals(agent) && getHealth(node).state().equals(NodeHealth.DISK_HUNG));
    }

    NodeHealth getHealth(NodeConfig node) {
        return reports.getOrDefault(node.name(), UNREACHABLE);
    }

    private NodeStatus describeNode(NodeConfig node) {
        NodeHealth health = getHealth(node);
        NodeHealth.AgentDetails details = health.agent();
        return new NodeStatus(
                node.name(),
                node.getRole(),
                health.healthy(),
                health.state(),
                health.equals(UNREACHABLE) ? null : health.freeDiskBytes(),
                details == null ? null : details.capacity(),
                node.getRole() == NodeRole.AGENT ? sumUsage(node) : null);
    }

    /** A finished run holds its share until the agent has released it. */
    private Stream<RunRecord> listRunsOn(NodeConfig agent) {
        NodeHealth.AgentDetails details = getHealth(agent).agent();
        return Stream.concat(
                        store.listRunsOnAgents().map(RunRecord::getId),
                        details == null ? Stream.empty() : details.runIds().stream())
                .distinct()
                .flatMap(runId -> store.findRun(runId).stream())
                .filter(run -> run.listShares().stream()
                        .anyMatch(share -> share.agent().equals(agent.name())));
    }

    private Capacity sumUsage(NodeConfig agent) {
        return listRunsOn(agent)
                .map(run -> new Capacity(run.countHostsOn(agent.name()), 1))
                .reduce(Capacity.ZERO, Capacity::plus);
    }

    private void pollNode(NodeConfig node) {
        NodeHealth health = checkWitnessAccess(requestHealth(client, node, POLL_TIMEOUT));
        NodeHealth previous = reports.put(node.name(), health);
        if (previous == null || previous.healthy() != health.healthy()) {
            LOG.info("Node {} is {}", node.name(), health.state());
        }
        if (health.agent() != null) {
            // A final state never changes, so this is safe even if another coordinator has taken over.
            health.agent().runIds().stream()
                    .flatMap(runId -> store.findRun(runId).stream())
                    .filter(run -> run.getState().isFinal())
                    .forEach(run -> releaseRun(node, run.getId()));
        }
    }

    /** An agent is unhealthy if it reaches no majority of a shard that has one for this coordinator. */
    private NodeHealth checkWitnessAccess(NodeHealth health) {
        NodeHealth.AgentDetails details = health.agent();
        if (!health.healthy() || details == null) {
            return health;
        }
        Predicate<Address> isReached =
                witness -> !details.unreachableWitnesses().contains(witness);
        boolean isPartitioned = config.listShardAddresses().stream()
                .anyMatch(shard -> hasMajority(shard, this::mayRespond) && !hasMajority(shard, isReached));
        return isPartitioned ? new NodeHealth(false, "witnesses-unreachable", health.freeDiskBytes(), details) : health;
    }

    private static boolean hasMajority(List<Address> shard, Predicate<Address> condition) {
        return shard.stream().filter(condition).count() > shard.size() / 2;
    }

    static boolean isReachable(JsonClient client, NodeConfig node, Duration timeout) {
        return !requestHealth(client, node, timeout).equals(UNREACHABLE);
    }

    static NodeHealth requestHealth(JsonClient client, NodeConfig node, Duration timeout) {
        try {
            Buffer body = VertxRuntime.awaitResult(client.sendRequest(
                    node.address(),
                    HttpMethod.GET,
                    NodeHealth.PATH,
                    timeout,
                    request -> request.send()
                            .compose(response -> response.statusCode() == 503
                                    ? response.body()
                                    : JsonClient.checkStatus(response).compose(HttpClientResponse::body))));
            return Json.decode(body.getBytes(), NodeHealth.class);
        } catch (NoResponseException _) {
            return UNREACHABLE;
        } catch (HttpStatusException e) {
            return new NodeHealth(false, "http-" + e.getStatus(), 0, null);
        }
    }

    private void releaseRun(NodeConfig agent, String runId) {
        AgentEndpoints.Caller caller = new AgentEndpoints.Caller(runId, AgentEndpoints.Caller.ANY_EPOCH);
        client.callEndpoint(agent.address(), AgentEndpoints.RELEASE_RUN, caller, RELEASE_TIMEOUT);
        client.callEndpoint(agent.address(), RunDirectories.REMOVE_FILES, caller, RELEASE_TIMEOUT);
    }
}
