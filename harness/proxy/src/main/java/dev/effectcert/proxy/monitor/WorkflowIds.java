package dev.effectcert.proxy.monitor;

/** The form of the workflow ids that engines receive, and that a {@link LinkMonitor} recognizes in their traffic. */
public final class WorkflowIds {
    static final String PREFIX = "workflow-";
    static final int DIGIT_COUNT = 10;

    private WorkflowIds() {}

    /** Ids have a fixed width, so that none is a prefix of another. */
    public static String formatId(int workflow) {
        String digits = Integer.toString(workflow);
        return PREFIX + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
    }
}
