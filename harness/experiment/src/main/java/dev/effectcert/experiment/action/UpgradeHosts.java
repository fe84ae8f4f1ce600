package dev.effectcert.experiment.action;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Point;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Stops or crashes hosts, and starts them again as the new build. */
final class UpgradeHosts implements Action {
    private final Action stop;

    /** Before the submission no step keeps a host draining, and the workflow is to meet the upgraded host. */
    private final boolean awaitsRestart;

    UpgradeHosts(ActionContext context, Fault.Kind kind, IntPredicate isTarget) {
        IntStream.range(0, context.cell().getHostCount()).filter(isTarget).forEach(context.cell()::deployNewBuild);
        stop = new FaultOnHosts(context, kind, isTarget);
        awaitsRestart = context.point().equals(Point.SUBMISSION);
    }

    @Override
    public Status confirmAction() {
        Status status = stop.confirmAction();
        return status == Status.APPLIED && awaitsRestart && !stop.healAction() ? Status.PENDING : status;
    }

    @Override
    public boolean healAction() {
        return stop.healAction();
    }
}
