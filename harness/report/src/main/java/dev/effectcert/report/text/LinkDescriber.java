package dev.effectcert.report.text;

import static dev.effectcert.report.text.Formats.formatNanos;

import dev.effectcert.evidence.event.LinkEvent;
import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.RetiredEvent;
import dev.effectcert.evidence.event.RetiredEvent.ConnectionClosed;
import dev.effectcert.evidence.event.RetiredEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.RetiredEvent.IdleConnectionLost;
import dev.effectcert.evidence.event.RetiredEvent.LostConnectionDiscarded;
import dev.effectcert.report.text.StepEvent.Kind;

/** Describes what the proxy saw of a host's connections. */
final class LinkDescriber {
    private LinkDescriber() {}

    static EventText describeLink(LinkEvent event, MemberDescriber nodes) {
        return switch (event) {
            case ConnectionEnded end -> new EventText(end.sender(), Kind.FAULT, "closed", describeEnd(end, nodes));
            case ConnectionReopened reopening ->
                new EventText(
                        reopening.sender(),
                        Kind.DETAIL,
                        "reopened",
                        "replaced a reset connection to " + nodes.formatNode(reopening.target()));
            case TrafficEncrypted encryption ->
                new EventText(
                        encryption.sender(),
                        Kind.DETAIL,
                        "encrypted",
                        "encrypted its traffic to " + nodes.formatNode(encryption.target()));
            case FramingLost loss ->
                new EventText(
                        loss.sender(),
                        Kind.DETAIL,
                        "unreadable",
                        "sent traffic that the harness could not read to " + nodes.formatNode(loss.target()));
            case ClaimRaced race ->
                new EventText(
                        race.sender(),
                        Kind.DETAIL,
                        "race",
                        "a rival claimed during the hold of its message " + Formats.quoteText(race.shape()));
            case MessageHoldStarted hold ->
                new EventText(
                        hold.sender(),
                        Kind.DETAIL,
                        "hold",
                        "the harness began to hold its message " + Formats.quoteText(hold.shape()));
        };
    }

    static EventText describeRetired(RetiredEvent event) {
        return switch (event) {
            case ConnectionClosed closed ->
                new EventText(
                        closed.sender(),
                        Kind.FAULT,
                        "closed",
                        "a service or a peer closed "
                                + (closed.requestPending()
                                        ? "a connection with an unanswered request"
                                        : "an idle connection"));
            case ConnectionClosedByHost closed ->
                new EventText(
                        closed.sender(),
                        Kind.FAULT,
                        "closed",
                        "closed a connection that had been open for " + formatNanos(closed.ageNs()));
            case IdleConnectionLost lost ->
                new EventText(
                        lost.sender(), Kind.DETAIL, "closed", "lost an idle connection, which may remain in its pool");
            case LostConnectionDiscarded discarded ->
                new EventText(
                        discarded.sender(), Kind.DETAIL, "discarded", "discarded a connection that had been closed");
        };
    }

    private static String describeEnd(ConnectionEnded end, MemberDescriber nodes) {
        String target = nodes.formatNode(end.target());
        String action = switch (end.initiator()) {
            case HOST -> "closed its connection to " + target;
            case TARGET -> target + " ended its connection";
            case ANNOUNCEMENT -> target + " announced the end of its connection";
            case HARNESS -> "the harness reset its connection to " + target;
        };
        return action
                + switch (end.requestState()) {
                    case IDLE -> ", which was idle";
                    case PENDING -> ", and a request failed";
                    case UNKNOWN -> ", whose last data had no reply";
                };
    }
}
