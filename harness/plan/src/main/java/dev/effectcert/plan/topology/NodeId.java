package dev.effectcert.plan.topology;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A host of a deployment, or a member of one of its services. A service without replicas has the one member 0.
 *
 * @param service the service's name in the manifest; null for a host
 */
public record NodeId(@Nullable String service, int index) {
    public static NodeId ofHost(int index) {
        return new NodeId(null, index);
    }

    public static NodeId ofMember(String service, int index) {
        return new NodeId(service, index);
    }

    /** Lists every member of every service, in start order. */
    public static List<NodeId> listMembers(Manifest manifest) {
        return manifest.services().stream()
                .flatMap(service ->
                        IntStream.range(0, service.countMembers()).mapToObj(index -> ofMember(service.name(), index)))
                .toList();
    }

    public boolean namesHost() {
        return service == null;
    }
}
