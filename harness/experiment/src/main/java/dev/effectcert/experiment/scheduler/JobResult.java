package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Trace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a job ended.
 *
 * @param status of the attempt; for a trace, {@code LANDED} exactly if there is a {@code trace}
 * @param duration zero if this result corrects an earlier one
 */
public record JobResult(Job job, Status status, @Nullable Trace trace, Duration duration) {}
