package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Causes the failures that no plan contains. Some are too short to be recorded. */
final class UnplannedFaults {
    enum Kind {
        SLOW_STORE,
        SLOW_STORE_FOR_HOST,
        SLOW_HEARTBEATS,
        /** Transactions take effect at once, and their replies are late. */
        SLOW_REPLIES_FOR_HOST,
        SLOW_WITNESS,
        HOST_STALL,
        AGENT_STALL,
        /** Every agent stalls again and again. */
        LAB_STALLS,
        CLOSED_CONNECTIONS,
        HOST_EXIT,
        SERVICE_EXIT
    }

    private static final Set<Kind> FAULT_KINDS = Set.of(Kind.HOST_EXIT, Kind.SERVICE_EXIT, Kind.CLOSED_CONNECTIONS);
    private static final List<String> HELD_SHAPES =
            List.of("claim", StoreClient.LONG_POLL_SHAPE, "heartbeat", "commit", "await");

    private final Context context;
    private final List<Host> hosts;
    private final StoreServer server;
    private final Gateway gateway;
    private final boolean storeClosesConnections;
    private final Set<Kind> appliedKinds = EnumSet.noneOf(Kind.class);
    private final Set<Integer> disturbedSteps = new HashSet<>();
    private final Map<Integer, TimeRange> lastStallsByAgent = new HashMap<>();
    private final Set<Integer> stalledAgents = new HashSet<>();
    private long endNs;

    UnplannedFaults(
            Context context, List<Host> hosts, StoreServer server, Gateway gateway, boolean storeClosesConnections) {
        this.storeClosesConnections = storeClosesConnections;
        this.context = context;
        this.hosts = hosts;
        this.server = server;
        this.gateway = gateway;
    }

    /** Schedules up to two faults shortly after the start of a workflow. */
    void scheduleFaults() {
        RandomSource random = context.random();
        for (int count = random.drawInteger(-2, 2); count > 0; count--) {
            long delayNs = random.drawDelayNs(5, 5000);
            long durationNs = drawDurationNs();
            endNs = Math.max(endNs, context.getTimeNs() + delayNs + durationNs);
            context.loop()
                    .scheduleAction(
                            delayNs,
                            () -> applyFault(
                                    random.drawConstant(Kind.class),
                                    random.drawInteger(0, hosts.size() - 1),
                                    durationNs));
        }
    }

    /** May start noise while {@code host} runs {@code step}, at most once for each step of the load. */
    void disturbExecutor(int host, int step) {
        Kind kind = context.random().drawConstant(Kind.class);
        if (step >= Workload.HOST_COUNT
                && !FAULT_KINDS.contains(kind)
                && context.random().drawBoolean(0.4)
                && disturbedSteps.add(step)) {
            long durationNs = drawDurationNs();
            endNs = Math.max(endNs, context.getTimeNs() + durationNs);
            applyFault(kind, host, durationNs);
        }
    }

    /** May start noise on {@code host} at some time within {@code periodNs}. */
    void scheduleNoise(int host, long periodNs) {
        Kind kind = context.random().drawConstant(Kind.class);
        long delayNs = context.random().drawNs(0, periodNs);
        long durationNs = drawDurationNs();
        if (!FAULT_KINDS.contains(kind)) {
            endNs = Math.max(endNs, context.getTimeNs() + delayNs + durationNs);
            context.loop().scheduleAction(delayNs, () -> applyFault(kind, host, durationNs));
        }
    }

    /** Holds one of the next messages of {@code host}, as an experiment does: briefly, or past every timeout. */
    void holdMessage(int host) {
        RandomSource random = context.random();
        long overrunNs = context.plan().getOverrunTime().toNanos();
        long durationNs =
                random.drawBoolean(0.2) ? random.drawDelayNs(5, 100) : random.drawNs(overrunNs, 2 * overrunNs);
        long expiryNs = context.getTimeNs() + overrunNs;
        endNs = Math.max(endNs, expiryNs + durationNs);
        hosts.get(host)
                .network
                .armHold(new HostNetwork.MessageHold(
                        random.drawElement(HELD_SHAPES), random.drawBoolean(0.5), durationNs, expiryNs));
    }

    private long drawDurationNs() {
        RandomSource random = context.random();
        return random.drawBoolean(0.4)
                ? random.drawDelayNs(5, 1000)
                : random.drawNs(0, 2 * context.plan().getOverrunTime().toNanos());
    }

    boolean isIdle() {
        return context.getTimeNs() > endNs;
    }

    Set<Kind> getAppliedKinds() {
        return appliedKinds;
    }

