package dev.effectcert.experiment.scheduler;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The jobs that wait for a cell. Traces come first, since experiments follow from them, and clock faults, which run one at a time. Then comes one experiment of each
 * kind, which measures the kind and shows most defects early. Then come the kinds that took longest, so that no long job
 * runs alone at the end. Kinds of equal rank take turns, which spreads process starts. Not thread-safe.
 */
final class JobQueue {
    private final Deque<Job> orderedJobs = new ArrayDeque<>();
    private final Map<Kind, Group> groups = new LinkedHashMap<>();
    private final LongSummaryStatistics durationsMs = new LongSummaryStatistics();

    /** Experiments that differ only in their points take about equally long. */
    private record Kind(
            boolean traced,
            boolean runsLast,
            WorkflowShape workflow,
            Precondition precondition,
            List<ActionKind> actions,
            List<Release> releases) {}

    private static final class Group {
        final Deque<Job> jobs = new ArrayDeque<>();
        final LongSummaryStatistics durationsMs = new LongSummaryStatistics();
        int removedCount;

        double computeRemainingShare() {
            return (double) jobs.size() / (jobs.size() + removedCount);
        }
    }

    /** These jobs keep their order, and precede all others. */
    void addOrderedJob(Job job) {
        orderedJobs.add(job);
    }

    void addJob(Job job) {
        getGroup(job).jobs.add(job);
    }

    /** The jobs that {@link Job#runsLast run last} follow all others, in the same order among themselves. */
    Optional<Job> pollJob(Predicate<Job> isEligible) {
        return removeJob(isEligible.and(job -> !job.runsLast())).or(() -> removeJob(isEligible));
    }

    private Optional<Job> removeJob(Predicate<Job> isEligible) {
        Optional<Job> orderedJob = orderedJobs.stream().filter(isEligible).findFirst();
        if (orderedJob.isPresent()) {
            orderedJobs.remove(orderedJob.get());
            return orderedJob;
        }
        return streamGroups(isEligible)
                .max(Comparator.comparing((Group group) -> group.jobs.getFirst().traced())
                        .thenComparing(group -> group.jobs.getFirst().needsClockCell())
                        .thenComparing(group -> group.removedCount == 0)
                        .thenComparingLong(this::rankDuration)
                        .thenComparingDouble(Group::computeRemainingShare))
                .map(group -> {
                    group.removedCount++;
                    return group.jobs.remove();
                });
    }

    void addDuration(Job job, Duration duration) {
        durationsMs.accept(duration.toMillis());
        getGroup(job).durationsMs.accept(duration.toMillis());
    }

    int countJobs(Predicate<Job> isEligible) {
        return orderedJobs.size()
                + streamGroups(isEligible).mapToInt(group -> group.jobs.size()).sum();
    }

    private Stream<Group> streamGroups(Predicate<Job> isEligible) {
        return groups.values().stream()
                .filter(group -> !group.jobs.isEmpty() && isEligible.test(group.jobs.getFirst()));
    }

    /** Returns the group's mean duration as a multiple of the overall mean, and at least 1. */
    private long rankDuration(Group group) {
        return Math.max(1, Math.round(group.durationsMs.getAverage() / durationsMs.getAverage()));
    }

    private Group getGroup(Job job) {
        Experiment experiment = job.experiment();
        return groups.computeIfAbsent(
                new Kind(
                        job.traced(),
                        job.runsLast(),
                        experiment.workflow(),
                        experiment.precondition(),
                        experiment.injections().stream().map(Injection::action).toList(),
                        experiment.injections().stream().map(Injection::release).toList()),
                _ -> new Group());
    }
}
