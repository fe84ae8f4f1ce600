package dev.effectcert.plan.experiment;

import dev.effectcert.plan.topology.NodeId;
import java.util.List;

/**
 * A service that the hosts reach through other services, such as a store behind a proxy or a server.
 *
 * @param frontServices the sorted names of the services that forward the workflows to it
 */
public record Backend(String service, List<String> frontServices) {
    public Backend {
        frontServices = List.copyOf(frontServices);
    }

    /** Returns whether a connection between two members can replicate or monitor this service, and brings it no request of a host. */
    public boolean isInternalLink(NodeId source, NodeId target) {
        return service.equals(source.service())
                || (service.equals(target.service())
                        && frontServices.stream().noneMatch(front -> front.equals(source.service())));
    }
}
