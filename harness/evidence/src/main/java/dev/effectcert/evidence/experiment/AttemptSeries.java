package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Experiment;
import java.util.Collections;
import java.util.List;

/**
 * Defines when attempts cover an experiment, for the agent and the judge alike.
 *
 * @param statuses those of the attempts that {@link ExperimentAttempt#isCounted count}, in order
 */
public record AttemptSeries(Experiment experiment, List<Status> statuses) {
    public boolean hasLanded() {
        return statuses.contains(Status.LANDED);
    }

    /** Returns whether an attempt landed, or enough attempts showed that the action has nothing to act on. */
    public boolean isCovered() {
        return hasLanded()
                || Collections.frequency(statuses, Status.INAPPLICABLE) >= ExperimentAttempt.MIN_INAPPLICABLE_COUNT;
    }

    /** Returns whether it never started, or noise has left it too few attempts. */
    public boolean lacksUndisturbedAttempt() {
        long undisturbedCount = statuses.stream()
                .filter(status -> !isDisturbed(experiment, status))
                .count();
        return !hasLanded()
                && undisturbedCount < Math.clamp(statuses.size(), 1, ExperimentAttempt.MIN_UNDISTURBED_COUNT);
    }

    /** The library that shifts clocks can itself make a correct engine stall. */
    public static boolean isDisturbed(Experiment experiment, Status status) {
        return status.isDisturbed()
                && (status != Status.ENGINE_NOISE
                        || experiment.findClockAction().isEmpty());
    }
}
