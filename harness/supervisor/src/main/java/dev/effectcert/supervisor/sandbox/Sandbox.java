package dev.effectcert.supervisor.sandbox;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.supervisor.sandbox.network.NodeNamespace;
import dev.effectcert.supervisor.sandbox.network.NodeNamespaces;
import dev.effectcert.transport.Network;
import dev.effectcert.transport.TrafficLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The environment of one run's hosts and services on this agent. The default methods confine nothing. Thread-safe. */
public interface Sandbox extends AutoCloseable {
    Sandbox UNCONFINED = new Sandbox() {};

    /** Returns a spec that runs the command of {@code spec} in the sandbox, and in {@code image} unless that is null, with write access to {@code directories}. */
    default ProcessSpec confineProcess(ProcessSpec spec, @Nullable String image, List<Path> directories)
            throws IOException {
        return confineProcess(spec, image, directories, null);
    }

    /** Also runs the command in {@code namespace} unless that is null, which must come from {@link #getNodeNamespaces}. */
    default ProcessSpec confineProcess(
            ProcessSpec spec, @Nullable String image, List<Path> directories, @Nullable NodeNamespace namespace)
            throws IOException {
        return namespace == null ? spec : UnconfinedNamespaces.enterNamespace(spec, namespace);
    }

    /** Returns the source of network namespaces for single nodes, which the first call starts. */
    default NodeNamespaces getNodeNamespaces() throws IOException {
        return UnconfinedNamespaces.getNamespaces();
    }

    /** Returns a mutable map of the general variables, such as PATH and HOME. */
    default Map<String, String> createBaseEnvironment(@Nullable String image) {
        return ProcessSpec.createBaseEnvironment();
    }

    /** Returns the network in which the processes listen and connect. */
    default Network getNetwork() {
        return Network.MACHINE;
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
