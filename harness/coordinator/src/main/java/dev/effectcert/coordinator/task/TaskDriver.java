package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Takes one leased task to its seal. It holds only what a successor can learn again from the members. Confined to one thread.
 *
 * <p>The seal has two phases. Once all members are quiet, each is asked to hold its requests. If none has seen anything since
 * its report, the whole deployment was observed for a window after its last activity, and the stored decision commits them all.
 */
final class TaskDriver {
    static final int LOAD_INDEX = Phase.SEQUENCE.indexOf(Phase.LOAD);

    private final Duration sealTimeout;
    private final Map<Integer, TaskStatus> statuses = new HashMap<>();
    /** The statuses with which the current round of preparation began, or empty outside a round. */
    private Map<Integer, TaskStatus> quietStatuses = Map.of();
    /** A reply to an earlier request describes an earlier round. */
    private long minSequence;

    private final Map<Integer, Long> progressMarks = new HashMap<>();
    private long lastProgressNs;
    private boolean isLoadWithheld = true;
    private long lastUnpreparedNs;
    private boolean isAborting;

    TaskDriver(long nowNs, Duration sealTimeout) {
        this.sealTimeout = sealTimeout;
        lastUnpreparedNs = nowNs;
        lastProgressNs = nowNs;
    }

    void acceptStatus(int memberIndex, TaskStatus status, long sequence, long nowNs) {
        if (sequence >= minSequence) {
            statuses.put(memberIndex, status);
        }
        // A window that stalls have prolonged still makes progress, and its agent bounds it.
        long mark = status.activityCount()
                + status.phaseCount()
                + status.reports().size()
                + (status.stage() == TaskStatus.Stage.ACTIVE
                        ? status.quietAccrued().toSeconds()
                        : 0);
        if (!Objects.equals(progressMarks.put(memberIndex, mark), mark)) {
            lastProgressNs = nowNs;
        }
    }

    /** Returns the next record of {@code task}, for the orders that will carry {@code sequence}. */
    TaskRecord advanceTask(TaskRecord task, long sequence, long nowNs, Duration stallTimeout) {
        if ((task.state() == TaskRecord.State.WORKING && !task.hasRunningItem())
                || (task.hasRunningItem() && awaitsLoad(task))) {
            // It waits for the scheduler.
            lastProgressNs = nowNs;
        }
        // A member's failure makes the others fail, so a cause in the engine comes first.
        Optional<Progress.Failure> failure = statuses.values().stream()
                .map(TaskStatus::failure)
                .filter(Objects::nonNull)
                .min(Comparator.comparing(Progress.Failure::kind));
        if (failure.isPresent()) {
            return task.withFailure(failure.get());
        }
        if (nowNs - lastProgressNs > stallTimeout.toNanos()) {
            return task.withFailure(new Progress.Failure(
                    Progress.Failure.Kind.HARNESS,
                    "task %d made no progress within %s"
                            .formatted(task.id().number(), Durations.format(stallTimeout))));
        }
        if (quietStatuses.isEmpty() && task.state() != TaskRecord.State.SEALING && !isAborting) {
            lastUnpreparedNs = nowNs;
        } else if (nowNs - lastUnpreparedNs > sealTimeout.toNanos()) {
            // A writer moves its records to another shard, so only the seal shows that one has no majority.
            return task.withFailure(new Progress.Failure(
                    Progress.Failure.Kind.HARNESS,
                    "task %d did not close its streams within %s"
                            .formatted(task.id().number(), Durations.format(sealTimeout))));
        }
        return switch (task.state()) {
            case WORKING -> collectReport(task);
            case DRAINING -> isAborting ? advanceAbort(task) : advanceSeal(collectLastFollowUps(task), sequence);
            case SEALING -> areAllIn(task, TaskStatus.Stage.SEALED) ? task.withState(TaskRecord.State.FENCING) : task;
            case FENCING, FENCED, JUDGED -> throw new IllegalArgumentException(task.id() + " holds no lease");
        };
    }

    /** Is empty until every member has replied. */
    OptionalInt countFinishedPhases(TaskRecord task) {
        return statuses.size() < task.members().size()
                ? OptionalInt.empty()
                : statuses.values().stream().mapToInt(TaskStatus::phaseCount).min();
    }

    void setLoadWithheld(boolean isWithheld) {
        isLoadWithheld = isWithheld;
    }

    boolean hasSubmittedNothing(TaskRecord task) {
        return task.hasMainWork()
                && task.hasRunningItem()
                && areAll(task, status -> status.phaseCount() < Phase.SEQUENCE.indexOf(Phase.CONTROLS));
    }

