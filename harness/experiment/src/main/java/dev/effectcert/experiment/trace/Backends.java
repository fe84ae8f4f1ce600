package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives from a cell's records which services lie behind those that the hosts use. */
public final class Backends {
    private record Edge(String client, String server) {}

    private Backends() {}

    /** Lists those that can fail over: they have replicas, or a link to a service that is not in front of them. */
    public static List<Backend> listBackends(Manifest manifest, List<EvidenceRecord> records) {
        Set<String> reached = new HashSet<>();
        Set<Edge> workflowEdges = new HashSet<>();
        Set<Edge> contacts = new HashSet<>();
        for (EvidenceRecord record : records) {
            if (record.event() instanceof MemberServed served) {
                String server = Objects.requireNonNull(served.member().service());
                String client = served.client().service();
                if (client == null) {
                    reached.add(server);
                } else {
                    workflowEdges.add(new Edge(client, server));
                }
            } else if (record.event() instanceof MemberContacted contact) {
                contacts.add(new Edge(
                        Objects.requireNonNull(contact.client().service()),
                        Objects.requireNonNull(contact.member().service())));
            }
        }
        if (reached.isEmpty()) {
            manifest.services().stream().filter(ServiceSpec::claimLink).forEach(service -> reached.add(service.name()));
        }
        // TLS hides the ids, and any connection may then carry the workflows.
        Set<Edge> edges = workflowEdges.isEmpty() ? contacts : workflowEdges;
        return manifest.services().stream()
                .map(service -> new Backend(service.name(), listFrontServices(service.name(), reached, edges)))
                .filter(backend -> !backend.frontServices().isEmpty() && canFailOver(backend, manifest, contacts))
                .toList();
    }

    /** Lists the services that send to {@code service}, and that the hosts reach without it. The hosts may use it directly too. */
    private static List<String> listFrontServices(String service, Set<String> entryServices, Set<Edge> edges) {
        Set<String> reached = new HashSet<>(entryServices);
        reached.remove(service);
        List<String> servers;
        do {
            servers = edges.stream()
                    .filter(edge ->
                            reached.contains(edge.client()) && !edge.server().equals(service))
                    .map(Edge::server)
                    .toList();
        } while (reached.addAll(servers));
        return reached.stream()
                .filter(client -> edges.contains(new Edge(client, service)))
                .sorted()
                .toList();
    }

    private static boolean canFailOver(Backend backend, Manifest manifest, Set<Edge> contacts) {
        String name = backend.service();
        Set<String> neighbors = contacts.stream()
                .filter(edge -> edge.client().equals(name) || edge.server().equals(name))
                .map(edge -> edge.client().equals(name) ? edge.server() : edge.client())
                .collect(Collectors.toSet());
        return !backend.frontServices().containsAll(neighbors)
                || manifest.services().stream()
                        .anyMatch(service -> service.name().equals(name) && service.countMembers() > 1);
    }
}
