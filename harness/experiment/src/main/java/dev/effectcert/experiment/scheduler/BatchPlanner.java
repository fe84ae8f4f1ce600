package dev.effectcert.experiment.scheduler;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Divides jobs into batches, whose experiments share their faults. A batch of one job runs alone. Every method is a pure function.
 *
 * @param scenarios these run alone, since the recovery requirements count their faults
 */
record BatchPlanner(long seed, int batchSize, Set<Experiment> scenarios) {
    /** Workflows with equal points are the easiest to bring there together. */
    private static final Comparator<Job> POINT_ORDER = Comparator.comparing(
            Job::experiment,
            Comparator.comparing(
                            (Experiment experiment) -> experiment.workflow().waitKind(),
                            Comparator.nullsFirst(Comparator.naturalOrder()))
                    .thenComparing(
                            experiment -> experiment.injections().getFirst().point(), Point.ORDER_WITHOUT_FILTER)
                    .thenComparing(
                            experiment -> experiment.injections().getLast().point(), Point.ORDER_WITHOUT_FILTER));

    /** A sibling can hide a defect, as when it renews a shared lease. So for each action, one seeded experiment runs alone. */
    List<List<Job>> planBatches(List<Job> jobs) {
        Comparator<Job> order = Comparator.comparing((Job job) -> !job.required())
                .thenComparingInt(job -> job.experiment().injections().size())
                .thenComparingLong(this::drawRank);
        Map<ActionKind, Job> samples = jobs.stream()
                .filter(job -> findKey(job).isPresent())
                .collect(Collectors.toMap(
                        job -> job.experiment().injections().getLast().action(),
                        Function.identity(),
                        BinaryOperator.minBy(order)));
        return groupJobs(jobs, new HashSet<>(samples.values()));
    }

    /** Leaves the {@code isolatedJobs} alone. */
    private List<List<Job>> groupJobs(List<Job> jobs, Set<Job> isolatedJobs) {
        List<List<Job>> batches = new ArrayList<>();
        Map<BatchKey, List<Job>> jobsByKey = new LinkedHashMap<>();
        for (Job job : jobs) {
            findKey(job)
                    .filter(_ -> !isolatedJobs.contains(job))
                    .ifPresentOrElse(
                            key -> jobsByKey
                                    .computeIfAbsent(key, _ -> new ArrayList<>())
                                    .add(job),
                            () -> batches.add(List.of(job)));
        }
        jobsByKey.values().forEach(group -> group.sort(POINT_ORDER));
        jobsByKey.values().forEach(group -> batches.addAll(splitEvenly(group, batchSize)));
        return batches;
    }

    static List<List<Job>> splitEvenly(List<Job> jobs, int maxSize) {
        int partCount = Math.ceilDiv(jobs.size(), maxSize);
        List<List<Job>> parts = new ArrayList<>();
        for (int index = 0; index < partCount; index++) {
            parts.add(
                    List.copyOf(jobs.subList(index * jobs.size() / partCount, (index + 1) * jobs.size() / partCount)));
        }
        return parts;
    }

    private Optional<BatchKey> findKey(Job job) {
        return job.traced() || job.prioritized() || scenarios.contains(job.experiment())
                ? Optional.empty()
                : BatchKey.findKey(job.experiment());
    }

    private long drawRank(Job job) {
        return new SplittableRandom(
                        seed ^ HexFormat.fromHexDigitsToLong(job.experiment().computeId()))
                .nextLong();
    }
}
