package dev.effectcert.experiment.check;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The links on which the nodes of a check have opened a connection. Thread-safe. */
final class LinkLog {
    private final Topology topology;
    private final Set<Link> links = ConcurrentHashMap.newKeySet();

    LinkLog(Topology topology) {
        this.topology = topology;
    }

    void addLink(Link link) {
        links.add(link);
    }

    /** Throws if the proxy has refused a link. */
    void requirePermittedLinks() {
        links.stream().filter(link -> !topology.permitsLink(link)).findAny().ifPresent(link -> {
            throw new ContractViolationException(
                    "%s connected to port %d of %s, which the proxy refused. Add peer-links to the manifest's capabilities."
                            .formatted(
                                    topology.formatName(link.source()),
                                    link.port(),
                                    topology.formatName(link.target())));
        });
    }

    /** Returns a line such as {@code host -> server-0, server-2 at port 8080} for each source's service, target's service and port. */
    String describeLinks() {
        Map<String, Set<String>> targetsByPattern = new TreeMap<>();
        for (Link link : links) {
            String pattern = "%s -> %%s at port %d%s"
                    .formatted(getRole(link.source()), link.port(), link.carriesClaims() ? ", claim link" : "");
            targetsByPattern.computeIfAbsent(pattern, _ -> new TreeSet<>()).add(topology.formatName(link.target()));
        }
        return targetsByPattern.entrySet().stream()
                .map(entry -> entry.getKey().formatted(String.join(", ", entry.getValue())))
                .collect(Collectors.joining("\n"));
    }

    private static String getRole(NodeId node) {
        return Objects.requireNonNullElse(node.service(), "host");
    }
}