    private void applyFault(Kind kind, int index, long durationNs) {
        Host host = hosts.get(index);
        boolean isAvailable = switch (kind) {
            case HOST_STALL -> host.isReady();
            case HOST_EXIT -> host.isReady() && !host.isReserved;
            case SERVICE_EXIT -> server.isUp() && server.members.stream().noneMatch(member -> member.isReserved);
            default -> true;
        };
        if (!isAvailable) {
            return;
        }
        appliedKinds.add(kind);
        addIncident(kind, index, durationNs);
        switch (kind) {
            case SLOW_STORE -> server.delayRequests(durationNs, _ -> true);
            case SLOW_STORE_FOR_HOST -> server.delayRequests(durationNs, request -> request.getHost() == index);
            case SLOW_HEARTBEATS ->
                server.delayRequests(durationNs, request -> request.getShape().equals("heartbeat"));
            case SLOW_REPLIES_FOR_HOST ->
                server.delayRequests(durationNs, request -> request.getHost() == index && request.hasReply());
            case SLOW_WITNESS -> gateway.delayAcks(durationNs);
            case HOST_STALL -> holdQueue(host.getWorker().process.getPauses(), durationNs);
            case AGENT_STALL -> stallAgent(Workload.getAgent(index), durationNs);
            case LAB_STALLS -> {
                for (int part = 0; part < 4; part++) {
                    context.loop()
                            .scheduleAction(
                                    part * durationNs / 4,
                                    () -> Workload.GROUPS.forEach(group -> stallAgent(group.index(), durationNs / 5)));
                }
            }
            case CLOSED_CONNECTIONS -> {
                server.delayRequests(durationNs, request -> request.getHost() == index);
                context.loop().scheduleAction(durationNs / 10, () -> closeConnections(host));
            }
            case HOST_EXIT -> {
                host.isReserved = true;
                host.watchExit(false, () -> host.startProcess(() -> host.isReserved = false));
                host.getWorker().process.exitProcess();
            }
            case SERVICE_EXIT -> restartService(durationNs);
        }
    }

    /** A delay is a fault once it outlasts a declared timeout. Delays add up, so {@link Gateway} and {@link StoreClient} decide that. */
    private void addIncident(Kind kind, int host, long durationNs) {
        boolean isFault = FAULT_KINDS.contains(kind) && !(kind == Kind.CLOSED_CONNECTIONS && storeClosesConnections);
        int target = switch (kind) {
            case SLOW_STORE_FOR_HOST, SLOW_REPLIES_FOR_HOST, HOST_STALL, HOST_EXIT, CLOSED_CONNECTIONS -> host;
            case SLOW_STORE, SLOW_HEARTBEATS, SLOW_WITNESS, AGENT_STALL, LAB_STALLS, SERVICE_EXIT ->
                Incidents.ALL_HOSTS;
        };
        context.truth()
                .incidents
                .addIncident(
                        isFault ? Exposure.FAULT : Exposure.NOISE,
                        target,
                        context.getTimeNs(),
                        context.getTimeNs() + durationNs);
    }

    private void closeConnections(Host host) {
        Sender sender = host.getWorker().process.sender;
        if (context.design().architecture() == Architecture.PLAIN) {
            server.closeConnections(sender.host(), storeClosesConnections ? Initiator.TARGET : Initiator.HARNESS);
        } else {
            context.runOnAgent(sender, () -> {
                context.truth()
                        .incidents
                        .addIncident(Exposure.FAULT, sender.host(), context.getTimeNs(), context.getTimeNs());
                server.resetAllConnections(sender);
            });
        }
    }

    private void holdQueue(HoldQueue queue, long durationNs) {
        queue.addHold();
        context.loop().scheduleAction(durationNs, queue::removeHold);
    }

    /** An agent measures the time between two readings of its clock, so overlapping stalls are one stall. */
    private void stallAgent(int agent, long durationNs) {
        HoldQueue queue = context.agentStalls().get(agent);
        holdQueue(queue, durationNs);
        if (stalledAgents.add(agent)) {
            long startNs = context.getTimeNs();
            queue.runAction(() -> {
                stalledAgents.remove(agent);
                recordStall(agent, new TimeRange(startNs, context.getTimeNs()));
            });
        }
    }

    /** Agent 1 reaches the services through agent 0, so its probes notice that agent's stalls too. */
    private void recordStall(int agent, TimeRange stall) {
        // It cuts off its own hosts, and agent 0 cuts every host off from the services.
        if (stall.getLengthNs() >= context.design().getFreezeThresholdNs()) {
            IntStream.range(0, Workload.HOST_COUNT)
                    .filter(host -> agent == 0 || Workload.getAgent(host) == agent)
                    .forEach(host ->
                            context.truth().incidents.addIncident(Exposure.FAULT, host, stall.minNs(), stall.maxNs()));
        }
        // The agent records two consecutive stalls of half the threshold as one.
        long halfThresholdNs = context.getStallThresholdNs() / 2;
        TimeRange previous = stall.getLengthNs() > halfThresholdNs ? lastStallsByAgent.put(agent, stall) : null;
        long startNs = previous != null && stall.minNs() - previous.maxNs() < halfThresholdNs
                ? previous.minNs()
                : stall.minNs();
        if (stall.maxNs() - startNs > context.getStallThresholdNs()) {
            for (int observer = agent; observer < Workload.GROUPS.size(); observer++) {
                int recorder = observer;
                context.loop()
                        .scheduleAction(
                                context.random().drawDelayNs(0.01, 5),
                                () -> context.log()
                                        .recordEvent(recorder, new AgentStalled(context.getTimeNs() - startNs)));
            }
        }
    }

    private void restartService(long durationNs) {
        server.crashServer();
        long detectionNs = context.random().drawDelayNs(0.5, 50);
        // The service is also down until its exit is detected.
        context.truth()
                .incidents
                .addIncident(
                        Exposure.FAULT,
                        Incidents.ALL_HOSTS,
                        context.getTimeNs(),
                        context.getTimeNs() + detectionNs + durationNs);
        context.loop()
                .scheduleAction(detectionNs, () -> context.recordServiceEvents(name -> new ServiceExited(name, 1)));
        context.loop().scheduleAction(detectionNs + durationNs, () -> {
            server.restartServer();
            context.recordServiceEvents(ServiceReady::new);
        });
    }
}
