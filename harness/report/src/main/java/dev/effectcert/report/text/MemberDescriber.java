package dev.effectcert.report.text;

import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.MemberEvent;
import dev.effectcert.evidence.event.MemberEvent.BackendDelayed;
import dev.effectcert.evidence.event.MemberEvent.FailoverSuspected;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.text.StepEvent.Kind;
import dev.effectcert.verdict.text.Messages;
import java.util.List;

/** Describes the members of the services, and their faults. */
final class MemberDescriber {
    private final Manifest manifest;

    MemberDescriber(Plan plan) {
        manifest = plan.getManifest();
    }

    EventText describeEvent(MemberEvent event) {
        return switch (event) {
            case MemberServed(NodeId client, NodeId member, int _, Boolean _) ->
                new EventText(
                        List.of(client.namesHost() ? client.index() : StepEvent.SERVICES),
                        Kind.DETAIL,
                        "served",
                        client.namesHost()
                                ? "its link to %s began to carry the workflow's id".formatted(formatNode(member))
                                : "%s sent the workflow's id to %s".formatted(formatNode(client), formatNode(member)));
            case MemberContacted(NodeId client, NodeId member) ->
                new EventText(
                        List.of(StepEvent.SERVICES),
                        Kind.DETAIL,
                        "contacted",
                        "%s began to use %s".formatted(formatNode(client), formatNode(member)));
            case BackendDelayed(long durationNs) ->
                new EventText(
                        List.of(StepEvent.SERVICES),
                        Kind.DETAIL,
                        "waited",
                        "a member had waited %s for another service".formatted(Messages.formatDuration(durationNs)));
            case FailoverSuspected _ ->
                new EventText(
                        List.of(StepEvent.SERVICES),
                        Kind.NEUTRAL,
                        "failover",
                        "the members may have changed their roles");
        };
    }

    /** Returns a clause, such as "service store-0 was paused". */
    String describeFault(Fault fault, FaultStarted start) {
        NodeId member = start.member();
        if (member == null) {
            return "the links between members were held";
        }
        return formatNode(member)
                + switch (fault.kind()) {
                    case PAUSE -> " was paused";
                    case PARTITION -> " was isolated from the other members";
                    default -> " was killed and stayed down";
                };
    }

    /** Returns a name such as "host 3" or "service store-0". */
    String formatNode(NodeId node) {
        if (node.namesHost()) {
            return "host " + node.index();
        }
        return "service "
                + (manifest.hasSeveralMembers() ? new Topology(manifest, 0).formatName(node) : node.service());
    }
}
