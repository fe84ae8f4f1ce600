package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.cell.api.CellWorkflow;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** Chooses ever older workflows to submit again, since an engine that archives or purges one may forget its id. Not thread-safe. */
final class ResubmissionQueue {
    private static final int WORKFLOWS_PER_RESUBMISSION = 4;

    private final Queue<CellWorkflow> workflows = new ArrayDeque<>();
    private int pollCount;

    void addCompletedWorkflow(CellWorkflow workflow) {
        workflows.add(workflow);
    }

    /** Returns no workflow twice, because a submission may restart its retention period. */
    Optional<CellWorkflow> pollDueWorkflow() {
        return ++pollCount % WORKFLOWS_PER_RESUBMISSION == 0 ? Optional.ofNullable(workflows.poll()) : Optional.empty();
    }
}
