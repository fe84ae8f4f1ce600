package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskPorts;
import dev.effectcert.coordinator.task.TaskRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The registry as one linearizable store, which refuses the writes of past epochs. */
final class SimulatedRegistry {
    private static final long LEASE_TIMEOUT_NS = 4 * World.SECOND_NS;

    record Tenure(long epoch, TaskPorts.Records stored) {}

    final World.Node process;
    final Map<String, ScheduledRun> runs = new TreeMap<>();
    long epoch;
    long writeCount;
    long lastPublicationNs;
    /** A digest of every write and its time. */
    long historyHash;

    private final World world;
    private final Map<String, Map<Integer, TaskRecord>> tasksByRun = new HashMap<>();
    private long leaseEndNs;

    SimulatedRegistry(World world) {
        this.world = world;
        process = world.new Node("registry");
    }

    Map<Integer, TaskRecord> getTasks(String runId) {
        return tasksByRun.computeIfAbsent(runId, _ -> new TreeMap<>());
    }

    Optional<Tenure> acquireEpoch() {
        if (world.nowNs < leaseEndNs) {
            return Optional.empty();
        }
        renewEpoch(++epoch);
        List<ScheduledRun> unpublished =
                runs.values().stream().filter(run -> run.outcome() == null).toList();
        List<TaskRecord> tasks = unpublished.stream()
                .flatMap(run -> getTasks(run.runId()).values().stream())
                .filter(task -> world.mutation != Mutation.RESULTS_LOST_AT_TAKEOVER
                        || task.state() != TaskRecord.State.JUDGED
                        || task.id().number() > 0)
                .toList();
        return Optional.of(new Tenure(epoch, new TaskPorts.Records(unpublished, tasks)));
    }

    void renewEpoch(long holderEpoch) {
        if (holderEpoch == epoch) {
            leaseEndNs = world.nowNs + LEASE_TIMEOUT_NS;
        }
    }

    Optional<Boolean> putRun(long writerEpoch, ScheduledRun run) {
        return applyWrite(writerEpoch, run, () -> {
            ScheduledRun previous = runs.put(run.runId(), run);
            checkUnpublished(previous);
            if (run.outcome() != null) {
                lastPublicationNs = world.nowNs;
            }
        });
    }

    Optional<Boolean> putTask(long writerEpoch, TaskRecord task) {
        return applyWrite(writerEpoch, task, () -> {
            getTasks(task.id().runId()).put(task.id().number(), task);
            checkUnpublished(runs.get(task.id().runId()));
        });
    }

    private void checkUnpublished(ScheduledRun run) {
        world.checkProperty(Property.P3, run == null || run.outcome() == null, run, "changes after its publication");
    }

    private Optional<Boolean> applyWrite(long writerEpoch, Object value, Runnable write) {
        if (writerEpoch != epoch && world.mutation != Mutation.EPOCH_NOT_CHECKED) {
            return Optional.empty();
        }
        writeCount++;
        historyHash = 31 * (31 * historyHash + world.nowNs) + value.toString().hashCode();
        write.run();
        return Optional.of(true);
    }
}
