package dev.effectcert.report.text;

import dev.effectcert.evidence.event.PushEvent;
import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.PushEvent.MembersOverlapped;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.report.text.StepEvent.Kind;

/** Describes what the proxy saw of a server that selects the hosts of the steps. */
final class PushDescriber {
    private PushDescriber() {}

    static EventText describePush(PushEvent event) {
        return switch (event) {
            case MembersOverlapped overlap ->
                new EventText(
                        Kind.NEUTRAL,
                        "lockstep",
                        "lockstep round %s released the messages of %s members together"
                                .formatted(overlap.round(), overlap.members().size()));
            case HostCalled call ->
                new EventText(
                        call.sender(), Kind.DETAIL, "called", "got its first call from " + formatMember(call.caller()));
            case CallsInterrupted end ->
                new EventText(
                        end.sender(),
                        Kind.FAULT,
                        "call ended",
                        "the connection of an unfinished call from " + formatMember(end.caller()) + " ended");
        };
    }

    private static String formatMember(NodeId member) {
        return "member " + member.index() + " of " + member.service();
    }
}
