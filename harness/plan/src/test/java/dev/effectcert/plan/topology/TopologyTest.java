package dev.effectcert.plan.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
    private static final int HOST_COUNT = 2000;
    private static final String MANIFEST = """
            name: example
            guarantee: effectively-once
            timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
            host: {command: [host]}
            services:
              - {name: db, command: [db], claimLink: true}
              - {name: cache, command: [cache], replicas: 2}
              - {name: server, command: [server], replicas: 3, ports: {client: 21001, peer-api: 80}, claimLink: true}
            """;
    private static final NodeId HOST = NodeId.ofHost(250);
    private static final NodeId DATABASE = NodeId.ofMember("db", 0);
    private static final NodeId SERVER = NodeId.ofMember("server", 2);

    @TempDir
    private Path directory;

    private Manifest manifest;
    private Topology topology;

    @BeforeEach
    void createTopology() throws IOException {
        manifest = loadManifest(MANIFEST);
        topology = new Topology(manifest, HOST_COUNT);
    }

    @Test
    void shouldResolveEachAddressToItsOwnNode() {
        List<NodeId> nodes = Stream.concat(
                        IntStream.range(0, HOST_COUNT).mapToObj(NodeId::ofHost),
                        manifest.services().stream().flatMap(service -> topology.listMembers(service).stream()))
                .toList();

        assertThat(nodes)
                .hasSize(HOST_COUNT + 6)
                .allSatisfy(node ->
                        assertThat(topology.findNode(topology.getAddress(node))).contains(node));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "127.0.0.1",
                "127.100.0.0",
                "127.100.0.251",
                "127.100.8.1",
                "127.100.102.4",
                "127.100.103.1",
                "127.100.201.1",
                "127.100.255.1",
                "127.99.100.1"
            })
    void shouldFindNoLinkToAnAddressOfNoNode(String address) {
        assertThat(topology.findLink(HOST, address, 80)).isEmpty();
    }

    @Test
    void shouldLeadEachAddressOfAHostsVariablesToItsMemberAndLink() {
        Map<String, String> variables = topology.createVariables(HOST);

        assertThat(resolveAddresses(variables.get("EFFECTCERT_SERVICE_SERVER_PEER_API_ADDRESSES")))
                .hasSize(3)
                .endsWith(new Link(HOST, SERVER, 80, false));
        assertThat(resolveAddresses(variables.get("EFFECTCERT_SERVICE_SERVER_CLIENT_CLAIM_ADDRESSES")))
                .hasSize(3)
                .endsWith(new Link(HOST, SERVER, 21_001, true));
        NodeId cache = NodeId.ofMember("cache", 1);
        assertThat(resolveAddresses(variables.get("EFFECTCERT_SERVICE_CACHE_ADDRESSES")))
                .endsWith(new Link(
                        HOST,
                        cache,
                        Integer.parseInt(topology.createVariables(cache).get("EFFECTCERT_PORT")),
                        false));
    }

    @Test
    void shouldKeepAServiceWithoutReplicasAtItsOwnPortOfLocalhostInEveryNamespace() {
        int port = Integer.parseInt(topology.createVariables(DATABASE).get("EFFECTCERT_PORT"));
        int claimPort = Integer.parseInt(topology.createVariables(HOST).get("EFFECTCERT_SERVICE_DB_CLAIM_PORT"));
        Link link = new Link(HOST, DATABASE, port, false);

        assertThat(topology.createVariables(SERVER))
                .containsEntry("EFFECTCERT_SERVICE_DB_PORT", Integer.toString(port))
                .containsEntry("EFFECTCERT_SERVICE_DB_CLAIM_PORT", Integer.toString(port));
        assertThat(topology.mapLocalhostLinks(HOST))
                .isEqualTo(Map.of(port, link, claimPort, new Link(HOST, DATABASE, port, true)));
        assertThat(topology.mapLocalhostLinks(SERVER)).containsOnlyKeys(port);
        assertThat(topology.mapLocalhostLinks(DATABASE)).isEmpty();
        assertThat(topology.getListenAddress(DATABASE, port)).isEqualTo(Topology.LOCALHOST);
        assertThat(topology.getClientAddress(link)).isEqualTo(Topology.LOCALHOST);
    }

    @Test
    void shouldAssignNoPortTwiceOrInPlaceOfADeclaredOne() {
        assertThat(Stream.of(
                                topology.listPorts(HOST),
                                topology.listPorts(SERVER),
                                topology.listPorts(NodeId.ofMember("cache", 0)),
                                topology.mapLocalhostLinks(HOST).keySet(),
                                List.of(topology.getGatewayPort(), topology.getProxyPort()))
                        .flatMap(ports -> ports.stream()))
                .hasSize(8)
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldPermitLinksBetweenHostsOnlyWithTheCapability() throws IOException {
        Link link = new Link(HOST, NodeId.ofHost(0), 80, false);

        assertThat(topology.permitsLink(link)).isFalse();
        assertThat(topology.permitsLink(new Link(SERVER, HOST, 80, false))).isTrue();
        assertThat(new Topology(loadManifest(MANIFEST + "capabilities: [peer-links]"), HOST_COUNT).permitsLink(link))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"host", "server"})
    void shouldSetEveryNetworkVariableThatTheManifestAccepts(String program) {
        Map<String, String> variables = topology.createVariables(program.equals("host") ? HOST : SERVER);

        assertThatThrownBy(() -> loadManifest(MANIFEST.replace("[" + program + "]", "['${EFFECTCERT_UNKNOWN}']")))
                .satisfies(error -> assertThat(error.getMessage()
                                .split("the variables here are ", -1)[1]
                                .split(", ", -1))
                        .filteredOn(name -> name.matches("EFFECTCERT_(SERVICE_.*|IP|PORT|MEMBER_INDEX)"))
                        .containsExactlyInAnyOrderElementsOf(variables.keySet()));
    }

    @Test
    void shouldGiveTheSameVariablesAfterTheManifestWasStored() {
        Topology stored = new Topology(Json.decode(Json.encode(manifest), Manifest.class), HOST_COUNT);

        assertThat(stored.createVariables(HOST)).isEqualTo(topology.createVariables(HOST));
    }

    private List<Link> resolveAddresses(String addresses) {
        return Stream.of(addresses.split(",", -1))
                .map(address -> address.split(":", -1))
                .map(parts -> topology.findLink(HOST, parts[0], Integer.parseInt(parts[1]))
                        .orElseThrow())
                .toList();
    }

    private Manifest loadManifest(String yaml) throws IOException {
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
    }
}
