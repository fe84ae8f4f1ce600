package dev.effectcert.lab.config;

import dev.effectcert.supervisor.sandbox.IsolationConfig;
import dev.effectcert.transport.Address;
import dev.effectcert.witness.WitnessTopology;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a lab config file, which every daemon of a lab reads.
 *
 * @param shards the witness nodes of the first shard also hold the registry and the archives
 */
public record LabConfig(
        String credentialsDirectory,
        boolean tls,
        List<Shard> shards,
        List<NodeConfig.Agent> agents,
        List<NodeConfig.Coordinator> coordinators,
        List<String> teams,
        LabLimits limits,
        @Nullable IsolationConfig isolation) {
    public static final int WITNESSES_PER_SHARD = 3;
    public static final String DEFAULT_CREDENTIALS_DIRECTORY = "credentials";
    /** The team that every lab has. Its token reaches all runs. */
    public static final String ADMIN = "admin";

    public record Shard(List<NodeConfig.Witness> witnesses) {}

    /** Returns whether the token of {@code callerTeam} reaches the data of {@code ownerTeam}. */
    public static boolean canAccess(String callerTeam, String ownerTeam) {
        return callerTeam.equals(ADMIN) || callerTeam.equals(ownerTeam);
    }

    /** Lists the witness nodes shard by shard. */
    public List<NodeConfig.Witness> listWitnesses() {
        return shards.stream().flatMap(shard -> shard.witnesses().stream()).toList();
    }

    public List<NodeConfig> listNodes() {
        return Stream.of(listWitnesses(), agents, coordinators)
                .<NodeConfig>flatMap(List::stream)
                .toList();
    }

    public List<List<Address>> listShardAddresses() {
        return shards.stream().map(shard -> listAddresses(shard.witnesses())).toList();
    }

    public WitnessTopology createTopology() {
        return new WitnessTopology(listAddresses(listWitnesses()));
    }

    public List<Address> listRegistryMembers() {
        return listShardAddresses().getFirst();
    }

    /** Lists the nodes that keep receipts, which are all but the registry's members. */
    public List<Address> listReceiptHolders() {
        return listAddresses(listNodes()).stream().skip(WITNESSES_PER_SHARD).toList();
    }

    public List<URI> listApiUrls() {
        return coordinators.stream()
                .map(node -> URI.create((tls ? "https://" : "http://") + node.apiAddress()))
                .toList();
    }

    /**
     * Returns where the node at {@code address} listens. Many machines resolve their own name to a loopback address, such as Debian's
     * 127.0.1.1, which nodes on other machines cannot reach. Such a node listens on every interface.
     */
    public Address resolveListenAddress(Address address) {
        boolean needsWildcard = !address.isLoopback()
                && resolvesToLoopback(address)
                && !listAddresses(listNodes()).stream().allMatch(LabConfig::resolvesToLoopback);
        return needsWildcard ? new Address("0.0.0.0", address.port()) : address;
    }

    /** The API's clients can be remote although every node is local. Unlike 127.0.0.1, 127.0.1.1 stands only for a machine's own name. */
    public Address resolveApiListenAddress(Address address) {
        return !address.isLoopback()
                        && resolvesTo(
                                address, resolved -> resolved.getHostAddress().equals("127.0.1.1"))
                ? new Address("0.0.0.0", address.port())
                : resolveListenAddress(address);
    }

    private static boolean resolvesToLoopback(Address address) {
        return resolvesTo(address, InetAddress::isLoopbackAddress);
    }

    private static boolean resolvesTo(Address address, Predicate<InetAddress> condition) {
        try {
            return Stream.of(InetAddress.getAllByName(address.host())).anyMatch(condition);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    public static List<Address> listAddresses(List<? extends NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::address).toList();
    }
}
