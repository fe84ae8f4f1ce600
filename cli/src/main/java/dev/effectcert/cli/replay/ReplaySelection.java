package dev.effectcert.cli.replay;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.experiment.ExperimentResult;
import dev.effectcert.verdict.experiment.ExperimentShrinker;
import dev.effectcert.verdict.experiment.JudgedCells;
import java.util.List;

/**
 * The experiments that reproduce a finding.
 *
 * @param experiments to be tried in order until one fails; empty if only the whole run reproduces the finding
 * @param explanation whole lines that say why these were chosen
 */
record ReplaySelection(List<Experiment> experiments, String explanation) {
    static ReplaySelection selectForFinding(Finding finding, JudgedCells cells) {
        String name = "%s (%s)".formatted(finding.id(), finding.reason().getCode());
        Experiment smallest = ExperimentShrinker.findSmallest(finding, cells).orElse(null);
        if (smallest == null) {
            return new ReplaySelection(
                    List.of(),
                    "No experiment has the reason of %s, so only the whole run reproduces it:\n".formatted(name));
        }
        ExperimentResult original = cells.findExperiment(finding).orElse(null);
        if (original == null) {
            return new ReplaySelection(
                    List.of(smallest),
                    "%s is not from an experiment, but experiment %s has the same reason.\n"
                            .formatted(name, smallest.computeId()));
        }
        if (original.experiment().equals(smallest)) {
            return new ReplaySelection(List.of(smallest), "");
        }
        return new ReplaySelection(
                List.of(smallest, original.experiment()),
                "%s is from experiment %s, which shrinks to experiment %s.\n"
                        .formatted(name, finding.experiment(), smallest.computeId()));
    }
}
