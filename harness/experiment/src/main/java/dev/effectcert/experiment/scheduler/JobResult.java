package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Trace;
import org.jspecify.annotations.Nullable;

/**
 * How a job ended.
 *
 * @param status of the attempt; for a trace, {@code LANDED} exactly if there is a {@code trace}
 */
public record JobResult(Status status, @Nullable Trace trace) {}
