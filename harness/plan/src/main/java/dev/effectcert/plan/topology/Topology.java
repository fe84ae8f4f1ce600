package dev.effectcert.plan.topology;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The addresses, ports and links of a deployment whose nodes each have a network namespace. They depend only on the
 * manifest and the number of hosts, so all agents agree on them without a message. Immutable.
 */
public final class Topology {
    /** That of the range 127.100.0.0, which holds every node. No packet with such an address leaves its namespace. */
    public static final int RANGE_PREFIX_LENGTH = 16;

    public static final String LOCALHOST = "127.0.0.1";

    /** An address of the range that no node has. The proxy dials it to hand a connection to the links of its target. */
    public static final String INBOUND_ADDRESS = createAddress(255, 1);

    private static final int HOSTS_PER_SUBNET = 250;
    private static final int FIRST_SERVICE_SUBNET = 100;
    private static final int FIRST_CLAIM_SUBNET = 200;

    /** Below the ephemeral range of a new namespace. */
    private static final int FIRST_ASSIGNED_PORT = 21_000;

    private static final int HOST_PORT_INDEX = 0;
    private static final int GATEWAY_PORT_INDEX = 1;
    private static final int PROXY_PORT_INDEX = 2;
    private static final int FIRST_SERVICE_PORT_INDEX = 3;
    private static final int PORTS_PER_SERVICE = 2;

    private final List<ServiceSpec> services;
    private final boolean hasPeerLinks;
    private final @Nullable String hostIps;
    private final int[] assignedPorts;
    private final Map<String, NodeId> nodesByAddress = new HashMap<>();
    private final Map<String, NodeId> membersByClaimAddress = new HashMap<>();

    public Topology(Manifest manifest, int hostCount) {
        services = manifest.services();
        hasPeerLinks = manifest.capabilities().contains(Capability.PEER_LINKS);
        Set<Integer> declaredPorts = services.stream()
                .flatMap(service -> Stream.ofNullable(service.ports()))
                .flatMap(ports -> ports.values().stream())
                .collect(Collectors.toSet());
        assignedPorts = IntStream.iterate(FIRST_ASSIGNED_PORT, port -> port + 1)
                .filter(port -> !declaredPorts.contains(port))
                .limit(FIRST_SERVICE_PORT_INDEX + (long) PORTS_PER_SERVICE * services.size())
                .toArray();
        IntStream.range(0, hostCount)
                .mapToObj(NodeId::ofHost)
                .forEach(host -> nodesByAddress.put(getAddress(host), host));
        hostIps = manifest.hasServerAssignment()
                ? IntStream.range(0, hostCount)
                        .mapToObj(host -> getAddress(NodeId.ofHost(host)))
                        .collect(Collectors.joining(","))
                : null;
        for (ServiceSpec service : services) {
            for (NodeId member : listMembers(service)) {
                nodesByAddress.put(getAddress(member), member);
                if (service.claimLink()) {
                    membersByClaimAddress.put(getMemberAddress(member, FIRST_CLAIM_SUBNET), member);
                }
            }
        }
    }

    public List<NodeId> listMembers(ServiceSpec service) {
        return IntStream.range(0, service.countMembers())
                .mapToObj(index -> NodeId.ofMember(service.name(), index))
                .toList();
    }

    /** Returns a name such as {@code host-3} or {@code server-0}. */
    public String formatName(NodeId node) {
        return node.namesHost() ? "host-" + node.index() : getService(node).formatMemberName(node.index());
    }

    public String getAddress(NodeId node) {
        return node.namesHost()
                ? createAddress(node.index() / HOSTS_PER_SUBNET, node.index() % HOSTS_PER_SUBNET + 1)
                : getMemberAddress(node, FIRST_SERVICE_SUBNET);
    }

    /** Returns the node that has {@code address}, which is not that of a claim link. */
    public Optional<NodeId> findNode(String address) {
        return Optional.ofNullable(nodesByAddress.get(address));
    }

    /** Lists the ports on which {@code node} must listen, in ascending order. */
    public List<Integer> listPorts(NodeId node) {
        if (node.namesHost()) {
            return List.of(assignedPorts[HOST_PORT_INDEX]);
        }
        Map<String, Integer> ports = getService(node).ports();
        return ports == null
                ? List.of(getServicePort(node, false))
                : ports.values().stream().sorted().toList();
    }

    /** Returns the port of the gateway, at 127.0.0.1 in the namespace of each host. */
    public int getGatewayPort() {
        return assignedPorts[GATEWAY_PORT_INDEX];
    }

    /** Returns the port, at 127.0.0.1 in each namespace, that receives the connections to other nodes' addresses. */
    public int getProxyPort() {
        return assignedPorts[PROXY_PORT_INDEX];
    }

    /** Maps each port at 127.0.0.1 in the namespace of {@code source} that leads to a service to its link. */
    public Map<Integer, Link> mapLocalhostLinks(NodeId source) {
        Map<Integer, Link> links = new HashMap<>();
        for (ServiceSpec service : services) {
            NodeId target = NodeId.ofMember(service.name(), 0);
            if (!service.hasMemberAddresses() && !target.equals(source)) {
                int port = getServicePort(target, false);
                links.put(port, new Link(source, target, port, false));
                if (service.claimLink() && source.namesHost()) {
                    links.put(getServicePort(target, true), new Link(source, target, port, true));
                }
            }
        }
        return links;
    }

