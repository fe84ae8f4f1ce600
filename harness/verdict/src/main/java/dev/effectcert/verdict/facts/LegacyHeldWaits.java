package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RunEvent.HeldRequestsExcluded;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** Finds the waits that an experiment's hold caused, in the records of agents without {@link HeldRequestsExcluded}. */
final class LegacyHeldWaits {
    private final List<Recorded<MessageHeld>> holds;
    private final long stallNs;

    LegacyHeldWaits(RunLog log, long stallNs) {
        this.stallNs = stallNs;
        holds = log.listEvents(MessageHeld.class).stream()
                .filter(hold -> log.listEvents(HeldRequestsExcluded.class, hold.getAgent())
                        .isEmpty())
                .toList();
    }

    /** Returns whether {@code wait} is that of a held request. */
    boolean isHeld(Recorded<ServiceDelayed> wait) {
        String request = wait.event().request();
        return streamEnclosingHolds(wait)
                .anyMatch(hold -> hold.event().shape().equals(request)
                        || (beginsWithHold(wait, hold)
                                && isShapeOfCommand(hold.event().shape(), request)));
    }

    /** Returns whether {@code wait} can be that of a held request, or of one behind it. */
    boolean mayBeHeld(Recorded<ServiceDelayed> wait) {
        return streamEnclosingHolds(wait)
                .anyMatch(hold -> beginsWithHold(wait, hold) || hold.event().blockedMessageCount() > 0);
    }

    private Stream<Recorded<MessageHeld>> streamEnclosingHolds(Recorded<ServiceDelayed> wait) {
        return holds.stream().filter(hold -> {
            TimeRange period = new TimeRange(getStartNs(hold), hold.timeNs()).addMargin(stallNs);
            return hold.event().sender().equals(wait.event().sender())
                    && period.containsTime(wait.timeNs() - wait.event().durationNs())
                    && period.containsTime(wait.timeNs());
        });
    }

    private boolean beginsWithHold(Recorded<ServiceDelayed> wait, Recorded<MessageHeld> hold) {
        return hold.event().fromHost()
                && Math.abs(wait.timeNs() - wait.event().longestWaitNs() - getStartNs(hold))
                        <= stallNs / Fact.RECORD_DELAY_DIVISOR;
    }

    /** A wait's shape is only the statement, command or route with which the message's shape begins, except in Redis. */
    private static boolean isShapeOfCommand(String messageShape, String waitShape) {
        return messageShape.startsWith(
                switch (waitShape) {
                    case "EVALSHA", "EVAL_RO", "EVALSHA_RO" -> "EVAL";
                    case "EXEC", "DISCARD" -> "MULTI";
                    default -> waitShape;
                });
    }

    private static long getStartNs(Recorded<MessageHeld> hold) {
        return hold.timeNs() - hold.event().durationNs();
    }
}
