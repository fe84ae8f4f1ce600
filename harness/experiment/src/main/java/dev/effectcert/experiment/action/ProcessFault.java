package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.experiment.cell.api.CellFault;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A crash, stop, pause or partition, which the cell applies and records. */
record ProcessFault(CellFault fault, boolean holdsOwners) implements Action {
    ProcessFault(CellFault fault) {
        this(fault, true);
    }

    @Override
    public Status confirmAction() {
        CompletableFuture<Boolean> application = fault.getApplication();
        if (!application.isDone()) {
            return Status.PENDING;
        }
        return application.join() ? Status.APPLIED : Status.FAILED;
    }

    @Override
    public boolean isReverted() {
        return fault.isReverted();
    }

    @Override
    public List<Event> listEvents() {
        return List.of(new FaultDeclared(fault.getFault()));
    }

    @Override
    public boolean healAction() {
        // getNow throws if the target did not start again.
        return fault.healFault().thenApply(_ -> true).getNow(false);
    }
}
