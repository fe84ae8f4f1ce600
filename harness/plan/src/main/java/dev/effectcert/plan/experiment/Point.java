package dev.effectcert.plan.experiment;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * An event in the life of a workflow, at its first occurrence after the experiment's previous fault.
 *
 * @param step for a message, the number of steps with an effect so far; otherwise the index of the step
 * @param shape for a message, the shape of its request; otherwise empty
 * @param filter tells the workflow's messages from others of the same shape
 * @param variant numbers the workflow's requests of this step and shape, other than heartbeats, from 2, or is a digest of a
 *     value that tells one apart; null matches any
 */
public record Point(
        Kind kind,
        int step,
        String shape,
        Filter filter,
        @Nullable Integer variant) {
    public static final Point SUBMISSION = atStep(Kind.SUBMISSION, 0);
    public static final Point CLAIM = atStep(Kind.CLAIM, 0);
    public static final Point WAIT = atStep(Kind.WAIT, 0);
    public static final Point WAIT_END = atStep(Kind.WAIT_END, 0);
    public static final Point COMPLETION = atStep(Kind.COMPLETION, 0);
    public static final Point PREVIOUS_FAULT = atStep(Kind.PREVIOUS_FAULT, 0);
    public static final Comparator<Point> ORDER_WITHOUT_FILTER = Comparator.comparingInt(Point::step)
            .thenComparing(Point::shape)
            .thenComparing(Point::variant, Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(Point::kind);

    public enum Kind {
        /** The workflow is about to be submitted. */
        SUBMISSION,
        REQUEST,
        REPLY,
        /** A message to a host that answers no request. */
        PUSH,
        /** An executor is about to claim a dispatched step. */
        CLAIM,
        GATE,
        /** The gateway has read an attempt, and can still refuse it. */
        ATTEMPT,
        /** The effect is stored, and its ack is not yet sent. */
        EFFECT,
        /** The ack has been sent, and a reply of a service or a peer is on its way to the host. */
        ACK,
        /** The effect is older than a lease, and the next step awaits its timer, its signal or its tick. */
        WAIT,
        /** Later in that wait: the timer or the tick is about to be due, or the signal to be sent. */
        WAIT_END,
        /** A status response has shown the workflow complete. */
        COMPLETION,
        /** The previous fault has just been applied. */
        PREVIOUS_FAULT;

        public boolean isMessage() {
            return this == REQUEST || this == REPLY || this == PUSH;
        }
    }

    public enum Filter {
        /** The message, or an earlier one of its transaction, contains the workflow's id. */
        NAMES_WORKFLOW,
        /** The message, or an earlier one of its transaction, is a reply with rows. */
        HAS_ROWS,
        ANY
    }

    public Point(Kind kind, int step, String shape, Filter filter) {
        this(kind, step, shape, filter, null);
    }

    /** Returns a point that is not a message. */
    public static Point atStep(Kind kind, int step) {
        return new Point(kind, step, "", Filter.ANY);
    }

    public Point withShape(String otherShape) {
        return new Point(kind, step, otherShape, filter, variant);
    }

    /** Returns whether {@code event} is this point, whose shape may be a {@link ShapePatterns pattern}. */
    public boolean matchesEvent(Point event) {
        return equals(event.withShape(shape)) && ShapePatterns.matchesShape(shape, event.shape());
    }

    /** Returns the last step whose gate is certain to have been entered at this point. */
    public int computeLatestGate() {
        return kind.isMessage() ? step - 1 : step;
    }

    /** Returns a clause, such as "at the gate of step 1". */
    public String describePoint() {
        String message = "\"" + shape + "\"" + (variant == null ? "" : " (variant " + variant + ")") + " after " + step
                + (step == 1 ? " effect" : " effects");
        return switch (kind) {
            case SUBMISSION -> "before the submission";
            case REQUEST -> "at the request " + message;
            case REPLY -> "at the reply to " + message;
            case PUSH -> "at the pushed message " + message;
            case CLAIM -> "before the claim of step " + step;
            case GATE -> "at the gate of step " + step;
            case ATTEMPT -> "at an attempt of step " + step;
            case EFFECT -> "between the effect of step " + step + " and its ack";
            case ACK -> "at the first reply after the ack of step " + step;
            case WAIT -> "in the wait after step " + step;
            case WAIT_END -> "just before the wait after step " + step + " ends";
            case COMPLETION -> "after completion";
            case PREVIOUS_FAULT -> "at once";
        };
    }
}
