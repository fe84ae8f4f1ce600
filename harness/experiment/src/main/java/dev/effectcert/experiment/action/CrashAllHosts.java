package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.Cell;
import dev.effectcert.experiment.cell.HostFault;
import dev.effectcert.plan.Fault;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Crashes every available host at once, so that only the services know of a wait. */
final class CrashAllHosts implements Action {
    private final List<ProcessFault> crashes;

    CrashAllHosts(ActionContext context) {
        Cell cell = context.cell();
        crashes = IntStream.range(0, cell.getHostCount())
                .filter(cell::isHostAvailable)
                .mapToObj(host -> new ProcessFault(cell.injectFault(
                        new HostFault(Fault.Kind.CRASH, host, Fault.Anchor.WORKFLOW_STARTED, context.getStep(), null))))
                .toList();
    }

    @Override
    public Status confirmAction() {
        Set<Status> statuses = crashes.stream().map(Action::confirmAction).collect(Collectors.toSet());
        if (statuses.contains(Status.PENDING)) {
            return Status.PENDING;
        }
        return statuses.equals(Set.of(Status.APPLIED)) ? Status.APPLIED : Status.FAILED;
    }

    @Override
    public boolean healAction() {
        // No short circuit, so that the hosts start together.
        return crashes.stream().map(Action::healAction).reduce(true, Boolean::logicalAnd);
    }
}
