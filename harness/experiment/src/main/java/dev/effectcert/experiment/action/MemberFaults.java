package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.topology.NodeId;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
        return new ProcessFault(
                injectFault(kind, selectTarget(context), context),
                /* holdsOwners= */ injection.release() != Release.RECOVERY_DEADLINE);
    }

    static NodeId selectTarget(ActionContext context) {
        return Objects.requireNonNullElseGet(
                context.injection().member(), () -> getServingMember(context, context.getHost()));
    }

    /** Behind another service, all hosts have the same serving member. */
    static NodeId getServingMember(ActionContext context, int host) {
        Backend backend = context.injection().backend();
        return backend == null
                ? context.cell().getServingMember(host)
                : context.cell().getServingMember(backend);
    }

    static CellFault injectFault(Fault.Kind kind, @Nullable NodeId member, ActionContext context) {
        return context.cell()
                .injectMemberFault(kind, member, context.injection().backend(), context.getStep());
    }

    /** Services that have never connected to each other give a hold nothing to act on, so no lease is waited out. */
    static Action requireLinks(Cell cell, Supplier<Action> factory) {
        return cell.hasMemberLinks() ? factory.get() : new InapplicableAction();
    }

    static Action holdLinks(ActionContext context) {
        return new ProcessFault(injectFault(Fault.Kind.PARTITION, null, context), /* holdsOwners= */ false);
    }
}
