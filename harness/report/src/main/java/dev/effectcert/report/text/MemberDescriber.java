package dev.effectcert.report.text;

import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.MemberEvent;
import dev.effectcert.evidence.event.MemberEvent.FailoverObserved;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.NodeId;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Topology;
import dev.effectcert.report.text.StepEvent.Kind;
import java.util.List;

/** Describes the members of the services, and their faults. */
final class MemberDescriber {
    private final Topology topology;

    MemberDescriber(Plan plan) {
        topology = new Topology(plan.getManifest(), 0);
    }

    EventText describeEvent(MemberEvent event) {
        return switch (event) {
            case MemberServed(NodeId client, NodeId member, int _) ->
                new EventText(
                        List.of(client.namesHost() ? client.index() : StepEvent.SERVICES),
                        Kind.DETAIL,
                        "served",
                        client.namesHost()
                                ? "its link to %s began to carry the workflow's id".formatted(formatMember(member))
                                : "%s sent the workflow's id to %s"
                                        .formatted(formatMember(client), formatMember(member)));
            case FailoverObserved _ ->
                new EventText(
                        List.of(StepEvent.SERVICES), Kind.NEUTRAL, "failover", "the members have changed their roles");
        };
    }

    /** Returns a clause, such as "service store-0 was paused". */
    String describeFault(Fault fault, FaultStarted start) {
        NodeId member = start.member();
        if (member == null) {
            return "the links between members were held";
        }
        return formatMember(member)
                + switch (fault.kind()) {
                    case PAUSE -> " was paused";
                    case PARTITION -> " was isolated from the other members";
                    default -> " was killed and stayed down";
                };
    }

    private String formatMember(NodeId member) {
        return "service " + topology.formatName(member);
    }
}
