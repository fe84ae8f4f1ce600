package dev.effectcert.experiment.cell.api;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import org.jspecify.annotations.Nullable;

/**
 * A fault on one host of a {@link Cell}.
 *
 * @param anchor the request of {@code host} that the caller holds until the fault is applied; {@code WORKFLOW_STARTED} for none
 * @param step the step under test
 * @param partition present for the kind {@code PARTITION}
 */
public record HostFault(
        Fault.Kind kind,
        int host,
        Fault.Anchor anchor,
        int step,
        @Nullable Partition partition) {}
