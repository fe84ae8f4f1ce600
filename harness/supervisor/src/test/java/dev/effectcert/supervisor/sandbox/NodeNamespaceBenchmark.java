package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/** Times 1,000 namespaces of hosts, and sockets in them. It runs only when named with {@code -Dtest}. */
class NodeNamespaceBenchmark {
    private static final int HOST_COUNT = 1000;
    private static final int SOCKETS_PER_HOST = 5;

    @RepeatedTest(3)
    void measureNamespaces(@TempDir Path root) throws IOException {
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
        ProcessSpec process = new ProcessSpec(List.of("true"), Map.of(), root, root.resolve("output"), 0);
        for (int host = 0; host < HOST_COUNT; host++) {
            NodeDirectories directories = new NodeDirectories(
                    Files.createDirectories(root.resolve("data/" + host)),
                    Files.createDirectories(root.resolve("logs/" + host)),
                    root.resolve("scratch/" + host),
                    List.of());
            var _ = Sandbox.UNCONFINED.confineProcess(
                    process, null, new Sandbox.Node(namespaces.get(host), directories));
        }
        long mountedNs = System.nanoTime();
        namespaces.forEach(NodeNamespace::close);
        long closedNs = System.nanoTime();
        assertThat(failures).isEmpty();
        System.out.printf(
                "%d namespaces %d ms, %d sockets in each %d ms, mount namespaces %d ms, closing %d ms%n",
                HOST_COUNT,
                (createdNs - startNs) / 1_000_000,
                SOCKETS_PER_HOST,
                (openedNs - createdNs) / 1_000_000,
                (mountedNs - openedNs) / 1_000_000,
                (closedNs - mountedNs) / 1_000_000);
    }
}
