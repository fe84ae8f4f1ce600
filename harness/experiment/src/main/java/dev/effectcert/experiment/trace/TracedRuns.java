package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Selects the runs of one trace. A stall can hide a message, and a point that one run lacks gets no experiment. Not thread-safe. */
public final class TracedRuns {
    private static final int RUN_COUNT = 3;
    private static final int MAX_FAILURE_COUNT = 2;
    private static final int MAX_LAB_NOISE_COUNT = 5;
    /** A host may stall in every run, as a consequence of the fault. Further such runs count. */
    private static final int MAX_ENGINE_NOISE_COUNT = 2;

    private final List<List<Observation>> runs = new ArrayList<>();
    private int failureCount;
    private int labNoiseCount;
    private int engineNoiseCount;

    public void addRun(List<Observation> run, boolean hasSucceeded, Optional<Status> noise) {
        if (noise.equals(Optional.of(Status.LAB_NOISE))) {
            labNoiseCount++;
        } else if (!hasSucceeded) {
            failureCount++;
        } else if (noise.isPresent() && engineNoiseCount < MAX_ENGINE_NOISE_COUNT) {
            engineNoiseCount++;
        } else {
            runs.add(run);
        }
    }

    public boolean needsRun() {
        return !isComplete() && findFailure().isEmpty() && labNoiseCount <= MAX_LAB_NOISE_COUNT;
    }

    public boolean isComplete() {
        return runs.size() == RUN_COUNT;
    }

    /** Returns why the engine has no trace. It is empty if only the lab has prevented one. */
    public Optional<String> findFailure() {
        return failureCount > MAX_FAILURE_COUNT
                ? Optional.of("only %d of %d workflows reached their points and completed"
                        .formatted(runs.size(), runs.size() + failureCount))
                : Optional.empty();
    }

    public List<List<Observation>> listRuns() {
        return List.copyOf(runs);
    }
}