    /** Returns the link of a connection from {@code source} to {@code port} of {@code address}, or empty if no node has that address. */
    public Optional<Link> findLink(NodeId source, String address, int port) {
        return findNode(address)
                .map(target -> new Link(source, target, port, false))
                .or(() -> Optional.ofNullable(membersByClaimAddress.get(address))
                        .map(target -> new Link(source, target, port, true)));
    }

    /** Only a manifest with peer links gets faults between its hosts, so the hosts of any other cannot reach each other. */
    public boolean permitsLink(Link link) {
        return hasPeerLinks || !link.source().namesHost() || !link.target().namesHost();
    }

    /** Returns the address, in the namespace of {@code node}, at which its server on {@code port} is dialed. */
    public String getListenAddress(NodeId node, int port) {
        boolean usesLocalhost = node.namesHost()
                ? listPorts(node).contains(port)
                : !getService(node).hasMemberAddresses();
        return usesLocalhost ? LOCALHOST : getAddress(node);
    }

    /** Returns the client's address as the target sees it. A service at 127.0.0.1 may accept no other than that. */
    public String getClientAddress(Link link) {
        return link.target().namesHost() || getService(link.target()).hasMemberAddresses()
                ? getAddress(link.source())
                : LOCALHOST;
    }

    /** Returns the variables that tell {@code node} where it listens, and where the services are. */
    public Map<String, String> createVariables(NodeId node) {
        Map<String, String> variables = new HashMap<>();
        variables.put(EnvironmentVariables.IP, getAddress(node));
        if (hostIps != null) {
            variables.put(EnvironmentVariables.HOST_IPS, hostIps);
        }
        if (node.namesHost() || getService(node).ports() == null) {
            variables.put(EnvironmentVariables.PORT, listPorts(node).getFirst().toString());
        }
        if (!node.namesHost() && getService(node).hasMemberAddresses()) {
            variables.put(EnvironmentVariables.MEMBER_INDEX, Integer.toString(node.index()));
        }
        for (ServiceSpec service : services) {
            addServiceVariables(variables, service, node.namesHost());
        }
        return variables;
    }

    /** A member makes no dispatched claim, so its variables for a claim link lead to the ordinary one. */
    private void addServiceVariables(Map<String, String> variables, ServiceSpec service, boolean isForHost) {
        List<NodeId> members = listMembers(service);
        int port = getServicePort(members.getFirst(), false);
        if (!service.hasMemberAddresses()) {
            variables.put(EnvironmentVariables.getServicePortName(service.name()), Integer.toString(port));
            if (service.claimLink()) {
                variables.put(
                        EnvironmentVariables.getClaimPortName(service.name()),
                        Integer.toString(getServicePort(members.getFirst(), isForHost)));
            }
            return;
        }
        for (NodeId member : members) {
            variables.put(EnvironmentVariables.getMemberIpName(service.name(), member.index()), getAddress(member));
        }
        if (service.ports() == null) {
            addAddressVariables(variables, service, null, port, isForHost);
        } else {
            service.ports().forEach((name, number) -> addAddressVariables(variables, service, name, number, isForHost));
        }
    }

    private void addAddressVariables(
            Map<String, String> variables,
            ServiceSpec service,
            @Nullable String portName,
            int port,
            boolean isForHost) {
        variables.put(
                EnvironmentVariables.getAddressesName(service.name(), portName, false),
                formatAddresses(service, FIRST_SERVICE_SUBNET, port));
        if (service.claimLink()) {
            variables.put(
                    EnvironmentVariables.getAddressesName(service.name(), portName, true),
                    formatAddresses(service, isForHost ? FIRST_CLAIM_SUBNET : FIRST_SERVICE_SUBNET, port));
        }
    }

    private String formatAddresses(ServiceSpec service, int firstSubnet, int port) {
        return listMembers(service).stream()
                .map(member -> getMemberAddress(member, firstSubnet) + ":" + port)
                .collect(Collectors.joining(","));
    }

    private String getMemberAddress(NodeId member, int firstSubnet) {
        return createAddress(firstSubnet + getServiceIndex(member), member.index() + 1);
    }

    private int getServicePort(NodeId member, boolean isClaimLink) {
        return assignedPorts[
                FIRST_SERVICE_PORT_INDEX + PORTS_PER_SERVICE * getServiceIndex(member) + (isClaimLink ? 1 : 0)];
    }

    private ServiceSpec getService(NodeId member) {
        return services.get(getServiceIndex(member));
    }

    private int getServiceIndex(NodeId member) {
        return IntStream.range(0, services.size())
                .filter(index -> services.get(index).name().equals(member.service()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(member + " is no member of the manifest's services"));
    }

    private static String createAddress(int subnet, int number) {
        return "127.100." + subnet + "." + number;
    }
}
