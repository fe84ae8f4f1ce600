package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.topology.NodeId;
import java.util.Objects;
import java.util.function.Supplier;

/** Creates the actions on one member of a service, and on the links between members. */
final class MemberFaults {
    private record InapplicableAction() implements Action {
        @Override
        public Status confirmAction() {
            return Status.INAPPLICABLE;
        }

        @Override
        public boolean healAction() {
            return true;
        }
    }

    private MemberFaults() {}

    /** In the longest fault, the owner continues, to show what an isolated member lets it do. */
    static Action applyToMember(Fault.Kind kind, Injection injection, ActionContext context) {
        NodeId member = Objects.requireNonNullElseGet(
                injection.member(), () -> context.cell().getServingMember(context.getHost()));
        CellFault fault = context.cell().injectMemberFault(kind, member, context.getStep());
        return new ProcessFault(fault, /* holdsOwners= */ injection.release() != Release.RECOVERY_DEADLINE);
    }

    /** Services that have never connected to each other give a hold nothing to act on, so no lease is waited out. */
    static Action requireLinks(Cell cell, Supplier<Action> factory) {
        return cell.hasMemberLinks() ? factory.get() : new InapplicableAction();
    }

    static Action holdLinks(ActionContext context) {
        return new ProcessFault(
                context.cell().injectMemberFault(Fault.Kind.PARTITION, null, context.getStep()),
                /* holdsOwners= */ false);
    }
}
