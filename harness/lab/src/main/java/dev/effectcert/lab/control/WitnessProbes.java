package dev.effectcert.lab.control;

import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the witnesses that an agent does not reach, before that aborts a run which the lab then reruns. Thread-safe. */
public final class WitnessProbes implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final JsonClient client;
    private final Duration silenceTimeout;
    private final Map<Address, Long> silenceStartsNs = new ConcurrentHashMap<>();
    private final Set<Address> unreachableWitnesses = ConcurrentHashMap.newKeySet();
    private final List<PeriodicTask> tasks;

    /** Takes ownership of {@code client}. */
    public WitnessProbes(JsonClient client, LabConfig config) {
        this.client = client;
        silenceTimeout = config.limits().outageTimeout().dividedBy(2);
        tasks = config.listWitnesses().stream()
                .map(witness ->
                        new PeriodicTask("probe-" + witness.name(), PROBE_INTERVAL, () -> probeWitness(witness)))
                .toList();
    }

    public Set<Address> listUnreachableWitnesses() {
        return Set.copyOf(unreachableWitnesses);
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        client.close();
    }

    private void probeWitness(NodeConfig witness) {
        Address address = witness.address();
        long startNs = silenceStartsNs.computeIfAbsent(address, _ -> System.nanoTime());
        if (NodeMonitor.isReachable(client, witness, PROBE_TIMEOUT)) {
            silenceStartsNs.remove(address);
            unreachableWitnesses.remove(address);
        } else if (System.nanoTime() - startNs > silenceTimeout.toNanos()) {
            unreachableWitnesses.add(address);
        }
    }
}
