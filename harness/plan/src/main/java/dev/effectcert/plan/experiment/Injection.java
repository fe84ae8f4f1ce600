package dev.effectcert.plan.experiment;

import dev.effectcert.plan.topology.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * One fault of an experiment.
 *
 * @param member the target of a fault of one member; null for the member that serves the host at the point
 * @param backend if not null, the fault concerns only this service, and leaves open the links on which it gets the hosts' requests
 */
public record Injection(
        Point point,
        ActionKind action,
        Release release,
        @Nullable NodeId member,
        @Nullable Backend backend) {
    public Injection(Point point, ActionKind action, Release release, @Nullable NodeId member) {
        this(point, action, release, member, null);
    }

    public Injection(Point point, ActionKind action, Release release) {
        this(point, action, release, null);
    }

    /** Returns an imperative clause without the point, such as "pause the host until the workflow is complete". */
    public String describeAction() {
        String clause = action.describeAction() + release.getSuffix();
        if (backend != null) {
            clause = clause.replace("links between members", "links between the members of " + backend.service());
            if (member == null) {
                return clause.replace("the serving member", "the serving member of " + backend.service());
            }
        }
        return member == null
                ? clause
                : clause.replace("the serving member", "member " + member.index() + " of " + member.service());
    }

    public String describeInjection() {
        return point.describePoint() + ", " + describeAction();
    }
}
