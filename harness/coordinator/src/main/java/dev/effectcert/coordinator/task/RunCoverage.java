package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.verdict.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What remains of a run, and its outcome so far. A pure function of the stored records, so every coordinator derives the same.
 *
 * @param queuedItems those that need another attempt, in the order of the plan
 * @param awaitsMainWork whether no cell has begun, and the main work has not ended
 * @param outcome final once no item is queued and every task is judged
 */
record RunCoverage(List<WorkItem> queuedItems, boolean awaitsMainWork, Outcome outcome) {
    static final int MAX_ATTEMPT_COUNT = 6;
    private static final int MAX_BATCH_ATTEMPT_COUNT = 2;
    private static final int MIN_PROCESS_FAILURE_COUNT = 2;

    private static final class ItemTally {
        int attemptCount;
        int processFailureCount;
        boolean isPending;
        boolean isCovered;
        /** Whether it is a batch whose jobs have become items of their own. */
        boolean isSplit;
    }

    static RunCoverage computeCoverage(ScheduledRun run, Collection<TaskRecord> tasks) {
        Map<WorkItem, ItemTally> tallies = new LinkedHashMap<>();
        Consumer<WorkItem> planner = item -> tallies.putIfAbsent(item, new ItemTally());
        run.items().forEach(planner);
        Set<Outcome> outcomes = EnumSet.of(run.skipsWork() ? Outcome.RUNNER_BLOCKED : Outcome.PASS);
        boolean awaitsMainWork = run.items().stream().anyMatch(WorkItem::needsMachines);
        boolean abandonsCells = false;
        TraceFollowUps traces = new TraceFollowUps();
        for (TaskRecord task : tasks) {
            for (TaskRecord.Attempt attempt : task.attempts()) {
                // The report that planned the item may not have been stored before a takeover.
                ItemTally tally = tallies.computeIfAbsent(attempt.item(), _ -> new ItemTally());
                outcomes.add(addAttempt(tally, attempt, task.hasCompleteSeal()));
                if (needsSplit(tally, attempt)) {
                    tally.isSplit = true;
                    WorkItems.splitBatch(attempt.item(), attempt.report()).forEach(planner);
                }
                awaitsMainWork &= attempt.item().needsMachines() && attempt.report() == null;
                if (attempt.report() != null) {
                    Job job = attempt.item().job();
                    if (job != null && job.traced()) {
                        boolean isDiscarded =
                                attempt.result() != null && !coversItem(attempt.result(), task.hasCompleteSeal());
                        traces.addReport(job, isDiscarded, attempt.report().followUps());
                    } else {
                        attempt.report().followUps().forEach(planner);
                    }
                    // Controls that failed in a discarded attempt may pass in the next.
                    abandonsCells |= attempt.report().abandonsCells()
                            && !(attempt.item().needsMachines() && attempt.result() == WorkResult.INCONCLUSIVE);
                }
            }
        }
        traces.listItems().forEach(planner);
        // The abort that follows the last attempt at the main work may not have been stored before a takeover.
        awaitsMainWork &= tallies.entrySet().stream()
                .noneMatch(entry -> entry.getKey().needsMachines()
                        && !entry.getValue().isPending
                        && entry.getValue().attemptCount >= MAX_ATTEMPT_COUNT);
        List<WorkItem> queuedItems = new ArrayList<>();
        tallies.forEach((item, tally) -> {
            if (!tally.isCovered && !tally.isSplit) {
                outcomes.add(Outcome.RUNNER_BLOCKED);
                if (!run.skipsWork() && !tally.isPending && tally.attemptCount < MAX_ATTEMPT_COUNT) {
                    queuedItems.add(item);
                }
            }
        });
        if (abandonsCells) {
            queuedItems.removeIf(item -> !item.needsMachines());
        }
        // The constants are in order of precedence.
        return new RunCoverage(List.copyOf(queuedItems), awaitsMainWork, Collections.min(outcomes));
    }

    /**
     * A batch is repeated whole once, since noise or a lost cell may have cost all of it. Then its jobs run alone, each with all its
     * attempts. So do those of a batch in which a process failed, which shows whose fault made it fail.
     */
    private static boolean needsSplit(ItemTally tally, TaskRecord.Attempt attempt) {
        if (!attempt.item().isBatch() || tally.isCovered) {
            return false;
        }
        boolean hasEnded = attempt.result() != null
                || (attempt.report() != null && attempt.report().needsRetry());
        return attempt.result() == WorkResult.PROCESS_FAILED
                || (hasEnded && tally.attemptCount >= MAX_BATCH_ATTEMPT_COUNT);
    }

    private static boolean coversItem(WorkResult result, boolean isSealed) {
        return isSealed && result != WorkResult.INCONCLUSIVE && result != WorkResult.PROCESS_FAILED;
    }

    /** Returns the best outcome that {@code attempt} allows. A finding counts from any task, but only a sealed one covers. */
    private static Outcome addAttempt(ItemTally tally, TaskRecord.Attempt attempt, boolean isSealed) {
        tally.attemptCount++;
        WorkResult result = attempt.result();
        if (result == null) {
            tally.isPending |= attempt.report() == null || !attempt.report().needsRetry();
            return Outcome.PASS;
        }
        if (result == WorkResult.PROCESS_FAILED
                && isSealed
                && !attempt.item().isBatch()
                && ++tally.processFailureCount >= MIN_PROCESS_FAILURE_COUNT) {
            result = WorkResult.BLOCKED;
        }
        tally.isCovered |= coversItem(result, isSealed);
        return switch (result) {
            case VIOLATED -> Outcome.FAIL;
            case BLOCKED -> Outcome.BLOCKED;
            case PASSED, PROCESS_FAILED, INCONCLUSIVE -> Outcome.PASS;
        };
    }
}
