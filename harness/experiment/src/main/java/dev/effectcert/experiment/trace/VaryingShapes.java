package dev.effectcert.experiment.trace;

import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.ShapePatterns;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the messages that every traced run sent, but under different shapes, because those contain a fresh id. */
final class VaryingShapes {
    private VaryingShapes() {}

    /** Returns a point with a pattern for each such message. {@code runs} has the points of each run. */
    static Set<Point> findPatterns(List<Set<Point>> runs) {
        List<Set<Point>> unsharedPoints = runs.stream()
                .map(run -> run.stream()
                        .filter(point -> point.kind().isMessage() && !isInEveryRun(point, runs))
                        .collect(Collectors.toSet()))
                .toList();
        Set<Point> patterns = new HashSet<>();
        for (Point point : unsharedPoints.getFirst()) {
            Optional<Point> pattern = Optional.of(point);
            for (Set<Point> candidates : unsharedPoints) {
                pattern = pattern.flatMap(narrowest -> mergeWithClosest(narrowest, candidates));
            }
            pattern.ifPresent(patterns::add);
        }
        return patterns;
    }

    /** A shape that every run has needs no pattern, even if its filters or variants differ. */
    private static boolean isInEveryRun(Point point, List<Set<Point>> runs) {
        return runs.stream()
                .allMatch(run -> run.stream()
                        .anyMatch(other ->
                                other.step() == point.step() && other.shape().equals(point.shape())));
    }

    private static Optional<Point> mergeWithClosest(Point pattern, Set<Point> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.withShape(pattern.shape()).equals(pattern))
                .flatMap(candidate -> ShapePatterns.mergeShapes(pattern.shape(), candidate.shape()).stream())
                .min(Comparator.comparingLong(ShapePatterns::countWildcards).thenComparing(Comparator.naturalOrder()))
                .map(pattern::withShape);
    }
}
