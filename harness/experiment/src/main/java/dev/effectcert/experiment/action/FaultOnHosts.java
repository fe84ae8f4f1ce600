package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.plan.Fault;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Crashes, stops or pauses several hosts at once. */
final class FaultOnHosts implements Action {
    private final List<ProcessFault> faults;

    FaultOnHosts(ActionContext context, Fault.Kind kind, IntPredicate isTarget) {
        Cell cell = context.cell();
        faults = IntStream.range(0, cell.getHostCount())
                .filter(isTarget)
                .mapToObj(host -> new ProcessFault(cell.injectFault(
                        new HostFault(kind, host, Fault.Anchor.WORKFLOW_STARTED, context.getStep(), null))))
                .toList();
    }

    @Override
    public Status confirmAction() {
        Set<Status> statuses = faults.stream().map(Action::confirmAction).collect(Collectors.toSet());
        if (statuses.contains(Status.PENDING)) {
            return Status.PENDING;
        }
        return statuses.equals(Set.of(Status.APPLIED)) ? Status.APPLIED : Status.FAILED;
    }

    @Override
    public List<Event> listEvents() {
        return faults.stream().flatMap(fault -> fault.listEvents().stream()).toList();
    }

    @Override
    public boolean healAction() {
        // No short circuit, so that the hosts continue together.
        return faults.stream().map(Action::healAction).reduce(true, Boolean::logicalAnd);
    }
}
