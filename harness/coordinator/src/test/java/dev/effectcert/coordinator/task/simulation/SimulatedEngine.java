package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.verdict.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An engine's behavior, and the plan of its run: main work, traces, and the batches that follow from each trace. */
record SimulatedEngine(
        String runId, Kind kind, int machineCount, int batchesPerTrace, String defectiveItemId, Workload workload) {
    static final int TRACE_COUNT = 2;

    enum Kind {
        CORRECT(Outcome.PASS),
        /** A process fails in the first attempt at one item. */
        FAILS_ONCE(Outcome.PASS),
        ALWAYS_FAILS(Outcome.BLOCKED),
        DUPLICATES(Outcome.FAIL),
        /** The duplicate is the last of several late resends. */
        DUPLICATES_LATE(Outcome.FAIL),
        /** Only the first attempt at one item shows the duplicate. */
        DUPLICATES_ONCE(Outcome.FAIL);

        final Outcome outcome;

        Kind(Outcome outcome) {
            this.outcome = outcome;
        }
    }

    SimulatedEngine(String runId, Kind kind, int machineCount, int batchesPerTrace, String defectiveItemId) {
        this(runId, kind, machineCount, batchesPerTrace, defectiveItemId, Workload.createMinimal(machineCount));
    }

    static SimulatedEngine drawEngine(World world, String runId, int maxMachineCount, int batchesPerTrace) {
        return new SimulatedEngine(
                runId,
                world.drawElement(List.of(Kind.values())),
                1 + world.random.nextInt(maxMachineCount),
                batchesPerTrace,
                world.drawElement(List.of("main", "trace-0", "trace-1/0")));
    }

    List<WorkItem> listInitialItems() {
        return Stream.concat(
                        Stream.of(new WorkItem("main", machineCount)),
                        IntStream.range(0, TRACE_COUNT).mapToObj(index -> new WorkItem("trace-" + index, 0)))
                .toList();
    }

    List<WorkItem> listFollowUps(WorkItem item) {
        return IntStream.range(0, item.needsMachines() || item.id().contains("/") ? 0 : batchesPerTrace)
                .mapToObj(index -> new WorkItem(item.id() + "/" + index, 0))
                .toList();
    }

    List<WorkItem> listAllItems() {
        return listInitialItems().stream()
                .flatMap(item -> Stream.concat(Stream.of(item), listFollowUps(item).stream()))
                .toList();
    }
}
