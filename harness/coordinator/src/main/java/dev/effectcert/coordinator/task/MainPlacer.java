package dev.effectcert.coordinator.task;

import dev.effectcert.coordinator.task.MainRoom.Partition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The only rule that gives agents to main tasks. The scheduler starts what it decides, and a lab's admission and forecast ask it what it
 * would decide. Requests are served in order. Only a small run overtakes one that waits for room, and only into the {@link SmallRunReserve},
 * which the other does not need. A request that needs more than the lab has now delays no other. An instance makes one pass.
 */
final class MainPlacer {
    static final String NO_ROOM = "no healthy agent has room for the run's main task";
    private static final MainDecision EARLIER_RUN_WAITS =
            new MainDecision.Waiting("an earlier run waits for room, and goes first");

    private enum Wait {
        NONE,
        FOR_UNRESERVED_ROOM,
        FOR_ANY_ROOM
    }

    private final Map<String, MainRoom> rooms = new LinkedHashMap<>();
    private final int pendingAgentCount;
    private final int runCount;
    private final boolean hasRivalRequests;
    private Wait earlierWait = Wait.NONE;

    /**
     * @param layouts those of the main tasks that hold a lease
     * @param requestCount the runs that need a main task, queued ones included
     * @param runCount those, and the other runs that have tasks
     */
    MainPlacer(
            List<AgentTable.Machine> machines,
            int pendingAgentCount,
            List<MainLayout> layouts,
            int requestCount,
            int runCount) {
        this.pendingAgentCount = pendingAgentCount;
        this.runCount = runCount;
        hasRivalRequests = requestCount > 1;
        Map<String, Capacity> reserves = SmallRunReserve.computeReserves(machines.stream()
                .collect(Collectors.toMap(machine -> machine.member().agent(), AgentTable.Machine::getMainCapacity)));
        for (AgentTable.Machine machine : machines) {
            String agent = machine.member().agent();
            rooms.put(agent, new MainRoom(machine, reserves.getOrDefault(agent, Capacity.ZERO)));
        }
        layouts.forEach(this::addLayout);
    }

    /** Later requests of this pass find the room of a placed one taken. */
    MainDecision placeRequest(MainRequest request) {
        if (earlierWait == Wait.FOR_ANY_ROOM || (earlierWait != Wait.NONE && !request.isSmall())) {
            return EARLIER_RUN_WAITS;
        }
        Search search = createSearch(request);
        Partition partition = selectPartition(search);
        Optional<MainLayout> layout = request.isSmall() && partition == Partition.WHOLE
                ? search.placeSmallWork()
                : search.placeWork(partition);
        if (layout.isPresent()) {
            addLayout(layout.get());
            return new MainDecision.Placed(layout.get());
        }
        if (search.fitsWhenIdle(partition)) {
            earlierWait = partition == Partition.UNRESERVED ? Wait.FOR_UNRESERVED_ROOM : Wait.FOR_ANY_ROOM;
        } else if (earlierWait != Wait.NONE) {
            return EARLIER_RUN_WAITS;
        }
        return new MainDecision.Waiting(describeShortage(request)
                .orElseGet(() -> "%s until other runs' main tasks end; it needs %d hosts"
                        .formatted(NO_ROOM, request.countHosts())));
    }

    /** Is empty if {@code request} fits the responding agents once they are idle. */
    Optional<String> describeShortage(MainRequest request) {
        return HostPlacement.describeShortage(
                        request.groupSizes(),
                        rooms.values().stream()
                                .filter(MainRoom::isResponding)
                                .map(room -> room.countTotalHosts(Partition.WHOLE))
                                .toList())
                .map(shortage -> NO_ROOM + ": " + shortage);
    }

    private Partition selectPartition(Search search) {
        if (search.request.isSmall()) {
            return earlierWait == Wait.NONE ? Partition.WHOLE : Partition.RESERVE;
        }
        return search.fitsWhenIdle(Partition.UNRESERVED) ? Partition.UNRESERVED : Partition.WHOLE;
    }

    /** A backoff leaves an agent out only if the others can take the task. */
    private Search createSearch(MainRequest request) {
        Search search = new Search(request, room -> !room.isBackedOff(request));
        return search.fitsWhenIdle(Partition.WHOLE) ? search : new Search(request, _ -> true);
    }

    private void addLayout(MainLayout layout) {
        layout.countHostsByAgent().forEach((agent, hostCount) -> {
            MainRoom room = rooms.get(agent);
            if (room != null) {
                room.addTask(layout, hostCount);
            }
        });
    }

    /** The search for the agents of one request. */
    private final class Search {
        private final MainRequest request;
        private final List<MainRoom> candidates;
        private final int minAgentCount;

        Search(MainRequest request, Predicate<MainRoom> isCandidate) {
            this.request = request;
            candidates = rooms.values().stream()
                    .filter(room -> room.countTotalHosts(Partition.WHOLE) > 0)
                    .filter(isCandidate)
                    .toList();
            minAgentCount = Math.max(1, Math.min(request.minAgentCount(), candidates.size() + pendingAgentCount));
        }

