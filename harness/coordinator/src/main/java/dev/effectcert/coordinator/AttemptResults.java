package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.ItemResult;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each attempt of a task its result. A job that the task has passed on needs no coverage here, but its findings and failures count. */
final class AttemptResults {
    private final Function<String, ItemResult> judgment;
    private final Map<Experiment, List<Job>> rerunsByExperiment;

    private AttemptResults(TaskRecord task, Function<String, ItemResult> judgment) {
        this.judgment = judgment;
        rerunsByExperiment = task.attempts().stream()
                .flatMap(AttemptResults::streamFollowUps)
                .filter(job -> job.rerun() != null)
                .collect(Collectors.groupingBy(Job::experiment));
    }

    /** {@code judgment} gives what the evidence of {@code task} shows for each of the {@link dev.effectcert.evidence.WorkIds}. */
    static List<WorkResult> evaluateAttempts(TaskRecord task, Function<String, ItemResult> judgment) {
        return task.attempts().stream()
                .map(new AttemptResults(task, judgment)::evaluateAttempt)
                .toList();
    }

    private WorkResult evaluateAttempt(TaskRecord.Attempt attempt) {
        if (attempt.item().job() == null) {
            return convertResult(judgment.apply(attempt.item().id()), attempt.report());
        }
        return attempt.item().listJobs().stream()
                .map(job -> evaluateJob(job, attempt))
                .filter(result -> result != ItemResult.SETTLED)
                .min(Comparator.naturalOrder())
                .map(result -> convertResult(result, attempt.item().isBatch() ? null : attempt.report()))
                .orElse(WorkResult.PASSED);
    }

    private ItemResult evaluateJob(Job job, TaskRecord.Attempt attempt) {
        ItemResult result = judgment.apply(job.computeResultId());
        boolean isOpen =
                result == ItemResult.ERASED || result == ItemResult.MISSED || result == ItemResult.INCONCLUSIVE;
        boolean isPassedOn =
                (attempt.item().isBatch() && streamFollowUps(attempt).anyMatch(job::equals))
                        || rerunsByExperiment.getOrDefault(job.experiment(), List.of()).stream()
                                .anyMatch(rerun -> replacesJob(rerun, job, result));
        return isOpen && isPassedOn ? ItemResult.SETTLED : result;
    }

    /** A restaging runs on stale hosts, so it makes up for a restart, but not for an attempt that gave no coverage. */
    private static boolean replacesJob(Job rerun, Job job, ItemResult result) {
        return rerun.traced() == job.traced()
                && (rerun.required() || !job.required())
                && (rerun.isRestaging() == job.isRestaging()
                        ? rerun.getRerunNumber() > job.getRerunNumber()
                        : rerun.isRestaging() && result == ItemResult.ERASED);
    }

    private static Stream<Job> streamFollowUps(TaskRecord.Attempt attempt) {
        return Stream.ofNullable(attempt.report())
                .flatMap(report -> report.followUps().stream())
                .flatMap(item -> item.listJobs().stream());
    }

    private static WorkResult convertResult(ItemResult result, @Nullable WorkReport report) {
        return switch (result) {
            case VIOLATED -> WorkResult.VIOLATED;
            case BLOCKED -> WorkResult.BLOCKED;
            case PROCESS_FAILED -> WorkResult.PROCESS_FAILED;
            case SETTLED -> WorkResult.PASSED;
            case MISSED -> report == null || report.needsRetry() ? WorkResult.INCONCLUSIVE : WorkResult.PASSED;
            case ERASED, INCONCLUSIVE -> WorkResult.INCONCLUSIVE;
        };
    }
}
