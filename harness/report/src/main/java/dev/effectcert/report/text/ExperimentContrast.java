package dev.effectcert.report.text;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.result.ExperimentResult.Grade;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the experiments that differ from a failing one in one respect and showed no violation. They tell what the defect needs. */
public final class ExperimentContrast {
    private static final int MAX_VARIATIONS = 4;

    /** A lower {@code rank} says more about the defect. */
    private record Variation(int rank, String description) {}

    private ExperimentContrast() {}

    public static List<String> listPassingVariations(Experiment failing, Collection<ExperimentResult> results) {
        return results.stream()
                .flatMap(result -> describeVariation(failing, result.experiment())
                        .filter(_ -> result.hasLanded() && result.getGrade().compareTo(Grade.NOT_LANDED) > 0)
                        .stream())
                .sorted(Comparator.comparingInt(Variation::rank).thenComparing(Variation::description))
                .map(Variation::description)
                .distinct()
                .limit(MAX_VARIATIONS)
                .toList();
    }

    private static Optional<Variation> describeVariation(Experiment failing, Experiment other) {
        if (!other.withInjections(failing.injections()).equals(failing)) {
            return other.injections().equals(failing.injections())
                    ? Optional.of(new Variation(1, "The same in " + other.describeSetup() + "."))
                    : Optional.empty();
        }
        if (other.injections().size() != 1) {
            return Optional.empty();
        }
        Injection single = other.injections().getFirst();
        if (failing.injections().size() > 1) {
            return failing.injections().stream()
                            .anyMatch(injection -> injection.action() == single.action()
                                    && injection.point().equals(single.point()))
                    ? Optional.of(new Variation(0, "Only one fault: " + single.describeInjection() + "."))
                    : Optional.empty();
        }
        Injection original = failing.injections().getFirst();
        if (original.action() != single.action()
                || original.point().step() != single.point().step()) {
            return Optional.empty();
        }
        if (original.point().equals(single.point())) {
            return Optional.of(new Variation(2, "At the same point, " + single.describeAction() + "."));
        }
        return original.release() == single.release()
                ? Optional.of(new Variation(
                        single.point().kind().isMessage() ? 4 : 3,
                        "The same fault " + single.point().describePoint() + "."))
                : Optional.empty();
    }
}
