package dev.effectcert.report.text;

import static dev.effectcert.report.text.Formats.formatNanos;
import static dev.effectcert.report.text.Formats.quoteText;

import dev.effectcert.evidence.event.StoreErrorEvent;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.report.text.StepEvent.Kind;

/** Describes the error replies that a host received. */
final class StoreErrorDescriber {
    private StoreErrorDescriber() {}

    static EventText describeError(StoreErrorEvent event) {
        String description = switch (event) {
            case RequestRejected rejection ->
                "the harness answered " + describeReply(rejection.reply()) + ", and the store did not apply it";
            case RequestFailed failure ->
                "service " + failure.reply().target().service() + " answered " + describeReply(failure.reply());
            case RejectionsEnded end ->
                "the harness stopped answering its requests"
                        + (end.request() == null ? "" : " " + quoteText(end.request())) + " with errors, after "
                        + formatNanos(end.durationNs());
        };
        return new EventText(
                event.sender(), Kind.FAULT, event instanceof RejectionsEnded ? "healed" : "error", description);
    }

    private static String describeReply(ErrorReply reply) {
        return "its request " + quoteText(reply.request()) + " with the error " + reply.code();
    }
}
