package dev.effectcert.report.html;

import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.report.text.Formats;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.result.ExperimentResult.Grade;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The experiments on one workflow, as a table of points by actions. A pair is shown at its first fault. */
public record CoverageMap(String title, List<String> actions, List<Row> rows, int experimentCount, Grade worstGrade) {
    private static final Comparator<ExperimentResult> WORST_FIRST = Comparator.comparing(ExperimentResult::getGrade)
            .thenComparingInt(result -> result.experiment().injections().size());

    /** {@code entries} has one element for each action. */
    public record Row(String point, List<Optional<Entry>> entries) {}

    /** The worst of {@code experimentCount} experiments that begin with the same fault. */
    public record Entry(ExperimentResult worst, int experimentCount) {
        public String formatTitle() {
            return "%s: %s%s"
                    .formatted(
                            worst.id(),
                            Formats.formatConstant(worst.getGrade()),
                            experimentCount == 1 ? "" : ", the worst of " + experimentCount);
        }
    }

    /** Returns a symbol, so that the map does not depend on color. */
    public static String getSymbol(Grade grade) {
        return switch (grade) {
            case VIOLATION -> "X";
            case BLOCKED -> "?";
            case NOT_LANDED -> "!";
            case AVOIDABLE_REPEAT -> "a";
            case EXPLAINED_REPEAT -> "r";
            case NO_REPEAT -> "+";
            case INAPPLICABLE -> "-";
        };
    }

    /** Lists the worst and largest maps first. Leaves out the optional experiments that show nothing. */
    static List<CoverageMap> createMaps(Collection<ExperimentResult> results) {
        return results.stream()
                .filter(result -> !result.experiment().injections().isEmpty())
                .filter(result -> result.isRequired() || result.getGrade() != Grade.NOT_LANDED)
                .collect(Collectors.groupingBy(
                        result -> Formats.capitalizeText(result.experiment().describeSetup()),
                        TreeMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> createMap(group.getKey(), group.getValue()))
                .sorted(Comparator.comparing(CoverageMap::worstGrade).thenComparingInt(map -> -map.experimentCount()))
                .toList();
    }

    private static CoverageMap createMap(String title, List<ExperimentResult> results) {
        List<String> actions = results.stream()
                .map(CoverageMap::getFirstFault)
                .sorted(Comparator.comparing(Injection::action).thenComparing(Injection::release))
                .map(Injection::describeAction)
                .distinct()
                .toList();
        SortedMap<Point, List<ExperimentResult>> resultsByPoint =
                new TreeMap<>(Comparator.<Point, Boolean>comparing(point -> point.kind() == Point.Kind.COMPLETION)
                        .thenComparingInt(Point::step)
                        .thenComparing(point -> point.kind().isMessage() ? Point.Kind.REQUEST : point.kind())
                        .thenComparing(Point.ORDER_WITHOUT_FILTER));
        results.forEach(result -> resultsByPoint
                .computeIfAbsent(getFirstFault(result).point(), _ -> new ArrayList<>())
                .add(result));
        List<Row> rows = resultsByPoint.entrySet().stream()
                .map(row -> new Row(
                        row.getKey().describePoint(),
                        actions.stream()
                                .map(action -> createEntry(row.getValue(), action))
                                .toList()))
                .toList();
        return new CoverageMap(
                title,
                actions,
                rows,
                results.size(),
                Collections.min(results, WORST_FIRST).getGrade());
    }

    private static Optional<Entry> createEntry(List<ExperimentResult> resultsAtPoint, String action) {
        List<ExperimentResult> results = resultsAtPoint.stream()
                .filter(result -> getFirstFault(result).describeAction().equals(action))
                .toList();
        return results.stream().min(WORST_FIRST).map(worst -> new Entry(worst, results.size()));
    }

    private static Injection getFirstFault(ExperimentResult result) {
        return result.experiment().injections().getFirst();
    }
}
