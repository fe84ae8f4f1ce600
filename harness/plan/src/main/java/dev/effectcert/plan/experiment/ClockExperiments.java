package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Enumerator.createCrash;
import static dev.effectcert.plan.experiment.Enumerator.createExperiment;
import static dev.effectcert.plan.experiment.WorkflowShape.TWO_STEPS;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;

/**
 * The experiments with a clock fault. No clock explains a repeat, so a skew never accompanies a hold that is
 * meant to end a lease or a {@code stepTimeout}: the skew could end either before the hold has proven it.
 */
final class ClockExperiments {
    private ClockExperiments() {}

    static List<Experiment> listExperiments(Manifest manifest, Trace trace) {
        if (!trace.base().equals(createExperiment(TWO_STEPS))) {
            return List.of();
        }
        Point gate = Point.atStep(Point.Kind.GATE, 0);
        Injection crash = createCrash(manifest, Point.atStep(Point.Kind.EFFECT, 0));
        Injection slowStep = new Injection(gate, ActionKind.HOLD_STEP, Release.AT_ONCE);
        List<Experiment> experiments = new ArrayList<>();
        for (ActionKind action : List.of(ActionKind.SKEW_CLOCK_AHEAD, ActionKind.SKEW_CLOCK_BEHIND)) {
            Injection skew = new Injection(Point.SUBMISSION, action, Release.COMPLETION);
            experiments.add(createExperiment(TWO_STEPS, skew));
            experiments.add(createExperiment(TWO_STEPS, skew, crash));
            if (manifest.timings().stepTimeout() == null) {
                experiments.add(createExperiment(TWO_STEPS, skew, slowStep));
            }
        }
        // A lease ends early if the owner's clock writes it and is behind, or if a rival's clock reads it and is ahead.
        Release hold = manifest.timings().stepTimeout() == null ? Release.PAST_TIMEOUTS : Release.BELOW_STEP_TIMEOUT;
        for (ActionKind action :
                List.of(ActionKind.SKEW_CLOCK_AHEAD, ActionKind.SKEW_CLOCK_BEHIND, ActionKind.SKEW_OTHER_CLOCK_AHEAD)) {
            experiments.add(createExperiment(TWO_STEPS, new Injection(gate, action, hold)));
        }
        // No jump wakes a sleeping thread, but most periodic tasks also run when their host starts.
        Injection restart = new Injection(Point.COMPLETION, ActionKind.RESTART_OTHER_HOST, Release.AT_ONCE);
        for (ActionKind action : List.of(ActionKind.JUMP_WALL_CLOCKS, ActionKind.JUMP_ALL_CLOCKS)) {
            experiments.add(
                    createExperiment(TWO_STEPS, new Injection(Point.COMPLETION, action, Release.AT_ONCE), restart));
        }
        return experiments;
    }
}
