package dev.effectcert.plan.experiment;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Values experiments by the known defects that others of their class have exposed. Nothing here depends on an engine: a <i>class</i>
 * is an experiment without the shapes of its messages, and a <i>family</i> holds the classes with one kind of workflow, first action
 * and number of faults. journal/pull-request-profile.md has the derivation.
 */
public final class ExperimentRanking {
    /** What one defect of a family, or one unknown defect, adds to the value of its first experiment. */
    private static final double FAMILY_SHARE = 1.0 / 16;

    private static final String FAMILY_SEPARATOR = " | ";

    private final Map<String, Double> defectsByClass;
    private final Map<String, Double> defectsByFamily = new HashMap<>();

    /** {@code defectsByClass} maps a result of {@link #formatClass} to the number of defects that the class has exposed. */
    private ExperimentRanking(Map<String, Double> defectsByClass) {
        this.defectsByClass = defectsByClass;
        defectsByClass.forEach((name, defectCount) ->
                defectsByFamily.merge(name.substring(0, name.indexOf(FAMILY_SEPARATOR)), defectCount, Double::sum));
    }

    public static ExperimentRanking loadBuiltIn() {
        try (InputStream input =
                Objects.requireNonNull(ExperimentRanking.class.getResourceAsStream("exposed-defects.tsv"))) {
            Map<String, Double> defectsByClass = new LinkedHashMap<>();
            new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split("\t", 2))
                    .forEach(fields -> defectsByClass.put(fields[1], Double.valueOf(fields[0])));
            return new ExperimentRanking(defectsByClass);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Returns the number of defects that each of {@code experiments} is expected to expose, in their order. A defect of a class is at
     * any one of its members, so they share its count. Within a family, the k-th in a seeded order adds 1/k of what the first does.
     */
    public Map<Experiment, Double> computeValues(List<Experiment> experiments, long seed) {
        Map<Experiment, String> classes =
                experiments.stream().collect(Collectors.toMap(Function.identity(), ExperimentRanking::formatClass));
        Map<String, Long> classSizes =
                classes.values().stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Map<Experiment, Double> values = new LinkedHashMap<>();
        for (Experiment experiment : experiments) {
            String name = Objects.requireNonNull(classes.get(experiment));
            values.put(
                    experiment, defectsByClass.getOrDefault(name, 0.0) / Objects.requireNonNull(classSizes.get(name)));
        }
        Map<String, Integer> memberCounts = new HashMap<>();
        for (Experiment experiment : shuffleExperiments(experiments, seed)) {
            String family = formatFamily(experiment);
            int position = memberCounts.merge(family, 1, Integer::sum);
            double familyValue = FAMILY_SHARE * (1 + defectsByFamily.getOrDefault(family, 0.0));
            values.merge(
                    experiment, familyValue / position / experiment.injections().size(), Double::sum);
        }
        return values;
    }

    /** Each experiment has a draw of its own, so one further message in a trace moves the others by at most its own experiments. */
    private static List<Experiment> shuffleExperiments(List<Experiment> experiments, long seed) {
        return experiments.stream()
                .map(experiment -> Map.entry(
                        new SplittableRandom(
                                        seed + experiment.describeExperiment().hashCode())
                                .nextLong(),
                        experiment))
                .sorted(Map.Entry.comparingByKey(Comparator.naturalOrder()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** A settled step only makes the same fault easier to judge, so it does not change the class. */
    public static String formatClass(Experiment experiment) {
        Precondition precondition =
                experiment.precondition() == Precondition.SETTLED_STEP ? Precondition.NONE : experiment.precondition();
        return String.join(
                FAMILY_SEPARATOR,
                formatFamily(experiment),
                experiment.workflow().describeShape() + precondition.getSuffix(),
                experiment.injections().stream()
                        .map(ExperimentRanking::formatInjection)
                        .collect(Collectors.joining(", ")));
    }

    private static String formatInjection(Injection injection) {
        Point point = injection.point();
        return point.kind() + "-" + point.step() + " " + injection.action() + " " + injection.release();
    }

    private static String formatFamily(Experiment experiment) {
        WorkflowShape workflow = experiment.workflow();
        String kind = workflow.hasChild()
                ? "CHILD"
                : workflow.branched() ? "BRANCHES" : Objects.toString(workflow.waitKind(), "STEPS");
        return kind + " " + experiment.injections().getFirst().action() + " "
                + experiment.injections().size() + (experiment.hasPowerLoss() ? " POWER_LOSS" : "");
    }
}
