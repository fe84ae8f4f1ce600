package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.util.ArrayList;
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
        return listLayers(manifest, reached, workflowEdges.isEmpty() ? contacts : workflowEdges).stream()
                .filter(backend -> canFailOver(backend, manifest, contacts))
                .toList();
    }

    /** Searches breadth-first from the {@code entryServices}. */
    private static List<Backend> listLayers(Manifest manifest, Set<String> entryServices, Set<Edge> edges) {
        Set<String> reached = new HashSet<>(entryServices);
        List<Backend> backends = new ArrayList<>();
        while (true) {
            List<Backend> layer = manifest.services().stream()
                    .map(ServiceSpec::name)
                    .filter(name -> !reached.contains(name))
                    .map(name -> new Backend(
                            name,
                            reached.stream()
                                    .filter(client -> edges.contains(new Edge(client, name)))
                                    .sorted()
                                    .toList()))
                    .filter(backend -> !backend.frontServices().isEmpty())
                    .toList();
            if (layer.isEmpty()) {
                return backends;
            }
            backends.addAll(layer);
            layer.forEach(backend -> reached.add(backend.service()));
        }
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
