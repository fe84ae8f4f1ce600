package dev.effectcert.experiment.scheduler;

import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Says when an experiment gets a further attempt on its cell. Every method is a pure function. */
public final class RetryRules {
    public static final int MAX_TRACE_ATTEMPTS = 3;
    /** No round of a batch begins later. Other cells can take the rest at once, which matters where leases are long. */
    public static final Duration MAX_BATCH_TIME = Duration.ofSeconds(45);

    private static final int MAX_ATTEMPTS = 6;
    /** A message that few workflows send can be in every trace by chance. See journal/intermittent-messages.md. */
    private static final int MAX_MESSAGE_MISSES = 48;

    /** A miss causes no fault, so the connections only age, and a message that only a new one sends does not come. */
    private static final int MAX_RESTAGING_ATTEMPTS = 3;

    private RetryRules() {}

    /** Returns whether {@code job}, which needs a further attempt after those with {@code statuses}, must get it on a new cell. */
    public static boolean needsDedicatedCell(Job job, List<Status> statuses) {
        return job.keepsHosts() && job.required() && statuses.size() >= MAX_RESTAGING_ATTEMPTS;
    }

    /** Returns whether attempts with {@code statuses} leave {@code job} in need of another. */
    public static boolean needsAttempt(Job job, List<Status> statuses) {
        if (!isOpen(job.experiment(), job.required(), statuses)) {
            return false;
        }
        // A pass does not need a message that may not recur, but it gets more chances than another optional point.
        List<Injection> injections = job.experiment().injections();
        boolean hasMissedMessage = statuses.contains(Status.POINT_NOT_REACHED)
                && injections.getFirst().point().kind().isMessage()
                && injections.stream().skip(1).map(Injection::point).allMatch(Point.PREVIOUS_FAULT::equals);
        return job.required()
                || hasMissedMessage
                || statuses.stream().filter(status -> !status.isDisturbed()).count()
                        < ExperimentAttempt.MIN_UNDISTURBED_COUNT;
    }

    /** Maps each experiment among {@code outcomes} to the statuses that {@link ExperimentAttempt#isCounted count}, which may be none. */
    private static Map<Experiment, List<Status>> groupStatuses(List<AttemptOutcome> outcomes) {
        return outcomes.stream()
                .collect(Collectors.groupingBy(
                        AttemptOutcome::experiment,
                        Collectors.filtering(
                                AttemptOutcome::isCounted,
                                Collectors.mapping(AttemptOutcome::status, Collectors.toList()))));
    }

    /**
     * Returns the batches in which the jobs of {@code batch} run that {@code outcomes} leave in need of an attempt. One that has missed
     * without noise runs alone. Those that the cell did not begin form batches of as many as it did, which other cells can take
     * at once. Each batch is smaller than {@code batch}, so every job runs alone in the end.
     */
    public static List<List<Job>> planRemainder(List<Job> batch, List<AttemptOutcome> outcomes) {
        Map<Experiment, List<Status>> statuses = groupStatuses(outcomes);
        Set<Experiment> missed = outcomes.stream()
                .filter(outcome -> !outcome.status().isDisturbed())
                .map(AttemptOutcome::experiment)
                .collect(Collectors.toSet());
        List<List<Job>> batches = new ArrayList<>();
        List<Job> disturbed = new ArrayList<>();
        List<Job> unattempted = new ArrayList<>();
        for (Job job : batch) {
            List<Status> ownStatuses = statuses.get(job.experiment());
            if (ownStatuses == null) {
                unattempted.add(job);
            } else if (needsAttempt(job, ownStatuses) && missed.contains(job.experiment())) {
                batches.add(List.of(job));
            } else if (needsAttempt(job, ownStatuses)) {
                disturbed.add(job);
            }
        }
        int halfSize = Math.ceilDiv(batch.size(), 2);
        int attemptedCount = batch.size() - unattempted.size();
        batches.addAll(BatchPlanner.splitEvenly(disturbed, halfSize));
        batches.addAll(BatchPlanner.splitEvenly(unattempted, attemptedCount == 0 ? halfSize : attemptedCount));
        return batches;
    }

    /** The misses of a required experiment that begins at a message have a limit of their own. */
    private static boolean isOpen(Experiment experiment, boolean isRequired, List<Status> statuses) {
        boolean needsMessage =
                isRequired && experiment.injections().getFirst().point().kind().isMessage();
        int missCount = needsMessage ? Collections.frequency(statuses, Status.POINT_NOT_REACHED) : 0;
        return !statuses.contains(Status.LANDED)
                && Collections.frequency(statuses, Status.INAPPLICABLE) < ExperimentAttempt.MIN_INAPPLICABLE_COUNT
                && statuses.size() - missCount < MAX_ATTEMPTS
                && missCount < MAX_MESSAGE_MISSES;
    }
}
