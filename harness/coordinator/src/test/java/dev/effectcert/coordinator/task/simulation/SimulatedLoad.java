package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.experiment.workload.LoadQueue;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One member's part of a load. It takes its workflows from the production {@link LoadQueue} of the first member. */
final class SimulatedLoad {
    private static final int WORKFLOWS_PER_MEMBER = 12;
    private static final int PINNED_INTERVAL = 5;

    private final World world;
    private final World.Node process;
    private final TaskOrder order;
    private final SimulatedWitness.TaskHistory history;
    private final List<LoadQueue.Entry> entries;
    private final LoadQueue queue;
    private final long batchDurationNs;
    private int requestIndex;
    private boolean isStopped;
    boolean isFinished;

    SimulatedLoad(World world, World.Node process, TaskOrder order, SimulatedWitness.TaskHistory history) {
        this.world = world;
        this.process = process;
        this.order = order;
        this.history = history;
        int memberCount = order.members().size();
        entries = IntStream.range(0, WORKFLOWS_PER_MEMBER * memberCount)
                .mapToObj(position -> new LoadQueue.Entry(
                        RunDescription.selectAgent(position, memberCount, order.hasServiceAgent()),
                        position % PINNED_INTERVAL == 0))
                .toList();
        queue = new LoadQueue(entries, memberCount, 3, 4);
        batchDurationNs = world.drawDurationNs(0.05, 0.5);
    }

    void startLoad() {
        isFinished = order.hasServiceAgent() && order.memberIndex() == 0;
        requestBatch();
    }

    void stopLoad() {
        isStopped = true;
    }

    void checkCompleteness() {
        world.checkProperty(
                Property.WORKFLOWS_STARTED_ONCE,
                history.startedPositions.cardinality() == entries.size(),
                order.id(),
                "is sealed without some workflows");
    }

    private void requestBatch() {
        SimulatedDeployment first = history.writers.get(0);
        if (isFinished || isStopped || first == null) {
            return;
        }
        SimulatedLoad server = world.mutation == Mutation.LOAD_QUEUE_NOT_SHARED ? this : first.load;
        int index = requestIndex;
        var _ = world.callProcess(process, server.process, () -> {
                    Optional<List<Integer>> batch = server.isStopped
                            ? Optional.empty()
                            : Optional.of(server.queue.takeBatch(order.memberIndex(), index));
                    boolean isReplyLost = world.isUnreliable && world.random.nextInt(10) == 0;
                    if (isReplyLost && world.mutation == Mutation.LOST_BATCH_NOT_REQUESTED_AGAIN) {
                        return batch.map(_ -> List.of(-1));
                    }
                    return batch.filter(_ -> !isReplyLost);
                })
                .whenComplete((batch, failure) -> {
                    if (failure == null && !isStopped) {
                        requestIndex++;
                        isFinished = batch.isEmpty();
                        batch.stream().filter(position -> position >= 0).forEach(this::startWorkflow);
                    }
                    process.scheduleAction(batchDurationNs, this::requestBatch);
                });
    }

    private void startWorkflow(int position) {
        LoadQueue.Entry entry = entries.get(position);
        boolean hasMoved = entry.member() != order.memberIndex();
        world.checkProperty(
                Property.WORKFLOWS_STARTED_ONCE,
                !history.startedPositions.get(position) && !(hasMoved && entry.isPinned()),
                order.id(),
                "starts workflow " + position + " twice, or away from its fault");
        history.startedPositions.set(position);
        world.movedWorkflowCount += hasMoved ? 1 : 0;
    }
}
