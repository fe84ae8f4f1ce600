package dev.effectcert.experiment.run;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.proxy.SocketTable;
import dev.effectcert.supervisor.engine.Service;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds a host that is connected to any port of a service's own processes, where no fault can reach its traffic. */
final class ProxyBypasses {
    private ProxyBypasses() {}

    static Optional<String> findBypass(Collection<Host> hosts, List<Service> services) {
        return readSockets(services)
                .flatMap(sockets -> findBypass(sockets, hosts, services))
                .or(() -> new UnixBypasses(services).findBypass(hosts));
    }

    /** Returns empty if no service is running. */
    static Optional<SocketTable> readSockets(List<Service> services) {
        return listProcessDirectories(services).stream().findFirst().map(SocketTable::readNamespace);
    }

    static List<Path> listProcessDirectories(List<Service> services) {
        return services.stream()
                .flatMap(service -> service.getIncarnation().listProcessDirectories().stream())
                .toList();
    }

    static Map<Integer, String> mapPortsToServiceNames(SocketTable sockets, List<Service> services) {
        Map<Integer, String> serviceNamesByPort = new HashMap<>();
        for (Service service : services) {
            // The descriptors of a service that has changed its user may be unreadable.
            serviceNamesByPort.put(service.getPort(), service.getName());
            sockets.findListeningPorts(service.getIncarnation().listProcessDirectories())
                    .forEach(port -> serviceNamesByPort.put(port, service.getName()));
        }
        return serviceNamesByPort;
    }

    private static Optional<String> findBypass(SocketTable sockets, Collection<Host> hosts, List<Service> services) {
        Map<Integer, String> serviceNamesByPort = mapPortsToServiceNames(sockets, services);
        for (Host host : hosts) {
            for (int port : sockets.findRemotePorts(host.getIncarnation().listProcessDirectories())) {
                String serviceName = serviceNamesByPort.get(port);
                if (serviceName != null) {
                    return Optional.of(
                            ("host %d bypasses the link proxy: it is connected directly to port %d of service %s,"
                                            + " so no fault can reach that traffic. Make its client use only %s, and not an address"
                                            + " that the service advertises, as Redis Cluster, Kafka and MongoDB replica sets do")
                                    .formatted(
                                            host.getIndex(),
                                            port,
                                            serviceName,
                                            EnvironmentVariables.getServicePortName(serviceName)));
                }
            }
        }
        return Optional.empty();
    }
}
