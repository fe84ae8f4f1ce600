package dev.effectcert.supervisor.sandbox;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The environment of one run's hosts and services on this agent. The default methods only separate its nodes. Thread-safe. */
public interface Sandbox extends AutoCloseable {
    Sandbox UNCONFINED = new Sandbox() {};

    /** A host or a member that has namespaces of its own, which must come from {@link #getNodeNamespaces}. */
    record Node(NodeNamespace namespace, NodeDirectories directories) {}

    /** Returns a spec that runs the command of {@code spec} in the sandbox, and in {@code image} and {@code node} unless they are null. */
    default ProcessSpec confineProcess(ProcessSpec spec, @Nullable String image, @Nullable Node node)
            throws IOException {
        return node == null ? spec : UnconfinedNamespaces.enterNamespace(spec, node.directories(), node.namespace());
    }

    /** Returns the path in a node's mount namespace at which a process in {@code image} has {@code directory}. */
    default Path locateDirectory(@Nullable String image, Path directory) {
        return directory;
    }

    /** Returns the source of the namespaces of single nodes. */
    default NodeNamespaces getNodeNamespaces() throws IOException {
        return UnconfinedNamespaces.getNamespaces();
    }

    /** Returns a mutable map of the general variables, such as PATH and HOME. */
    default Map<String, String> createBaseEnvironment(@Nullable String image) {
        return ProcessSpec.createBaseEnvironment();
    }

    /**
     * Blocks until a trial command has run and the images are mounted, which the first call starts.
     *
     * @throws dev.effectcert.protocol.InvalidInputException if an image is malformed
     */
    default void awaitPreparation() {}

    /** Runs {@code readinessWait}. Meanwhile busy threads do not end the run, since {@code startTimeout} bounds their work. */
    default boolean trackStart(BooleanSupplier readinessWait) {
        return readinessWait.getAsBoolean();
    }

    default TrafficLimits getTrafficLimits() {
        return TrafficLimits.UNLIMITED;
    }

    /** Measures resource usage until the sandbox is closed. The handlers are called on the measuring threads. */
    default void startMonitor(Consumer<LimitExceeded> limitHandler, Consumer<RuntimeException> failureHandler) {}

    /** Returns the largest share of a resource limit that was in use at its last measurement. */
    default double getUsageShare() {
        return 0;
    }

    /** Kills every process in the sandbox. Idempotent. */
    @Override
    default void close() {}
}
