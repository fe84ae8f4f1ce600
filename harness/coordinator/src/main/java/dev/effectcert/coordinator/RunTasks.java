package dev.effectcert.coordinator;

import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.plan.Plan;
import dev.effectcert.registry.RunRegistration;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Submits a registered run to the scheduler, and follows it until no task is left. Confined to the run's thread, except for the requests. */
final class RunTasks {
    private static final String CANCELLATION = "the run was cancelled";

    private static final String UPGRADE = "the lab was upgraded during the run";
    private static final String FORGOTTEN_TASKS = "the lab was restored from older disks, which lack tasks of the run";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    // A report counts all items, so a run with hundreds of tasks gets one only every few polls.
    private static final int TASKS_PER_POLL = 32;
    private static final int MAX_POLLS_PER_REPORT = 5;
    // A restored registry has forgotten the last numbers of an execution, so each has a range of its own.
    private static final int TASK_NUMBERS_PER_EXECUTION = 100_000;

    private final TaskCoordinator coordinator;
    private final TaskStore store;
    private final RunRegistration registration;
    private final String runId;
    private final Plan plan;
    private final RunFiles files;
    private final RunJudge judge;
    private final ProgressReporter reporter;
    private volatile boolean isCancelled;
    private volatile boolean isSkipRequested;

    RunTasks(
            TaskCoordinator coordinator,
            RunRegistration registration,
            Plan plan,
            RunFiles files,
            RunJudge judge,
            ProgressReporter reporter) {
        this.coordinator = coordinator;
        this.registration = registration;
        this.plan = plan;
        this.files = files;
        this.judge = judge;
        this.reporter = reporter;
        store = coordinator.getStore();
        runId = registration.description().runId();
    }

    /** The tasks still heal their faults, since an abort would void each violation that rests on the absence of a record. */
    void cancelRun() {
        isCancelled = true;
    }

    boolean isCancelled() {
        return isCancelled || files.isCancelled();
    }

    void skipRemainingWork() {
        isSkipRequested = true;
    }

    boolean hasStarted() {
        return store.findRun(runId).isPresent();
    }

    boolean hasEnded() {
        return store.findRun(runId).map(ScheduledRun::outcome).isPresent();
    }

    /** A cancellation has aborted nothing if each task still had its quiet window. */
    Optional<String> findAbortCause() {
        List<TaskRecord> tasks = store.listTasks(runId);
        boolean areAllSealed =
                !tasks.isEmpty() && tasks.stream().allMatch(task -> task.hasCompleteSeal() && task.failure() == null);
        return store.findRun(runId)
                .map(ScheduledRun::abortCause)
                .filter(cause -> !(areAllSealed && cause.equals(CANCELLATION)));
    }

    /** Returns once every task is judged and no item is queued. An exception leaves the tasks running. */
    void runTasks(TaskCalls calls) throws IOException, InterruptedException {
        int executionIndex = files.countStarts();
        if (!hasStarted()) {
            coordinator.storeRun(createRun(executionIndex));
        }
        files.recordStart(executionIndex);
        // The abort comes first, so that no step of the loop can start a task of the earlier release.
        if (files.predatesUpgrade()) {
            coordinator.updateRun(runId, run -> run.withAbort(UPGRADE));
        }
        coordinator.submitRun(
                store.findRun(runId).orElseThrow(),
                Math.multiplyExact(executionIndex, TASK_NUMBERS_PER_EXECUTION),
                calls);
        try {
            IdleTimer idleTimer = new IdleTimer(coordinator.getContext().outageTimeout());
            int unreportedPollCount = 0;
            while (!hasEnded()) {
                coordinator.checkLoop();
                ScheduledRun run = store.findRun(runId).orElseThrow();
                List<TaskRecord> tasks = store.listTasks(runId);
                idleTimer.addInterval(
                        POLL_INTERVAL,
                        tasks.stream().anyMatch(task -> task.state() != TaskRecord.State.JUDGED),
                        coordinator.hasBusyAgent());
                if (++unreportedPollCount >= Math.min(tasks.size() / TASKS_PER_POLL, MAX_POLLS_PER_REPORT)) {
                    unreportedPollCount = 0;
                    reporter.reportTasks(run, tasks, coordinator::listStatuses, judge.followTasks(tasks));
                }
                steerRun(run, idleTimer, calls.findProblem());
                Thread.sleep(POLL_INTERVAL);
            }
        } finally {
            coordinator.detachRun(runId);
        }
    }

    private ScheduledRun createRun(int executionIndex) {
        if (files.predatesUpgrade()) {
            return ScheduledRuns.createAborted(registration, files, UPGRADE);
        }
        if (isCancelled()) {
            return ScheduledRuns.createAborted(registration, files, CANCELLATION);
        }
        // The forgotten tasks may have shown a violation.
        return executionIndex > 0
                ? ScheduledRuns.createAborted(
                        registration, files, "the run had started before the lab was restored from older disks")
                : ScheduledRuns.planRun(
                        registration, plan, files, coordinator.getContext().outageTimeout());
    }

    /** A task is stored before it begins, so only a restore of the registry leaves commits of one that it lacks. */
    private boolean hasForgottenTask() {
        Set<Integer> numbers = new HashSet<>(coordinator.getCommits().listTaskNumbers(runId));
        store.listTasks(runId).forEach(task -> numbers.remove(task.id().number()));
        return !numbers.isEmpty();
    }

    private void steerRun(ScheduledRun run, IdleTimer idleTimer, Optional<String> witnessProblem) {
        if (!run.isAborted() && isCancelled()) {
            coordinator.updateRun(runId, current -> current.withAbort(CANCELLATION));
        } else if (!run.isAborted() && hasForgottenTask()) {
            // It may have shown a violation.
            coordinator.updateRun(runId, current -> current.withAbort(FORGOTTEN_TASKS));
        } else if (!run.skipsWork() && (isSkipRequested || judge.hasEngineFailed())) {
            coordinator.updateRun(runId, ScheduledRun::withSkippedWork);
        } else if (!files.isInLab()) {
            idleTimer
                    .findAbortCause()
                    .ifPresent(cause -> coordinator.updateRun(runId, current -> current.withAbort(cause)));
        }
        files.recordProblem(witnessProblem);
    }
}