        boolean fitsWhenIdle(Partition partition) {
            return HostPlacement.selectMachines(
                            request.groupSizes(), minAgentCount, candidates, room -> room.countTotalHosts(partition))
                    .isPresent();
        }

        Optional<MainLayout> placeWork(Partition partition) {
            return packHosts(partition, _ -> true)
                    .map(packed ->
                            request.isFullSize() ? addServiceAgent(spreadHosts(packed, partition), partition) : packed);
        }

        /**
         * A store that shares its agent with hosts can halve the load's rate, so it gets an agent even if a later request needs that one.
         * The agent must be as large as the one that it relieves, and another must remain for cells.
         */
        private MainLayout addServiceAgent(MainLayout layout, Partition partition) {
            if (!request.hasServices()
                    || layout.hasServiceAgent()
                    || rooms.size() <= layout.members().size() + 1) {
                return layout;
            }
            int minHostCount = Objects.requireNonNull(
                            rooms.get(layout.members().getFirst().agent()))
                    .countTotalHosts(Partition.WHOLE);
            return candidates.stream()
                    .filter(room -> room.acceptsServices(partition)
                            && room.countTotalHosts(partition) >= minHostCount
                            && room.countFailures(request) == 0
                            && !layout.members().contains(room.getMember()))
                    .min(Comparator.comparing(MainRoom::hasMainTask))
                    .map(room -> new MainLayout(
                            request,
                            Stream.concat(Stream.of(room.getMember()), layout.members().stream())
                                    .toList(),
                            /* hasServiceAgent= */ true,
                            /* isWorking= */ true))
                    .orElse(layout);
        }

        /**
         * It and a full-size load would slow each other down, so they share an agent only if no other has room, or if that room may be
         * what another request waits for.
         */
        Optional<MainLayout> placeSmallWork() {
            Predicate<MainRoom> isUndisturbed = room -> !room.hasFullSizeWork() && room.countFailures(request) == 0;
            return packHosts(Partition.RESERVE, isUndisturbed)
                    .or(() ->
                            packHosts(Partition.RESERVE, room -> hasRivalRequests && room.countFailures(request) == 0))
                    .or(() -> packHosts(Partition.WHOLE, isUndisturbed))
                    .or(() -> packHosts(Partition.WHOLE, _ -> true));
        }

        /**
         * Returns the fewest agents that have room for the hosts. The loss of one member fails the others too, so only their counts of
         * failures show which agent to avoid.
         */
        private Optional<MainLayout> packHosts(Partition partition, Predicate<MainRoom> isAllowed) {
            List<MainRoom> free = listFreeRooms(partition).filter(isAllowed).toList();
            return free.stream()
                    .map(room -> room.countFailures(request))
                    .distinct()
                    .sorted()
                    .map(maxFailureCount -> HostPlacement.selectMachines(
                            request.groupSizes(),
                            minAgentCount,
                            free.stream()
                                    .filter(room -> room.countFailures(request) <= maxFailureCount)
                                    .toList(),
                            room -> room.countFreeHosts(partition)))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .map(selected -> createLayout(selected, /* hasServiceAgent= */ false));
        }

        /**
         * Widens the layout of a full-size run within its share of the agents without main work, which all runs divide. Up to half of
         * that share gets hosts, and one more agent the services, if that leaves one for cells. Further agents with hosts would idle while
         * the services bound the load, and could start no cell.
         */
        private MainLayout spreadHosts(MainLayout packed, Partition partition) {
            List<MainRoom> idle = listFreeRooms(partition)
                    .filter(room -> !room.hasMainTask() && room.countFailures(request) == 0)
                    .sorted(Comparator.comparingInt((MainRoom room) -> room.countFreeHosts(partition))
                            .reversed())
                    .toList();
            int shareCount = idle.size() / runCount;
            int groupCount = request.groupSizes().size();
            int groupsPerAgent = Math.ceilDiv(groupCount, Math.max(1, shareCount / 2));
            int hostAgentCount = Math.max(packed.members().size(), Math.ceilDiv(groupCount, groupsPerAgent));
            int serviceAgentCount = request.hasServices() && hostAgentCount + 1 < shareCount ? 1 : 0;
            int agentCount = hostAgentCount + serviceAgentCount;
            if (agentCount == packed.members().size()) {
                return packed;
            }
            return HostPlacement.selectMachines(
                            request.groupSizes(),
                            hostAgentCount,
                            idle.subList(serviceAgentCount, agentCount),
                            room -> room.countFreeHosts(partition))
                    .map(_ -> createLayout(idle.subList(0, agentCount), serviceAgentCount > 0))
                    .orElse(packed);
        }

        private Stream<MainRoom> listFreeRooms(Partition partition) {
            return candidates.stream().filter(room -> room.countFreeHosts(partition) > 0);
        }

        private MainLayout createLayout(List<MainRoom> selected, boolean hasServiceAgent) {
            return new MainLayout(
                    request,
                    selected.stream().map(MainRoom::getMember).toList(),
                    hasServiceAgent,
                    /* isWorking= */ true);
        }
    }
}
