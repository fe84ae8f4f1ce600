package dev.effectcert.plan.experiment;

/** The state that an experiment sets up before its first fault. */
public enum Precondition {
    NONE(""),
    /** The workflow awaits a dispatch, and its first step is dispatched to one host after another until the second begins. */
    CONTENDED(" whose first step is dispatched to each host in turn"),
    /** The last gate before the point is held for longer than a lease, which settles the steps before it. */
    SETTLED_STEP(" with a settled step"),
    /** Each of two parallel branches is held at its gate until the other has entered its own. */
    BRANCHES_AT_GATES(" that wait at their gates together"),
    /** Other workflows wait at their gates throughout, one on each host that takes one. */
    SECOND_WORKFLOW(" beside a second workflow that waits at its gate"),
    /** Other workflows are submitted at the same moment and are not held, so that one poll can claim them with it. */
    BURST(" that is submitted in a burst of others"),
    /** The hosts are idle at the first fault. The workflow is submitted only once the faults before its first gate are applied. */
    LATE_SUBMISSION(" that is submitted after the first faults");

    private final String suffix;

    Precondition(String suffix) {
        this.suffix = suffix;
    }

    public String getSuffix() {
        return suffix;
    }
}
