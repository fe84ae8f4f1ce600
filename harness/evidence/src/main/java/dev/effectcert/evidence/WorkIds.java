package dev.effectcert.evidence;

import dev.effectcert.plan.experiment.Experiment;

/** The ids of work items, by which the judge finds an item in the evidence of its task. */
public final class WorkIds {
    public static final String MAIN = "main";

    private WorkIds() {}

    public static String forExperiment(Experiment experiment) {
        return experiment.computeId();
    }

    public static String forTrace(Experiment base) {
        return "trace-" + base.computeId();
    }
}
