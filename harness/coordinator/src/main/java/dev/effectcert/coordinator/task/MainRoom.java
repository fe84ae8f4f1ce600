package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;

/** The room of one agent for main tasks, during one pass of a {@link MainPlacer}. */
final class MainRoom {
    /** The part of an agent that a main task may use. */
    enum Partition {
        WHOLE,
        RESERVE,
        UNRESERVED
    }

    private final AgentTable.Machine machine;
    private final Capacity reserve;
    private Capacity largeUsage = Capacity.ZERO;
    private Capacity smallUsage = Capacity.ZERO;
    private int workingHostCount;
    private int quietLargeHostCount;
    private boolean hasFullSizeWork;
    private boolean isReservedForServices;

    MainRoom(AgentTable.Machine machine, Capacity reserve) {
        this.machine = machine;
        this.reserve = reserve;
    }

    void addTask(MainLayout layout, int hostCount) {
        Capacity usage = new Capacity(hostCount, 1);
        if (layout.request().isSmall()) {
            smallUsage = smallUsage.plus(usage);
        } else {
            largeUsage = largeUsage.plus(usage);
        }
        workingHostCount += layout.isWorking() ? hostCount : 0;
        quietLargeHostCount += layout.isWorking() || layout.request().isSmall() ? 0 : hostCount;
        hasFullSizeWork |= layout.isWorking() && layout.request().isFullSize();
        isReservedForServices |= layout.isWorking()
                && layout.hasServiceAgent()
                && layout.members().getFirst().equals(getMember());
    }

    TaskMember getMember() {
        return machine.member();
    }

    boolean isResponding() {
        return machine.isResponding();
    }

    boolean isBackedOff(MainRequest request) {
        return machine.excludedRunIds().contains(request.runId());
    }

    int countFailures(MainRequest request) {
        return machine.failureCountsByRun().getOrDefault(request.runId(), 0);
    }

    boolean hasFullSizeWork() {
        return hasFullSizeWork;
    }

    boolean hasMainTask() {
        return largeUsage.plus(smallUsage).runs() > 0;
    }

    /** Returns whether the services of a further main task can have this agent to themselves. Hosts in their quiet window may stay. */
    boolean acceptsServices(Partition partition) {
        return workingHostCount == 0 && countFreeHosts(partition) > 0;
    }

    /** Counts the hosts that a main task could have in {@code partition} if this agent were idle. */
    int countTotalHosts(Partition partition) {
        return countUsableHosts(getTotal(partition));
    }

    /** Counts the hosts that a further main task can have in {@code partition} now. */
    int countFreeHosts(Partition partition) {
        Capacity countedLargeUsage = largeUsage.minus(new Capacity(countUnchargedHosts(), 0));
        Capacity free = getTotal(Partition.WHOLE).minus(countedLargeUsage).minus(smallUsage);
        Capacity usage = partition == Partition.RESERVE ? smallUsage : countedLargeUsage;
        return machine.isResponding() && !isReservedForServices
                ? countUsableHosts(free.limitTo(getTotal(partition).minus(usage)))
                : 0;
    }

    /**
     * Hosts in their quiet window need memory, but hardly any processor time. So they give way as far as the agent has memory for all
     * new hosts. Working hosts may not have claimed theirs yet. The window of a small run is short.
     */
    private int countUnchargedHosts() {
        int freeCount = machine.capacity().maxHostCount() - largeUsage.hosts() - smallUsage.hosts();
        return Math.clamp(
                (long) machine.capacity().spareHostCount() - workingHostCount - freeCount, 0, quietLargeHostCount);
    }

    private Capacity getTotal(Partition partition) {
        return switch (partition) {
            case WHOLE -> machine.getMainCapacity();
            case RESERVE -> reserve;
            case UNRESERVED -> machine.getMainCapacity().minus(reserve);
        };
    }

    private static int countUsableHosts(Capacity capacity) {
        return capacity.runs() > 0 ? Math.max(0, capacity.hosts()) : 0;
    }
}
