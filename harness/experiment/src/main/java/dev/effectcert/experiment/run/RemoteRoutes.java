package dev.effectcert.experiment.run;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.proxy.LinkRoutes;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes to the main deployment's processes on other agents. */
record RemoteRoutes(RunShare share, List<HostGroup> groups) implements LinkRoutes {
    @Override
    public @Nullable Route findRoute(LinkTarget target) {
        int agent = switch (target) {
            case LinkTarget.Service _ -> RunDescription.SERVICE_AGENT;
            case LinkTarget.Host(int host) ->
                groups.stream()
                        .filter(group -> group.containsHost(host))
                        .findFirst()
                        .map(group -> share.run().getAgentOfGroup(group.index()))
                        .orElse(share.agentIndex());
        };
        return agent == share.agentIndex()
                ? null
                : new Route.Remote(share.agents().get(agent));
    }
}
