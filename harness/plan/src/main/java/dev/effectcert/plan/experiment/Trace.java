package dev.effectcert.plan.experiment;

import java.util.List;
import java.util.Objects;

/**
 * The points that every one of several runs of {@code base} passed after its last fault.
 *
 * @param base without a fault, its points give the single faults; with one, they are those that the fault reveals
 * @param points sorted, so that equal sets give equal traces
 * @param backgroundPoints those of {@code points} that a periodic task or a new connection may have sent, or that are unreadable, which need not recur in every workflow
 * @param workflowVisible whether a message contained the workflow's id, which TLS prevents
 * @param dispatchDiffers whether a dispatched claim sent a request that no production claim did
 * @param idleShapes the sorted shapes of the replies to hosts that have no workflow; absent before version 0.6.0
 * @param backends the services behind others that can fail over; absent before version 0.6.0
 */
public record Trace(
        Experiment base,
        List<Point> points,
        List<Point> backgroundPoints,
        boolean workflowVisible,
        boolean dispatchDiffers,
        List<String> idleShapes,
        List<Backend> backends) {
    /** It runs once after the trace of the plain workflow, and gives {@code dispatchDiffers}. */
    public static final Experiment DISPATCHED_WORKFLOW = new Experiment(
            WorkflowShape.TWO_STEPS,
            Precondition.NONE,
            List.of(new Injection(Point.COMPLETION, ActionKind.DISPATCH_TO_RIVALS, Release.AT_ONCE)));

    public Trace {
        idleShapes = Objects.requireNonNullElse(idleShapes, List.of());
        backends = Objects.requireNonNullElse(backends, List.of());
    }

    public Trace(
            Experiment base,
            List<Point> points,
            List<Point> backgroundPoints,
            boolean workflowVisible,
            boolean dispatchDiffers,
            List<String> idleShapes) {
        this(base, points, backgroundPoints, workflowVisible, dispatchDiffers, idleShapes, List.of());
    }

    public Trace(
            Experiment base,
            List<Point> points,
            List<Point> backgroundPoints,
            boolean workflowVisible,
            boolean dispatchDiffers) {
        this(base, points, backgroundPoints, workflowVisible, dispatchDiffers, List.of());
    }

    public Trace(Experiment base, List<Point> points, boolean workflowVisible, boolean dispatchDiffers) {
        this(base, points, List.of(), workflowVisible, dispatchDiffers);
    }

    public Trace withBackends(List<Backend> otherBackends) {
        return new Trace(base, points, backgroundPoints, workflowVisible, dispatchDiffers, idleShapes, otherBackends);
    }

    /** Returns whether every run of {@code base} should reach {@code point}. */
    boolean isDeterministic(Point point) {
        return !point.kind().isMessage() || (point.variant() == null && !backgroundPoints.contains(point));
    }
}
