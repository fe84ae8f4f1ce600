package dev.effectcert.cli.selftest;

import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.ExperimentRanking;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Derives the ranking of the profile {@code pull-request} from the known broken engines, and prints for which of them it selects the
 * exposing experiment. It starts no engine. benchmarks/README.md has the commands.
 */
class PullRequestBenchmark {
    private static final Path ROOT = Path.of("../..");
    private static final Path RANKING_FILE =
            ROOT.resolve("harness/plan/src/main/resources/dev/effectcert/plan/experiment/exposed-defects.tsv");
    private static final Pattern HELD_OUT_ENGINES =
            Pattern.compile("blind/third/|bullmq-4\\.18\\.3|db-scheduler-11\\.7|pg-boss-12\\.34\\.0");
    private static final int SEED_COUNT = 3;

    /**
     * One broken engine.
     *
     * @param experiments its exposing experiment, or all that its profile's filter matches in typical traces; empty if a scenario, the
     *     races, the load or an upgrade exposes it, which no budget leaves out
     */
    private record Defect(Expectation expectation, Manifest manifest, List<Experiment> experiments) {
        boolean isHeldOut() {
            return HELD_OUT_ENGINES.matcher(expectation.engine()).find();
        }
    }

    @Test
    void writeRanking() throws IOException {
        Map<String, Double> defectsByClass = new TreeMap<>();
        for (Defect defect : listDefects()) {
            if (!defect.isHeldOut()) {
                defect.experiments()
                        .forEach(experiment -> defectsByClass.merge(
                                ExperimentRanking.formatClass(experiment),
                                1.0 / defect.experiments().size(),
                                Double::sum));
            }
        }
        Files.writeString(
                RANKING_FILE,
                defectsByClass.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .map(entry -> String.format(Locale.ROOT, "%.3f\t%s\n", entry.getValue(), entry.getKey()))
                        .collect(Collectors.joining(
                                "",
                                "# The known defects that each class of experiments exposes. PullRequestBenchmark writes this file.\n",
                                "")));
    }

    @Test
    void printSelectedShares() throws IOException {
        Map<String, List<Double>> sharesByGroup = new TreeMap<>();
        for (Defect defect : listDefects()) {
            double share = defect.experiments().isEmpty()
                    ? 1
                    : LongStream.rangeClosed(1, SEED_COUNT)
                            .mapToDouble(seed -> computeSelectedShare(defect, seed))
                            .average()
                            .orElseThrow();
            if (share < 1) {
                System.out.printf(
                        Locale.ROOT, "%.2f %s%n", share, defect.expectation().getName());
            }
            String group = (defect.isHeldOut() ? "held out" : "ranked")
                    + (defect.experiments().isEmpty() ? ", need no selection" : ", need a selected experiment");
            sharesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(share);
        }
        sharesByGroup.forEach((group, shares) -> System.out.printf(
                Locale.ROOT,
                "%s: %.1f of %d%n",
                group,
                shares.stream().mapToDouble(Double::doubleValue).sum(),
                shares.size()));
    }

    /** A typical trace has other messages than the engine, so one at a message counts by the selected share of its class. */
    private static double computeSelectedShare(Defect defect, long seed) {
        Profile profile = Profiles.load(Profiles.PULL_REQUEST);
        List<Scenario> scenarios = ScenarioCatalog.listScenarios(
                defect.manifest(), profile.faults().stagedRounds());
        BudgetedSelection selection = BudgetedSelection.create(seed, profile, defect.manifest(), scenarios)
                .orElseThrow();
        Set<Experiment> selected = Stream.of(
                        scenarios.stream().map(Scenario::experiment),
                        selection.getInitialExperiments().listAll().stream(),
                        selection.listBases().stream()
                                .map(TypicalTraces::createTrace)
                                .flatMap(trace -> selection.selectFollowUps(trace).listAll().stream()))
                .flatMap(experiments -> experiments)
                .collect(Collectors.toSet());
        Map<String, Double> sharesByClass = selection.collectCandidates(listTypicalTraces(defect.manifest())).stream()
                .collect(Collectors.groupingBy(
                        ExperimentRanking::formatClass,
                        Collectors.averagingInt(experiment -> selected.contains(experiment) ? 1 : 0)));
        return defect.experiments().stream()
                .mapToDouble(experiment -> selected.contains(experiment)
                        ? 1
                        : sharesByClass.getOrDefault(ExperimentRanking.formatClass(experiment), 0.0))
                .average()
                .orElseThrow();
    }

