package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Says which experiments a run has. Every method is a pure function. */
record ExperimentSelector(RunDescription run, List<Scenario> scenarios) {
    /** Lists the required or the optional experiments that need no trace. */
    List<Experiment> listInitialExperiments(boolean isRequired) {
        if (run.replay() != null && isRequired) {
            return List.of(run.replay());
        }
        List<Experiment> untraced =
                isRequired && run.profile().findExperiments().isPresent()
                        ? selectSample(Enumerator.listUntracedExperiments(run.manifest()))
                        : List.of();
        return Stream.concat(
                        scenarios.stream()
                                .filter(scenario -> scenario.required() == isRequired)
                                .map(Scenario::experiment),
                        untraced.stream())
                .toList();
    }

    List<Experiment> listBases() {
        return run.replay() == null && run.profile().findExperiments().isPresent()
                ? Enumerator.listBases(run.manifest(), getSettings().pairsPerFault())
                : List.of();
    }

    List<Experiment> listRequired(Trace trace) {
        return selectSample(Enumerator.listRequired(run.manifest(), trace));
    }

    List<Experiment> listOptional(Trace trace) {
        return selectSample(Enumerator.listOptional(
                run.manifest(), trace, run.seed(), getSettings().pairsPerFault()));
    }

    private List<Experiment> selectSample(List<Experiment> experiments) {
        return experiments.stream()
                .filter(getSettings().compileFilter().and(this::isSampled))
                .toList();
    }

    private boolean isSampled(Experiment experiment) {
        return new SplittableRandom(run.seed() + HexFormat.fromHexDigitsToLong(experiment.computeId())).nextInt(100)
                < getSettings().samplePercent();
    }

    private Profile.Experiments getSettings() {
        return run.profile().findExperiments().orElseThrow();
    }
}
