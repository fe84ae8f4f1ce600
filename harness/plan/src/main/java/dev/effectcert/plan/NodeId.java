package dev.effectcert.plan;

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

    public boolean namesHost() {
        return service == null;
    }
}
