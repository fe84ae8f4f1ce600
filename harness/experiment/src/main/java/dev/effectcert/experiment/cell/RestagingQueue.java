package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The {@link SurvivedFaults} that landed on this agent, but only on hosts that were restarted later. They run again, with no
 * restart between them. Thread-safe.
 */
final class RestagingQueue implements JobSource {
    private static final int MAX_ATTEMPT_COUNT = 6;

    private final Deque<Job> jobs = new ArrayDeque<>();
    private int plannedCount;
    private int finishedCount;

    /** {@code isErased} tells whether a host of the attempt's cell has exited since. */
    record Outcome(Experiment experiment, Status status, boolean isErased) {}

    /** Replaces the queued jobs by those that {@code outcomes} call for, and returns whether there is any. No job may be running. */
    synchronized boolean planJobs(List<Outcome> outcomes) {
        Map<Experiment, List<Status>> survivingStatuses = outcomes.stream()
                .filter(outcome -> !outcome.isErased())
                .collect(Collectors.groupingBy(
                        Outcome::experiment, Collectors.mapping(Outcome::status, Collectors.toList())));
        jobs.clear();
        outcomes.stream()
                .filter(outcome -> outcome.status() == Status.LANDED)
                .map(Outcome::experiment)
                .filter(SurvivedFaults::containsExperiment)
                .distinct()
                .filter(experiment -> needsAttempt(survivingStatuses.getOrDefault(experiment, List.of())))
                .forEach(experiment -> jobs.add(new Job(experiment, false)));
        plannedCount = finishedCount + jobs.size();
        return !jobs.isEmpty();
    }

    @Override
    public synchronized Reply exchangeJobs(Request request) {
        finishedCount += request.results().size();
        List<Job> assignedJobs = Stream.generate(jobs::remove)
                .limit(Math.min(jobs.size(), request.idleCellCount()))
                .toList();
        return new Reply(assignedJobs, jobs.size(), finishedCount == plannedCount);
    }

    synchronized int getPlannedCount() {
        return plannedCount;
    }

    synchronized int getFinishedCount() {
        return finishedCount;
    }

    private static boolean needsAttempt(List<Status> statuses) {
        return !statuses.contains(Status.LANDED)
                && Collections.frequency(statuses, Status.INAPPLICABLE) < ExperimentAttempt.MIN_INAPPLICABLE_COUNT
                && statuses.size() < MAX_ATTEMPT_COUNT;
    }
}
