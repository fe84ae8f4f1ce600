package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Experiment;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt relates to its siblings, the other experiments of its batch.
 *
 * @param index that of the attempt's own experiment in {@code experiments}
 * @param workflow the one under test, or null if the cell ended before its declaration
 * @param siblingFaults the records of the faults in the batch that were not this experiment's own
 */
public record BatchPosition(
        List<Experiment> experiments, int index, @Nullable PlannedWorkflow workflow, Set<RecordId> siblingFaults) {}
