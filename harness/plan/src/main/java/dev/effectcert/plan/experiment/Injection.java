package dev.effectcert.plan.experiment;

import dev.effectcert.plan.topology.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * One fault of an experiment.
 *
 * @param member the target of a fault of one member; null for the member that serves the host at the point
 */
public record Injection(
        Point point,
        ActionKind action,
        Release release,
        @Nullable NodeId member) {
    public Injection(Point point, ActionKind action, Release release) {
        this(point, action, release, null);
    }

    /** Returns an imperative clause without the point, such as "pause the host until the workflow is complete". */
    public String describeAction() {
        String clause = action.describeAction() + release.getSuffix();
        return member == null
                ? clause
                : clause.replace("the serving member", "member " + member.index() + " of " + member.service());
    }

    public String describeInjection() {
        return point.describePoint() + ", " + describeAction();
    }
}
