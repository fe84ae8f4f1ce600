package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.registry.RegistryClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that a successor cannot read from the agents. Once a run has a checkpoint it is never assigned again,
 * so an agent that restarted and lost the run is treated as dead.
 *
 * @param abortCause non-null once the run is being aborted
 */
record Checkpoint(Progress.@Nullable Failure abortCause) {
    private static final String KEY_PREFIX = "checkpoint/";
    private static final DocumentFormat<Checkpoint> FORMAT = new DocumentFormat<>(Checkpoint.class, 1);

    static Optional<Checkpoint> loadFrom(RegistryClient registry, String runId) {
        return FORMAT.loadValue(registry, KEY_PREFIX + runId);
    }

    void storeIn(RegistryClient registry, long epoch, String runId) {
        FORMAT.replaceValue(registry, epoch, KEY_PREFIX + runId, this);
    }
}
