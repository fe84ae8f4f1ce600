package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.supervisor.sandbox.network.NodeNamespace;
import dev.effectcert.supervisor.sandbox.network.NodeNamespaces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The network namespaces of nodes outside a sandbox. All runs of this JVM share their broker. Thread-safe. */
final class UnconfinedNamespaces {
    private static @Nullable NodeNamespaces namespaces;

    private UnconfinedNamespaces() {}

    static synchronized NodeNamespaces getNamespaces() throws IOException {
        if (namespaces == null || !namespaces.isAlive()) {
            namespaces = new NodeNamespaces(Namespaces.createBrokerCommand(List.of()));
        }
        return namespaces;
    }

    /** The process keeps its pid and its user, and gains no capability. */
    static ProcessSpec enterNamespace(ProcessSpec spec, NodeNamespace namespace) {
        // The manifest may replace PATH.
        List<String> command = new ArrayList<>(List.of("/usr/bin/nsenter", "--net=" + namespace.getFile()));
        if (!Namespaces.IS_ROOT) {
            command.addAll(List.of("--user=" + namespace.getOwnerFile(), "--preserve-credentials"));
        }
        command.add("--");
        command.addAll(spec.command());
        return new ProcessSpec(
                command, spec.environment(), spec.workingDirectory(), spec.logFile(), spec.maxLogBytes());
    }
}
