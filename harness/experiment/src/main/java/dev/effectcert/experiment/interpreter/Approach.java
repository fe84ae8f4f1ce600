package dev.effectcert.experiment.interpreter;

import dev.effectcert.plan.experiment.Point;

/**
 * How a workflow gets to {@code point} from the last event at which it can wait without blocking a connection.
 *
 * @param requestCount the workflow's requests after {@code start}, up to and including that of the point
 * @param isSlow whether a timer or a poll lies in between, so that the harness cannot choose the time of arrival
 */
record Approach(Point point, Start start, int requestCount, boolean isSlow) {
    enum Start {
        /** The workflow can wait at the point itself, or reaches it at once. */
        POINT,
        SUBMISSION,
        GATE,
        ACK
    }

    /**
     * The order in which workflows leave their starts. On a shared connection, a held reply blocks all later replies, and a held request
     * blocks all later requests and so their replies too. A host may pipeline its effects, so a held ack can block later acks as well.
     */
    enum Wave {
        ACKS_BEFORE_REPLIES(25),
        ACKS_BEFORE_REQUESTS(35),
        GATEWAY_POINTS(50),
        /** Those that follow another exchange of their workflow. */
        LATER_REPLIES(60),
        FIRST_REPLIES(80),
        LATER_REQUESTS(85),
        FIRST_REQUESTS(100);

        private final int deadlinePercent;

        Wave(int deadlinePercent) {
            this.deadlinePercent = deadlinePercent;
        }

        /** Returns the share of the parking time after which the next wave starts in any case. */
        int getDeadlinePercent() {
            return deadlinePercent;
        }
    }

    static Approach createWithoutMessage(Point point) {
        boolean isWait = point.kind() == Point.Kind.WAIT;
        return new Approach(point, isWait || point.kind() == Point.Kind.EFFECT ? Start.GATE : Start.POINT, 0, isWait);
    }

    Wave getWave() {
        return switch (point.kind()) {
            case REQUEST -> requestCount > 1 ? Wave.LATER_REQUESTS : Wave.FIRST_REQUESTS;
            case REPLY, PUSH -> requestCount > 1 ? Wave.LATER_REPLIES : Wave.FIRST_REPLIES;
            default -> Wave.GATEWAY_POINTS;
        };
    }

    /** Returns the wave in which the workflow leaves its gate, or is submitted. */
    Wave getFirstWave() {
        if (start != Start.ACK) {
            return getWave();
        }
        return point.kind() == Point.Kind.REQUEST ? Wave.ACKS_BEFORE_REQUESTS : Wave.ACKS_BEFORE_REPLIES;
    }

    /** Returns whether the workflow waits at the gate of {@code step}. An ack can be held only briefly, so its gate comes first. */
    boolean waitsAtGate(int step) {
        return switch (start) {
            case POINT, SUBMISSION -> false;
            case GATE -> point.kind().isMessage() ? step >= point.step() : step == point.step();
            case ACK -> step >= point.computeLatestGate();
        };
    }

    /** Returns whether the point is a message at or after a gate, which every experiment holds for the heartbeat time. */
    boolean isMessageAfterGate() {
        return start == Start.GATE && point.kind().isMessage();
    }
}
