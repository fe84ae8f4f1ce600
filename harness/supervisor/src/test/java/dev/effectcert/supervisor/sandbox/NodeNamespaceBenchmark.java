package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Times 1,000 namespaces of hosts, and sockets in them. It runs only when named with {@code -Dtest}. */
class NodeNamespaceBenchmark {
    private static final int HOST_COUNT = 1000;
    private static final int SOCKETS_PER_HOST = 5;

    @RepeatedTest(3)
    void measureNamespaces() throws IOException {
        NamespaceSpec spec = new NamespaceSpec("127.100.0.1", 16, 21_002, List.of(21_000));
        List<RuntimeException> failures = new ArrayList<>();
        List<NodeNamespace> namespaces = new ArrayList<>();
        long startNs = System.nanoTime();
        for (int host = 0; host < HOST_COUNT; host++) {
            namespaces.add(Sandbox.UNCONFINED.getNodeNamespaces().createNamespace(spec, failures::add));
        }
        long createdNs = System.nanoTime();
        for (NodeNamespace namespace : namespaces) {
            for (int index = 0; index < SOCKETS_PER_HOST; index++) {
                namespace.getNetwork().openSocket().close();
            }
        }
        long openedNs = System.nanoTime();
        namespaces.forEach(NodeNamespace::close);
        assertThat(failures).isEmpty();
        System.out.printf(
                "%d namespaces %d ms, %d sockets in each %d ms%n",
                HOST_COUNT, (createdNs - startNs) / 1_000_000, SOCKETS_PER_HOST, (openedNs - createdNs) / 1_000_000);
    }
}
