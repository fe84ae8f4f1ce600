package dev.effectcert.plan.experiment;

/** One fault of an experiment. */
public record Injection(Point point, ActionKind action, Release release) {
    /** Returns an imperative clause without the point, such as "pause the host until the workflow is complete". */
    public String describeAction() {
        return action.describeAction() + release.getSuffix();
    }

    public String describeInjection() {
        return point.describePoint() + ", " + describeAction();
    }
}
