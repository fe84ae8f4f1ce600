package dev.effectcert.lab.control;

import dev.effectcert.agent.api.TaskClient;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.coordinator.task.MainLayout;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.lab.agent.RunDirectories;
import dev.effectcert.lab.api.NodeRole;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.AgentPool;
import dev.effectcert.lab.queue.Allocation;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the health of every node, each on its own thread, so that a silent node delays no other. Thread-safe. */
final class NodeMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
    private static final NodeHealth UNREACHABLE = new NodeHealth(false, "unreachable", -1, null);
    /** For an agent that has not answered in this epoch. A low guess would refuse runs that are within their limits. */
    private static final int ASSUMED_CORE_COUNT = 32;

    private final LabConfig config;
    private final String harnessVersion;
    private final RunStore store;
    private final JsonClient client;
    private final Map<String, NodeHealth> reports = new ConcurrentHashMap<>();
    private final Map<String, Integer> coreCountsByName = new ConcurrentHashMap<>();
    private final TaskCoordinator coordinator;
    private final AgentHealth agentHealth;
    private final MainHosts mainHosts;

    // The configured nodes in their order, and then the agents that have announced themselves. Written under this.
    private final List<NodeConfig> nodes = new CopyOnWriteArrayList<>();
    private final Map<String, PeriodicTask> tasksByName = new HashMap<>();
    private boolean isClosed;

    NodeMonitor(
            LabConfig config,
            String harnessVersion,
            TaskCoordinator coordinator,
            RunStore store,
            AgentHealth agentHealth) {
        this.config = config;
        this.harnessVersion = harnessVersion;
        this.store = store;
        this.coordinator = coordinator;
        this.agentHealth = agentHealth;
        mainHosts = new MainHosts(coordinator.getStore());
        client = new JsonClient(
                coordinator.getContext().vertx(), coordinator.getContext().credentials(), coordinator.getRelays());
        config.listNodes().forEach(this::addNode);
    }

    /** Has no effect on a known address or a configured name. Replaces a silent agent that had announced the same name. It stays listed until the epoch ends. */
    synchronized void addAgent(NodeConfig.Agent agent) {
        List<NodeConfig> matches = nodes.stream()
                .filter(node ->
                        node.name().equals(agent.name()) || node.address().equals(agent.address()))
                .toList();
        // Two running agents with one name would otherwise replace each other for ever.
        boolean isReplaceable = matches.stream()
                .allMatch(node -> !config.listNodes().contains(node)
                        && !mayRespond(node.address())
                        && !node.address().equals(agent.address()));
        if (!isClosed && isReplaceable) {
            for (NodeConfig node : matches) {
                nodes.remove(node);
                Objects.requireNonNull(tasksByName.remove(node.name())).close();
                reports.remove(node.name());
            }
            LOG.info("Agent {} has joined at {}", agent.name(), agent.address());
            addNode(agent);
        }
    }

    private void addNode(NodeConfig node) {
        nodes.add(node);
        tasksByName.put(node.name(), new PeriodicTask("monitor-" + node.name(), POLL_INTERVAL, () -> pollNode(node)));
    }

    private List<NodeConfig.Agent> listAgents() {
        return nodes.stream()
                .filter(NodeConfig.Agent.class::isInstance)
                .map(NodeConfig.Agent.class::cast)
                .toList();
    }

    /** Returns the hosts of the run's main task by the names of their agents. It has none while it waits for a new one. */
    Map<String, Integer> countHostsByAgent(RunRecord run) {
        List<Allocation.Share> shares = run.getState() == RunState.RUNNING
                ? mainHosts
                        .findLatestTask(run)
                        .filter(task -> task.failure() == null)
                        .map(task -> listShares(run, task))
                        .orElse(List.of())
                : run.listShares();
        return shares.stream()
                .collect(Collectors.toMap(Allocation.Share::agent, Allocation.Share::hosts, Integer::sum));
    }

    /** Is empty before the run's first main task. */
    Optional<List<Allocation.Share>> findLatestShares(RunRecord run) {
        return mainHosts.findLatestTask(run).map(task -> listShares(run, task));
    }

    /** Returns the cores of the smallest agent of {@code layout}. */
    int countMinCores(MainLayout layout) {
        return layout.members().stream()
                .mapToInt(member -> countCores(findAgentName(member.agent())))
                .min()
                .orElseThrow();
    }

    private List<Allocation.Share> listShares(RunRecord run, TaskRecord task) {
        return MainHosts.countHosts(run, task).entrySet().stream()
                .map(hosts -> new Allocation.Share(
                        findAgentName(hosts.getKey()), Address.parse(hosts.getKey()), hosts.getValue()))
                .toList();
    }

    /** An agent that has not announced itself in this epoch is named by its address. */
    private String findAgentName(String address) {
        return listAgents().stream()
                .filter(agent -> agent.address().toString().equals(address))
                .map(NodeConfig::name)
                .findFirst()
                .orElse(address);
    }

    private int countCores(String agentName) {
        return coreCountsByName.getOrDefault(agentName, ASSUMED_CORE_COUNT);
    }

    /** A run has a stream on every shard, so it cannot be sealed unless each has a majority. */
    boolean isWitnessAvailable() {
        return config.shards().stream()
                .allMatch(shard -> shard.witnesses().stream()
                                .filter(node -> getHealth(node).healthy())
                                .count()
                        > LabConfig.WITNESSES_PER_SHARD / 2);
    }

    /** Returns the most that the agents can offer once all are healthy. One that is down has its configured limit, or none. */
    AgentPool getMaximumPool() {
        return new AgentPool(listAgents().stream()
                .map(node -> {
                    NodeHealth.AgentDetails details = getHealth(node).agent();
                    return new AgentPool.Agent(
                            countCores(node.name()),
                            details != null
                                    ? details.capacity().hosts()
                                    : Objects.requireNonNullElse(node.maxHosts(), Integer.MAX_VALUE));
                })
                .toList());
    }

    List<NodeStatus> listNodes() {
        return nodes.stream().map(this::describeNode).toList();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        tasksByName.values().forEach(PeriodicTask::close);
        client.close();
    }

    /** Returns false only if the node at {@code address} did not answer its last poll. */
    boolean mayRespond(Address address) {
        return nodes.stream()
                .noneMatch(node -> node.address().equals(address) && UNREACHABLE.equals(reports.get(node.name())));
    }

    Stream<NodeConfig.Coordinator> listHealthyStandbys(String activeName) {
        return config.coordinators().stream()
                .filter(node ->
                        !node.name().equals(activeName) && getHealth(node).healthy());
    }

    /** Lists the agents whose loss would repeat no main work. */
    Set<String> listAgentsWithoutMainWork() {
        return listAgents().stream()
                .filter(agent -> sumUsage(agent).runs() == 0)
                .map(NodeConfig::name)
                .collect(Collectors.toSet());
    }

    boolean hasHungDisk(Address agent) {
        return listAgents().stream()
                .anyMatch(node ->
                        node.address().equals(agent) && getHealth(node).state().equals(NodeHealth.DISK_HUNG));
    }

    NodeHealth getHealth(NodeConfig node) {
        return reports.getOrDefault(node.name(), UNREACHABLE);
    }

    private NodeStatus describeNode(NodeConfig node) {
        return describeNode(node, getHealth(node), node.getRole() == NodeRole.AGENT ? sumUsage(node) : null);
    }

    static NodeStatus describeNode(NodeConfig node, NodeHealth health, @Nullable Capacity used) {
        NodeHealth.AgentDetails details = health.agent();
        return new NodeStatus(
                node.name(),
                node.getRole(),
                health.healthy(),
                health.state(),
                health.equals(UNREACHABLE) ? null : health.freeDiskBytes(),
                details == null ? null : details.capacity(),
                used);
    }

    private Capacity sumUsage(NodeConfig agent) {
        return coordinator.getSnapshot().sumUsage(agent.address().toString());
    }

    private void pollNode(NodeConfig node) {
        NodeHealth health =
                checkWitnessAccess(requestHealth(client, node, POLL_TIMEOUT).checkVersion(harnessVersion));
        NodeHealth previous = reports.put(node.name(), health);
        if (previous == null || previous.healthy() != health.healthy()) {
            LOG.info("Node {} is {}", node.name(), health.state());
        }
        if (health.agent() != null) {
            coreCountsByName.put(node.name(), health.agent().coreCount());
            agentHealth.recordHealth(node.address(), health.healthy());
            coordinator.addAgent(node.address());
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
        new TaskClient(client, agent.address()).releaseRun(runId);
        client.callEndpoint(agent.address(), RunDirectories.REMOVE_FILES, runId, RELEASE_TIMEOUT);
    }
}
