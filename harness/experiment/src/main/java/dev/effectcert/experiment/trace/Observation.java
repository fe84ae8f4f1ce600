package dev.effectcert.experiment.trace;

import dev.effectcert.plan.experiment.Point;
import dev.effectcert.proxy.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event of a workflow's run.
 *
 * @param points every point that the event matches: for a message, one for each filter that it passes
 * @param message null for an event at the gateway or the client
 * @param faultCount the number of injections that had been applied
 * @param isAccepted whether a host had accepted the submission
 * @param isAtGate whether an execution was waiting at its gate
 */
public record Observation(
        List<Point> points, @Nullable Message message, int faultCount, boolean isAccepted, boolean isAtGate) {
    boolean namesWorkflow() {
        return points.stream().anyMatch(point -> point.filter() == Point.Filter.NAMES_WORKFLOW);
    }
}
