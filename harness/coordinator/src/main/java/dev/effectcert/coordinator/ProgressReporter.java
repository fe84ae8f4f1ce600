package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Sums the agents' counts for a listener. Confined to the run's thread. */
final class ProgressReporter {
    private final Consumer<RunProgress> listener;
    private final ObjLongConsumer<Phase> effectListener;
    private Progress.Counts totals = RunProgress.STARTING.counts();
    private boolean isPublished;

    /** {@code effectListener} gets the phase and the number of effects after each poll of the agents. */
    ProgressReporter(Consumer<RunProgress> listener, ObjLongConsumer<Phase> effectListener) {
        this.effectListener = effectListener;
        this.listener = listener;
    }

    void reportPhase(Phase phase, List<Progress> agents, @Nullable Duration quietRemaining) {
        totals = agents.stream()
                .map(Progress::counts)
                .reduce(Progress.Counts::addCounts)
                .orElseThrow();
        listener.accept(new RunProgress(selectStage(phase), totals, quietRemaining, null));
        effectListener.accept(phase, totals.effects());
    }

    /** Has no effect after {@link #reportPublished}. */
    void reportStage(String stage) {
        if (!isPublished) {
            listener.accept(new RunProgress(stage, totals, null, null));
        }
    }

    void reportPublished(Outcome outcome) {
        isPublished = true;
        listener.accept(RunProgress.createPublished(totals, outcome));
    }

    /** The healing phase lasts until the experiments have ended. */
    private String selectStage(Phase phase) {
        return phase == Phase.HEALING && totals.experiments() != null
                ? "experiments"
                : Json.MAPPER.convertValue(phase, String.class);
    }
}
