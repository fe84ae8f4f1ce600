package dev.effectcert.lab.control;

import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.CallRelays;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an agent or a shard that is down from one that only the active coordinator cannot reach, by asking the standbys. A shard is
 * reachable if a majority of its witnesses is. If no standby is better off as a whole, it relays the calls to the agents that only it reaches.
 * Thread-safe.
 */
public final class PartitionDetector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionDetector.class);

    /** Returns the names of the agents and witnesses that respond to the callee now. */
    private static final Endpoint<Empty, String[]> PROBE_NODES =
            new Endpoint<>("/coordinator/v1/probe-nodes", Empty.class, String[].class);

    /** Takes the name of a standby, and returns its response to {@link #PROBE_NODES}, or no names unless it is healthy. */
    private static final Endpoint<String, String[]> RELAY_PROBE =
            new Endpoint<>("/coordinator/v1/relay-probe", String.class, String[].class);

    /** Takes the name of a coordinator, and returns whether its API responds to the callee. */
    private static final Endpoint<String, Boolean> PROBE_API =
            new Endpoint<>("/coordinator/v1/probe-api", String.class, Boolean.class);

    private static final Duration API_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_API_FAILURE_COUNT = 5;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** The targets that only a standby reaches, and those that only this coordinator does. */
    private record Reach(Set<String> gainedTargets, Set<String> lostTargets) {
        static final Reach NO_GAIN = new Reach(Set.of(), Set.of());
    }

    private final LabConfig config;
    private final String coordinatorName;
    private final NodeMonitor nodes;
    private final CallRelays relays;
    private final JsonClient client;
    private final List<PeriodicTask> tasks;
    private final AtomicInteger apiFailureCount = new AtomicInteger();
    private volatile boolean isPartitioned;

    /** Takes ownership of {@code client}, which must not use {@code relays}. */
    PartitionDetector(
            LabConfig config, String coordinatorName, NodeMonitor nodes, CallRelays relays, JsonClient client) {
        this.relays = relays;
        this.config = config;
        this.coordinatorName = coordinatorName;
        this.nodes = nodes;
        this.client = client;
        tasks = List.of(
                new PeriodicTask("partition-check", CHECK_INTERVAL, this::checkNodes),
                new PeriodicTask("api-check", API_CHECK_INTERVAL, this::checkApi));
    }

    public static void addRoutes(JsonServer server, JsonClient client, LabConfig config) {
        CallRelays.addRoute(server, client, LabConfig.listAddresses(config.agents()));
        server.addRoute(PROBE_NODES, _ -> probeNodes(client, config).toArray(String[]::new));
        server.addRoute(
                PROBE_API,
                name -> config.coordinators().stream()
                        .anyMatch(node -> node.name().equals(name) && probeApi(client, node)));
    }

    /** Lets a witness pass a probe to a standby that is behind the same partition as the nodes in question. */
    public static void addRelayRoutes(JsonServer server, JsonClient client, LabConfig config) {
        server.addRoute(
                RELAY_PROBE,
                name -> config.coordinators().stream()
                        .filter(standby -> standby.name().equals(name)
                                && NodeMonitor.requestHealth(client, standby, PROBE_TIMEOUT)
                                        .healthy())
                        .flatMap(standby -> Stream.of(requestProbe(client, standby)))
                        .toArray(String[]::new));
    }

    /** Returns whether a healthy standby reaches more of what the runs need, or as much and has the only reachable API of the two. */
    boolean isPartitioned() {
        return isPartitioned || apiFailureCount.get() >= MAX_API_FAILURE_COUNT;
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        client.close();
    }

    private void checkNodes() {
        Set<String> polledTargets = listTargets(config.listNodes().stream()
                .filter(node -> nodes.mayRespond(node.address())
                        && relays.findRelay(node.address()).isEmpty())
                .map(NodeConfig::name)
                .toList());
        Map<Address, Address> relaysByAgent = new HashMap<>();
        boolean hasBetterStandby = false;
        if (polledTargets.size() < config.agents().size() + config.shards().size()) {
            for (NodeConfig standby : config.coordinators()) {
                if (!hasBetterStandby && !standby.name().equals(coordinatorName)) {
                    Reach reach = compareReach(standby, polledTargets);
                    hasBetterStandby = reachesMore(standby, reach);
                    config.agents().stream()
                            .filter(agent -> reach.gainedTargets().contains(agent.name())
                                    && nodes.getHealth(standby).healthy())
                            .forEach(agent -> relaysByAgent.putIfAbsent(agent.address(), standby.address()));
                }
            }
        }
        isPartitioned = hasBetterStandby;
        if (!hasBetterStandby && relays.setRelays(relaysByAgent)) {
            LOG.warn("The agents that {} calls through a standby are now {}", coordinatorName, relaysByAgent);
        }
    }

    private void checkApi() {
        if (nodes.listHealthyStandbys(coordinatorName).anyMatch(this::hasOnlyReachableApi)) {
            apiFailureCount.incrementAndGet();
            LOG.warn("A healthy standby cannot reach the apiAddress of {}", coordinatorName);
        } else {
            apiFailureCount.set(0);
        }
    }

    /** The runs come first, so a standby that reaches fewer nodes does not count. */
    private boolean hasOnlyReachableApi(NodeConfig.Coordinator standby) {
        try {
            return !client.callEndpoint(standby.address(), PROBE_API, coordinatorName, PROBE_TIMEOUT.multipliedBy(2))
                    && probeApi(client, standby)
                    && listTargets(listReachedNodes(standby)).containsAll(listTargets(probeNodes(client, config)));
        } catch (NoResponseException | HttpStatusException _) {
            return false;
        }
    }

    /**
     * Only a strict superset counts, so that two coordinators never hand the lease back and forth: that of the targets which are in use
     * or, if those are equal, of all targets.
     */
    private boolean reachesMore(NodeConfig standby, Reach reach) {
        Set<String> idleAgents = nodes.listAgentsWithoutMainWork();
        boolean reachesMore = reach.lostTargets().isEmpty()
                ? !reach.gainedTargets().isEmpty()
                : idleAgents.containsAll(reach.lostTargets()) && !idleAgents.containsAll(reach.gainedTargets());
        if (reachesMore) {
            LOG.warn(
                    "Unlike {}, {} reaches {}, and not {}",
                    coordinatorName,
                    standby.name(),
                    reach.gainedTargets(),
                    reach.lostTargets());
        }
        return reachesMore;
    }

    private Reach compareReach(NodeConfig standby, Set<String> polledTargets) {
        Set<String> standbyTargets;
        try {
            standbyTargets = listTargets(listReachedNodes(standby));
        } catch (NoResponseException | HttpStatusException _) {
            return Reach.NO_GAIN;
        }
        if (polledTargets.containsAll(standbyTargets)) {
            return Reach.NO_GAIN;
        }
        // Probed again, because a node may have started since its last poll.
        Set<String> ownTargets = listTargets(probeNodes(client, config));
        Set<String> gainedTargets = new HashSet<>(standbyTargets);
        gainedTargets.removeAll(polledTargets);
        gainedTargets.removeAll(ownTargets);
        Set<String> lostTargets = new HashSet<>(ownTargets);
        lostTargets.removeAll(standbyTargets);
        return new Reach(gainedTargets, lostTargets);
    }

    /** Returns no names for an unhealthy standby. Each check picks a random relay, since one may not reach the standby either. */
    private List<String> listReachedNodes(NodeConfig standby) {
        if (nodes.getHealth(standby).healthy()) {
            return List.of(requestProbe(client, standby));
        }
        List<Address> relays =
                config.listRegistryMembers().stream().filter(nodes::mayRespond).toList();
        if (nodes.mayRespond(standby.address()) || relays.isEmpty()) {
            return List.of();
        }
        Address relay = relays.get(ThreadLocalRandom.current().nextInt(relays.size()));
        return List.of(client.callEndpoint(relay, RELAY_PROBE, standby.name(), PROBE_TIMEOUT.multipliedBy(3)));
    }

    private static String[] requestProbe(JsonClient client, NodeConfig standby) {
        return client.callEndpoint(standby.address(), PROBE_NODES, Empty.INSTANCE, PROBE_TIMEOUT.multipliedBy(2));
    }

    /** Returns the agents among {@code nodeNames}, and the shards that have a majority among them. */
    private Set<String> listTargets(Collection<String> nodeNames) {
        Stream<String> shards = IntStream.range(0, config.shards().size())
                .filter(index -> config.shards().get(index).witnesses().stream()
                                .filter(node -> nodeNames.contains(node.name()))
                                .count()
                        > LabConfig.WITNESSES_PER_SHARD / 2)
                .mapToObj(index -> "shard " + index);
        return Stream.concat(config.agents().stream().map(NodeConfig::name).filter(nodeNames::contains), shards)
                .collect(Collectors.toSet());
    }

    /** Any response counts. Each probe opens a connection, as a client would, since a firewall may spare an established one. */
    private static boolean probeApi(JsonClient client, NodeConfig.Coordinator node) {
        return VertxRuntime.awaitResult(client.sendRequest(
                        node.apiAddress(),
                        HttpMethod.GET,
                        "/api/v1",
                        PROBE_TIMEOUT,
                        request -> request.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                                .send()
                                .map(true))
                .otherwise(false));
    }

    private static Set<String> probeNodes(JsonClient client, LabConfig config) {
        Set<String> names = ConcurrentHashMap.newKeySet();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Stream.<NodeConfig>concat(config.agents().stream(), config.listWitnesses().stream())
                    .forEach(node -> executor.execute(() -> {
                        if (NodeMonitor.isReachable(client, node, PROBE_TIMEOUT)) {
                            names.add(node.name());
                        }
                    }));
        }
        return names;
    }
}
