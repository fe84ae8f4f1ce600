package dev.effectcert.agent.task;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes an agent's deployments match the coordinator's latest orders. It has no timer: a task outlives any outage of the
 * coordinator, and it is the fence of its streams that ends a revoked one. Confined to one thread.
 */
public final class TaskRunner {
    private static final Comparator<SyncRequest> REQUEST_ORDER =
            Comparator.comparingLong(SyncRequest::epoch).thenComparingLong(SyncRequest::sequence);

    private final long incarnation;
    private final Supplier<AgentCapacity> capacity;
    private final Function<TaskOrder, TaskDeployment> launcher;
    private final Map<TaskId, RunningTask> tasks = new LinkedHashMap<>();
    private @Nullable SyncRequest lastRequest;

    /** No other process of this agent may have had {@code incarnation}. */
    public TaskRunner(
            long incarnation, Supplier<AgentCapacity> capacity, Function<TaskOrder, TaskDeployment> launcher) {
        this.incarnation = incarnation;
        this.capacity = capacity;
        this.launcher = launcher;
    }

    /** Returns empty, and changes nothing, if a later request has overtaken {@code request}. */
    public Optional<SyncReply> applyRequest(SyncRequest request) {
        if (lastRequest != null && REQUEST_ORDER.compare(request, lastRequest) < 0) {
            return Optional.empty();
        }
        lastRequest = request;
        List<TaskOrder> orders = request.orders().stream()
                .filter(order -> order.members().get(order.memberIndex()).incarnation() == incarnation)
                .toList();
        // The new tasks may need the room of the revoked ones.
        stopOtherTasks(orders.stream().map(TaskOrder::id).collect(Collectors.toSet()));
        List<TaskStatus> statuses = new ArrayList<>();
        for (TaskOrder order : orders) {
            RunningTask task = tasks.computeIfAbsent(order.id(), _ -> new RunningTask(launcher.apply(order)));
            if (task.contradictsOrder(order)) {
                // The coordinator would wait for reports that never come, or take them for those of other items.
                statuses.add(
                        TaskStatus.createFailed(order.id(), "the registry has forgotten earlier orders of the task"));
                continue;
            }
            task.applyOrder(order);
            // A trace has a thousand follow-ups. The coordinator has stored a report before it sends what follows.
            int storedCount = order.items().size() - (order.goal() == TaskOrder.Goal.WORK ? 1 : 0);
            statuses.add(task.deployment.getStatus().omitFollowUps(storedCount));
        }
        return Optional.of(new SyncReply(request.sequence(), incarnation, capacity.get(), statuses));
    }

    private void stopOtherTasks(Set<TaskId> orderedIds) {
        for (TaskId id : List.copyOf(tasks.keySet())) {
            if (!orderedIds.contains(id)) {
                Objects.requireNonNull(tasks.remove(id)).deployment.stopDeployment();
            }
        }
    }

    private static final class RunningTask {
        private final TaskDeployment deployment;
        private final List<String> itemIds = new ArrayList<>();
        private int phaseLimit;
        private boolean skipsWork;
        private boolean isDraining;
        private boolean isSealing;

        RunningTask(TaskDeployment deployment) {
            this.deployment = deployment;
        }

        /** Items and goals are stored before they are ordered, so only a restore of the registry takes one back. */
        boolean contradictsOrder(TaskOrder order) {
            return !order.items().stream()
                            .limit(itemIds.size())
                            .map(WorkItem::id)
                            .toList()
                            .equals(itemIds)
                    || (isDraining && order.goal() == TaskOrder.Goal.WORK)
                    || (isSealing && order.goal() != TaskOrder.Goal.SEAL);
        }

        void applyOrder(TaskOrder order) {
            for (WorkItem item :
                    order.items().subList(itemIds.size(), order.items().size())) {
                itemIds.add(item.id());
                deployment.addItem(item);
            }
            isSealing = order.goal() == TaskOrder.Goal.SEAL;
            // A successor orders a lower limit until it has heard from every member.
            if (order.phaseLimit() > phaseLimit) {
                phaseLimit = order.phaseLimit();
                deployment.allowPhases(phaseLimit);
            }
            if (order.skipsWork() && !skipsWork) {
                skipsWork = true;
                deployment.skipWork();
            }
            if (order.goal() != TaskOrder.Goal.WORK && !isDraining) {
                isDraining = true;
                deployment.startQuietWindow();
            }
            TaskStatus.Stage stage = deployment.getStatus().stage();
            if (order.goal() == TaskOrder.Goal.PREPARE && stage == TaskStatus.Stage.QUIET) {
                deployment.prepareSeal();
            } else if (order.goal() == TaskOrder.Goal.DRAIN && stage == TaskStatus.Stage.PREPARED) {
                deployment.abortSeal();
            } else if (order.goal() == TaskOrder.Goal.SEAL && stage == TaskStatus.Stage.PREPARED) {
                deployment.commitSeal();
            } else if (order.goal() == TaskOrder.Goal.ABORT) {
                deployment.abortTask();
            }
        }
    }
}
