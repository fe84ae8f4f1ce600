package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Members;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.TaskScope;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies the faults of members, in a cell or in the main deployment. Thread-safe. */
public record MemberFaultInjector(Deployment deployment, FaultLog log, TaskScope tasks) {
    /** Chooses the target of {@code fault} by its role. {@code host} got the workflow at which it is anchored. */
    Optional<ActiveFault> injectLoadFault(Fault fault, int host) {
        Members members = deployment.getMembers();
        // The crash of an unreplicated service would leave doubt about every host's pool for the rest of the load.
        Optional<NodeId> member = fault.role() == Fault.Role.STANDBY_MEMBER
                ? members.chooseStandbyMember(fault.id(), fault.kind().endsProcess())
                : Optional.of(members.chooseServingMember(host));
        if (member.isEmpty()) {
            log.skipFault(fault.id(), SkipReason.TARGET_UNAVAILABLE);
        }
        return member.flatMap(target -> injectFault(fault, target, null));
    }

    /**
     * Returns empty if {@code fault} was skipped.
     *
     * @param member null for a hold of the links between all members
     * @param backend if not null, a hold covers only its internal links
     */
    public Optional<ActiveFault> injectFault(Fault fault, @Nullable NodeId member, @Nullable Backend backend) {
        // A member may exit upon its isolation, and is then restarted at once.
        List<Service> targets = member == null || fault.kind() == Fault.Kind.PARTITION
                ? List.of()
                : List.of(deployment.getMember(member));
        if (!log.startFault(fault.id(), targets, () -> Optional.of(new FaultStarted(fault.id(), List.of(), member)))) {
            return Optional.empty();
        }
        AppliedFault applied = AppliedFault.applyToMembers(fault, member, backend, deployment);
        return Optional.of(new ActiveFault(fault, targets, List.of(applied), /* wasAnchorHeld= */ false, log, tasks));
    }
}
