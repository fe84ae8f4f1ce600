package dev.effectcert.temporal;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.sdk.HostEnvironment;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The independent servers of the manifest's service {@value #SERVICE_NAME}. The id of a workflow or a schedule selects its server,
 * and each host works for one.
 */
record TemporalServers(List<TemporalClients> servers, int hostId) {
    private static final String SERVICE_NAME = "temporal";

    static TemporalServers connectServers(HostEnvironment environment) {
        String hostsPerServer = System.getenv("HOSTS_PER_SERVER");
        if (hostsPerServer == null) {
            TemporalClients server = TemporalClients.createClients(
                    environment,
                    formatTarget(environment.getServiceAddress(SERVICE_NAME)),
                    formatTarget(environment.getClaimAddress(SERVICE_NAME)));
            return new TemporalServers(List.of(server), environment.getHostId());
        }
        // server.bash starts as many.
        int serverCount = Math.max(1, environment.getHostCount() / Integer.parseInt(hostsPerServer));
        return new TemporalServers(
                IntStream.range(0, serverCount)
                        .mapToObj(index -> TemporalClients.createClients(
                                environment,
                                readTarget(index, /* isClaimLink= */ false),
                                readTarget(index, /* isClaimLink= */ true)))
                        .toList(),
                environment.getHostId());
    }

    TemporalClients selectServer(String id) {
        return servers.get(Math.floorMod(id.hashCode(), servers.size()));
    }

    TemporalClients getOwnServer() {
        return servers.get(hostId % servers.size());
    }

    private static String formatTarget(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    private static String readTarget(int index, boolean isClaimLink) {
        String variable = EnvironmentVariables.getAddressesName(SERVICE_NAME, "server" + index, isClaimLink);
        return Objects.requireNonNull(
                System.getenv(variable), variable + " is not set: declare that port, or raise HOSTS_PER_SERVER");
    }
}