    /** Makes the members seal at once if all have been quiet for {@code minQuiet}, or if a predecessor has made one do so. */
    void abortIfQuiet(TaskRecord task, Duration minQuiet) {
        isAborting |= task.state() == TaskRecord.State.DRAINING
                && (areAll(task, status -> status.quietAccrued().compareTo(minQuiet) >= 0)
                        || statuses.values().stream().anyMatch(status -> status.stage() == TaskStatus.Stage.SEALED));
    }

    int computePhaseLimit(TaskRecord task) {
        return countFinishedPhases(task).orElse(0) + (awaitsLoad(task) ? 0 : 1);
    }

    TaskOrder createOrder(TaskRecord task, int memberIndex, boolean skipsWork) {
        TaskOrder.Goal goal = switch (task.state()) {
            case WORKING -> TaskOrder.Goal.WORK;
            case DRAINING -> getDrainingGoal();
            case SEALING -> TaskOrder.Goal.SEAL;
            case FENCING, FENCED, JUDGED -> throw new IllegalArgumentException(task.id() + " holds no lease");
        };
        // The order is sent ten times a second, and the members have the content of what they have reported.
        List<WorkItem> items = task.attempts().stream()
                .map(attempt -> attempt.report() == null
                        ? attempt.item()
                        : new WorkItem(attempt.item().id(), attempt.item().machineCount()))
                .toList();
        return new TaskOrder(
                task.id(),
                task.members(),
                task.hasServiceAgent(),
                memberIndex,
                items,
                computePhaseLimit(task),
                skipsWork,
                goal);
    }

    private TaskOrder.Goal getDrainingGoal() {
        if (isAborting) {
            return TaskOrder.Goal.ABORT;
        }
        return quietStatuses.isEmpty() ? TaskOrder.Goal.DRAIN : TaskOrder.Goal.PREPARE;
    }

    /** The failure tells this seal from one that followed a quiet window. */
    private TaskRecord advanceAbort(TaskRecord task) {
        return areAllIn(task, TaskStatus.Stage.SEALED)
                ? task.withFailure(new Progress.Failure(
                        Progress.Failure.Kind.HARNESS,
                        "task %d was sealed early, because its run was aborted"
                                .formatted(task.id().number())))
                : task;
    }

    private boolean awaitsLoad(TaskRecord task) {
        return isLoadWithheld && task.hasMainWork() && countFinishedPhases(task).orElse(0) == LOAD_INDEX;
    }

    private TaskRecord collectReport(TaskRecord task) {
        int index = task.attempts().size() - 1;
        if (!task.hasRunningItem() || !areAll(task, status -> status.reports().size() > index)) {
            return task;
        }
        List<WorkReport> reports = new TreeMap<>(statuses)
                .values().stream().map(status -> status.reports().get(index)).toList();
        WorkReport merged = new WorkReport(
                reports.stream().anyMatch(WorkReport::needsRetry),
                task.hasMainWork() || reports.stream().anyMatch(WorkReport::endsTask),
                reports.stream().flatMap(report -> report.followUps().stream()).toList(),
                reports.stream().anyMatch(WorkReport::abandonsCells));
        return task.withReport(merged).withState(merged.endsTask() ? TaskRecord.State.DRAINING : task.state());
    }

    /** A member reports these before its quiet window begins, so they are stored no later than the decision to seal. */
    private TaskRecord collectLastFollowUps(TaskRecord task) {
        return task.withFollowUps(statuses.values().stream()
                .flatMap(
                        status -> status.reports().stream().skip(task.attempts().size()))
                .flatMap(report -> report.followUps().stream())
                .toList());
    }

    private TaskRecord advanceSeal(TaskRecord task, long sequence) {
        if (quietStatuses.isEmpty()) {
            if (areAllIn(task, TaskStatus.Stage.QUIET)) {
                startRound(Map.copyOf(statuses), sequence);
            }
        } else if (statuses.entrySet().stream().anyMatch(entry -> hasNewActivity(entry.getKey(), entry.getValue()))) {
            startRound(Map.of(), sequence);
        } else if (areAllIn(task, TaskStatus.Stage.PREPARED)) {
            return task.withState(TaskRecord.State.SEALING);
        }
        return task;
    }

    private boolean hasNewActivity(int memberIndex, TaskStatus status) {
        return status.activityCount()
                != Objects.requireNonNull(quietStatuses.get(memberIndex)).activityCount();
    }

    private void startRound(Map<Integer, TaskStatus> newQuietStatuses, long sequence) {
        quietStatuses = newQuietStatuses;
        minSequence = sequence;
        statuses.clear();
    }

    private boolean areAllIn(TaskRecord task, TaskStatus.Stage stage) {
        return areAll(task, status -> status.stage() == stage);
    }

    private boolean areAll(TaskRecord task, Predicate<TaskStatus> condition) {
        return statuses.size() == task.members().size()
                && statuses.values().stream().allMatch(condition);
    }
}
