package dev.effectcert.coordinator.task;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The agents' room for main work, which decides when a run leaves a lab's queue. Only a small run overtakes one that waits for room,
 * and only into the {@link SmallRunReserve}, which the other does not need. So no run starves. Immutable.
 */
public final class MainPool {
    public record Machine(String address, Capacity total, Capacity largeUsage, Capacity smallUsage) {
        public Machine(String address, Capacity total) {
            this(address, total, Capacity.ZERO, Capacity.ZERO);
        }

        public Machine withRun(Capacity usage, boolean isSmall) {
            return isSmall
                    ? new Machine(address, total, largeUsage, smallUsage.plus(usage))
                    : new Machine(address, total, largeUsage.plus(usage), smallUsage);
        }

        Capacity getFree() {
            return total.minus(largeUsage).minus(smallUsage);
        }
    }

    /** {@code groupSizes} has the host count of each group; a group cannot be split between agents. */
    public record Request(List<Integer> groupSizes, boolean isSmall) {}

    public record Share(String address, int hostCount) {}

    public record Admission(int queueIndex, List<Share> shares) {}

    private final List<Machine> machines;
    private final Map<String, Capacity> reserves;

    public MainPool(List<Machine> machines) {
        this.machines = List.copyOf(machines);
        reserves = SmallRunReserve.computeReserves(
                machines.stream().collect(Collectors.toMap(Machine::address, Machine::total)));
    }

    /** Returns the run to admit now. One that needs agents that are down is passed over, or it would stop the lab. */
    public Optional<Admission> findNext(List<Request> orderedQueue) {
        int firstIndex = findRequest(orderedQueue, /* mustBeSmall= */ false, Machine::total);
        if (firstIndex < 0) {
            return Optional.empty();
        }
        Request first = orderedQueue.get(firstIndex);
        if (first.isSmall()) {
            return admitRun(orderedQueue, firstIndex, this::getFreeReserve)
                    .or(() -> admitRun(orderedQueue, firstIndex, Machine::getFree));
        }
        if (selectMachines(first.groupSizes(), this::getUnreserved).isEmpty()) {
            return admitRun(orderedQueue, firstIndex, Machine::getFree);
        }
        return admitRun(orderedQueue, firstIndex, this::getFreeUnreserved).or(() -> {
            int smallIndex = findRequest(orderedQueue, /* mustBeSmall= */ true, this::getReserve);
            return smallIndex < 0 ? Optional.empty() : admitRun(orderedQueue, smallIndex, this::getFreeReserve);
        });
    }

    public boolean fitsWhenIdle(List<Integer> groupSizes) {
        return selectMachines(groupSizes, Machine::total).isPresent();
    }

    /** Returns the index of the first request that fits into {@code room}, or -1. */
    private int findRequest(List<Request> queue, boolean mustBeSmall, Function<Machine, Capacity> room) {
        return IntStream.range(0, queue.size())
                .filter(index -> (!mustBeSmall || queue.get(index).isSmall())
                        && selectMachines(queue.get(index).groupSizes(), room).isPresent())
                .findFirst()
                .orElse(-1);
    }

    private Optional<Admission> admitRun(List<Request> queue, int queueIndex, Function<Machine, Capacity> room) {
        List<Integer> groupSizes = queue.get(queueIndex).groupSizes();
        return selectMachines(groupSizes, room)
                .map(selected -> new Admission(
                        queueIndex,
                        IntStream.range(0, selected.size())
                                .mapToObj(index -> new Share(
                                        selected.get(index).address(),
                                        HostPlacement.countHosts(
                                                groupSizes, index, selected.size(), /* hasServiceAgent= */ false)))
                                .toList()));
    }

    private Optional<List<Machine>> selectMachines(List<Integer> groupSizes, Function<Machine, Capacity> room) {
        return HostPlacement.selectMachines(
                groupSizes,
                1,
                machines.stream()
                        .filter(machine -> room.apply(machine).runs() > 0)
                        .toList(),
                machine -> room.apply(machine).hosts());
    }

    private Capacity getReserve(Machine machine) {
        return reserves.getOrDefault(machine.address(), Capacity.ZERO);
    }

    private Capacity getUnreserved(Machine machine) {
        return machine.total().minus(getReserve(machine));
    }

    private Capacity getFreeReserve(Machine machine) {
        return machine.getFree().limitTo(getReserve(machine).minus(machine.smallUsage()));
    }

    private Capacity getFreeUnreserved(Machine machine) {
        return machine.getFree().limitTo(getUnreserved(machine).minus(machine.largeUsage()));
    }
}