    private static List<Defect> listDefects() throws IOException {
        List<Defect> defects = new ArrayList<>();
        for (String directory : List.of("engines/variants/selftest", "benchmarks/release-check")) {
            Suite suite = new Suite(ROOT.resolve(directory));
            for (Expectation expectation : suite.loadExpectations()) {
                if (expectation.outcome() == Outcome.FAIL) {
                    Manifest manifest = Manifests.load(
                            expectation.isBuiltIn()
                                    ? ROOT.resolve("engines/variants/" + expectation.getName() + ".yaml")
                                    : suite.directory().resolve(expectation.engine()));
                    defects.add(new Defect(expectation, manifest, listExperiments(suite, expectation, manifest)));
                }
            }
        }
        return defects;
    }

    private static List<Experiment> listExperiments(Suite suite, Expectation expectation, Manifest manifest) {
        Optional<Profile.Experiments> settings = Optional.ofNullable(expectation.profile())
                .flatMap(file -> Profiles.load(suite.directory().resolve(file).toString())
                        .findExperiments());
        if (settings.isPresent()) {
            // A filter of gates alone only keeps cells busy, until they submit their old workflows again.
            List<Experiment> matches = enumerateExperiments(manifest).stream()
                    .filter(settings.get().compileFilter())
                    .filter(_ -> !String.valueOf(settings.get().filter()).endsWith("at the gate"))
                    .toList();
            int faultCount = matches.stream()
                    .mapToInt(experiment -> experiment.injections().size())
                    .min()
                    .orElse(0);
            return matches.stream()
                    .filter(experiment -> experiment.injections().size() == faultCount)
                    .toList();
        }
        return suite.loadExperiment(expectation)
                .filter(experiment -> !experiment.hasUpgrade())
                .map(experiment -> listPlannedEquivalents(experiment, manifest))
                .orElse(List.of());
    }

    /** A few stored experiments are of a class that no run plans today. The same actions in the plain workflow then stand for them. */
    private static List<Experiment> listPlannedEquivalents(Experiment stored, Manifest manifest) {
        List<Experiment> planned = enumerateExperiments(manifest);
        String storedClass = ExperimentRanking.formatClass(stored);
        if (EarlierFindings.isApplicable(stored, manifest)
                || planned.stream().map(ExperimentRanking::formatClass).anyMatch(storedClass::equals)) {
            return List.of(stored);
        }
        List<Experiment> equivalents = planned.stream()
                .filter(experiment -> experiment.workflow().equals(WorkflowShape.TWO_STEPS)
                        && experiment.precondition() == stored.precondition()
                        && listActions(experiment).equals(listActions(stored)))
                .toList();
        return equivalents.isEmpty() ? List.of(stored) : equivalents;
    }

    private static List<String> listActions(Experiment experiment) {
        return experiment.injections().stream()
                .map(injection -> injection.point().kind() + " " + injection.action())
                .toList();
    }

    private static List<Experiment> enumerateExperiments(Manifest manifest) {
        return PlannedExperiments.enumerateTraces(manifest, listTypicalTraces(manifest), 1, 1)
                .listAll();
    }

    private static List<Trace> listTypicalTraces(Manifest manifest) {
        return Enumerator.listBases(manifest, 1).stream()
                .map(TypicalTraces::createTrace)
                .toList();
    }
}
