package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.interpreter.Approach.Start;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The events of one fault-free workflow whose gates are not held, in order. They show the {@link Approach} to each point. */
final class DryRun implements Siblings {
    private record TimedEvent(List<Point> points, long timeNs) {}

    private final WorkflowShape shape;
    private final Recorder clock;
    private final Duration slowTime;
    private final List<TimedEvent> events = new ArrayList<>();

    /** A point that comes more than {@code slowTime} after its start is slow. */
    DryRun(WorkflowShape shape, Recorder clock, Duration slowTime) {
        this.shape = shape;
        this.clock = clock;
        this.slowTime = slowTime;
    }

    @Override
    public synchronized void observeEvent(List<Point> points) {
        events.add(new TimedEvent(points, clock.getTimeNs()));
    }

    synchronized boolean hasSlowPoint() {
        return events.stream()
                .map(event -> event.points().getFirst())
                .anyMatch(point -> point.kind().isMessage()
                        && point.filter() == Point.Filter.NAMES_WORKFLOW
                        && findApproach(point).isSlow());
    }

    /** {@code point} must be a message. */
    synchronized Approach findApproach(Point point) {
        Start start = Start.SUBMISSION;
        long startNs = 0;
        int requestCount = 0;
        for (TimedEvent event : events) {
            Point first = event.points().getFirst();
            if (first.kind() == Point.Kind.REQUEST && first.filter() == Point.Filter.NAMES_WORKFLOW) {
                requestCount++;
            }
            if (event.points().stream().anyMatch(point::matchesEvent)) {
                return new Approach(point, start, requestCount, event.timeNs() - startNs > slowTime.toNanos());
            }
            Start nextStart = switch (first.kind()) {
                case SUBMISSION -> Start.SUBMISSION;
                case GATE -> Start.GATE;
                case EFFECT -> Start.ACK;
                default -> null;
            };
            if (nextStart != null) {
                start = nextStart;
                startNs = event.timeNs();
                requestCount = 0;
            }
        }
        // Such a message is a heartbeat, unless no step follows.
        return new Approach(point, point.step() < shape.stepCount() ? Start.GATE : Start.ACK, 1, /* isSlow= */ false);
    }
}
