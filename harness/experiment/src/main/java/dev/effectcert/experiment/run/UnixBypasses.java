package dev.effectcert.experiment.run;

import dev.effectcert.proxy.UnixSocketTable;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.sandbox.network.UnixPeers;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Finds a host that is connected to a Unix socket of a service, where no fault can reach its traffic. */
final class UnixBypasses {
    private final Optional<Path> serviceProcess;
    private final Map<String, String> serviceNamesByAddress = new HashMap<>();

    /** Reads the addresses that {@code services} have now. */
    UnixBypasses(List<Service> services) {
        serviceProcess = ProxyBypasses.listProcessDirectories(services).stream().findFirst();
        serviceProcess.map(UnixSocketTable::readNamespace).ifPresent(sockets -> {
            for (Service service : services) {
                sockets.findAddresses(service.getIncarnation().listProcessDirectories())
                        .forEach(address -> serviceNamesByAddress.put(address, service.getName()));
            }
        });
    }

    /** A socket file crosses network namespaces, but each process's sockets are listed only in its own. */
    static Optional<String> findBypassAcrossNamespaces(Collection<Host> hosts, List<Service> services) {
        return services.stream()
                .map(service -> new UnixBypasses(List.of(service)))
                .filter(bypasses -> !bypasses.serviceNamesByAddress.isEmpty())
                .flatMap(bypasses -> hosts.stream().flatMap(host -> bypasses.findBypassInOwnNamespace(host).stream()))
                .findFirst();
    }

    /** Identifies the sockets that are open on those addresses. It reads nothing if there is no address. */
    Set<String> listServiceSockets() {
        return readSockets()
                .map(sockets -> sockets.findSockets(serviceNamesByAddress.keySet()))
                .orElse(Set.of());
    }

    Optional<String> findBypass(Collection<Host> hosts) {
        return readSockets()
                .flatMap(sockets -> hosts.stream()
                        .flatMap(host -> findBypass(sockets, host).stream())
                        .findFirst());
    }

    private Optional<String> findBypassInOwnNamespace(Host host) {
        return host.listProcessDirectories().stream()
                .findFirst()
                .flatMap(process -> findBypass(UnixSocketTable.readNamespace(process), host));
    }

    private Optional<String> findBypass(UnixSocketTable sockets, Host host) {
        List<Path> processes = host.getIncarnation().listProcessDirectories();
        // A relative address is the same in every directory.
        Set<String> ownAddresses = sockets.findAddresses(processes);
        return sockets.findConnectedDescriptors(processes).stream()
                .flatMap(descriptor -> UnixPeers.findPeerAddress(descriptor).stream())
                .filter(address -> serviceNamesByAddress.containsKey(address) && !ownAddresses.contains(address))
                .findFirst()
                .map(address -> describeBypass(host, address));
    }

    private Optional<UnixSocketTable> readSockets() {
        return serviceProcess.filter(_ -> !serviceNamesByAddress.isEmpty()).map(UnixSocketTable::readNamespace);
    }

    private String describeBypass(Host host, String address) {
        String serviceName = Objects.requireNonNull(serviceNamesByAddress.get(address));
        return ("host %d bypasses the link proxy: it is connected to a Unix socket of service %s,"
                        + " so no fault can reach that traffic. Make its client use only TCP, to the ports or addresses in its variables")
                .formatted(host.getIndex(), serviceName);
    }
}
