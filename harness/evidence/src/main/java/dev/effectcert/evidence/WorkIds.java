package dev.effectcert.evidence;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.util.List;

/** The ids of work items, by which the judge finds an item in the evidence of its task. */
public final class WorkIds {
    public static final String MAIN = "main";

    private WorkIds() {}

    public static String forExperiment(Experiment experiment) {
        return experiment.computeId();
    }

    /** Its result counts only the attempts whose hosts kept running. */
    public static String forRestaging(Experiment experiment) {
        return "restaging-" + experiment.computeId();
    }

    /** The judge has no result for this id, but one for each of the {@code experiments}. */
    public static String forBatch(List<Experiment> experiments) {
        String digest = Sha256.digestBytes(Json.encode(experiments));
        return "batch-" + digest.substring(digest.length() - 12);
    }

    public static String forTrace(Experiment base) {
        return "trace-" + base.computeId();
    }
}
