package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The confirmed faults, exits and stalls of a run, indexed by what they affect. */
public final class ProcessFacts {
    private final Map<Integer, List<Fact>> byHost = new TreeMap<>();
    private final Map<Integer, List<Fact>> byAgent = new TreeMap<>();
    private final Map<Integer, List<Fact>> canaryLapsesByAgent = new TreeMap<>();
    private final List<Fact> serviceOutages = new ArrayList<>();
    private final List<Fact> hostExits = new ArrayList<>();

    public ProcessFacts(Plan plan, RunLog log) {
        for (Fault fault : plan.getFaults()) {
            log.findFaultEvent(fault, FaultLanded.class)
                    .ifPresent(landing -> log.findFaultEvent(fault, FaultStarted.class)
                            .ifPresent(start -> addFault(fault, start, landing, log, plan)));
        }
        // An exit is recorded after it happened, and the engine may have noticed it first.
        long detectionDelayNs = plan.getStallThreshold().toNanos();
        addHostExits(log, detectionDelayNs);
        addServiceExits(plan, log, detectionDelayNs);
        addExperimentActions(log);
        addCanaryLapses(log, plan.getProfile().windows().canaryLapse().toNanos());
        for (Recorded<HostStalled> stall : log.listEvents(HostStalled.class)) {
            addDisturbance(Fact.createMeasured(
                    Kind.HOST_STALL,
                    stall.event().sender(),
                    stall,
                    stall.event().durationNs()));
        }
        for (Recorded<AgentStalled> stall : log.listEvents(AgentStalled.class)) {
            addDisturbance(Fact.createMeasured(
                    Kind.AGENT_STALL, null, stall, stall.event().durationNs()));
        }
        for (Recorded<DiskStalled> stall : log.listEvents(DiskStalled.class)) {
            addDisturbance(Fact.createMeasured(
                    Kind.DISK_STALL, null, stall, stall.event().durationNs()));
        }
        for (Recorded<ReadingPaused> pause : log.listEvents(ReadingPaused.class)) {
            addDisturbance(Fact.createMeasured(
                    Kind.AGENT_STALL,
                    pause.event().sender(),
                    pause,
                    pause.event().durationNs()));
        }
    }

    /** Streams what affected any incarnation of {@code host}, its {@code agent}, or the services. */
    public Stream<Fact> streamForHost(int host, int agent) {
        Stream.Builder<Fact> disturbances = Stream.builder();
        forEachOfHost(host, agent, disturbances);
        return disturbances.build();
    }

    public void forEachOfHost(int host, int agent, Consumer<Fact> consumer) {
        byHost.getOrDefault(host, List.of()).forEach(consumer);
        byAgent.getOrDefault(agent, List.of()).forEach(consumer);
        serviceOutages.forEach(consumer);
    }

    public Stream<Fact> streamHostExits() {
        return hostExits.stream();
    }

    public Stream<Fact> streamServiceOutages() {
        return serviceOutages.stream().filter(outage -> outage.kind() == Kind.SERVICE_OUTAGE);
    }

    public boolean overlapsAgentStall(Fact disturbance) {
        return byAgent.getOrDefault(disturbance.agent(), List.of()).stream()
                .anyMatch(stall ->
                        stall.kind() == Kind.AGENT_STALL && stall.period().overlapsRange(disturbance.period()));
    }

    /** Streams the periods in which the gateway of {@code agent} is not known to have accepted and read requests. */
    public Stream<Fact> streamCanaryLapses(int agent) {
        return canaryLapsesByAgent.getOrDefault(agent, List.of()).stream();
    }

    private void addCanaryLapses(RunLog log, long lapseNs) {
        Map<Integer, Long> previousNsByAgent = new TreeMap<>();
        for (Recorded<CanaryPlanted> canary : log.listEvents(CanaryPlanted.class)) {
            Long previousNs = previousNsByAgent.put(canary.getAgent(), canary.timeNs());
            if (previousNs != null && canary.timeNs() - previousNs > lapseNs) {
                canaryLapsesByAgent
                        .computeIfAbsent(canary.getAgent(), _ -> new ArrayList<>())
                        .add(Fact.createForRecord(Kind.AGENT_STALL, null, canary, previousNs, canary.timeNs()));
            }
        }
    }

    private void addFault(
            Fault fault, Recorded<FaultStarted> start, Recorded<FaultLanded> landing, RunLog log, Plan plan) {
        TimeRange period = new TimeRange(start.timeNs(), log.getFaultEndNs(fault))
                .intersectRange(
                        // These wait for a reply, and then discard replies for the settle time.
                        fault.kind() == Fault.Kind.LOST_REPLY || fault.kind() == Fault.Kind.RESET
                                ? new TimeRange(landing.timeNs(), landing.timeNs())
                                        .addMargin(plan.getSettleTime().toNanos())
                                : TimeRange.UNBOUNDED);
        List<RecordId> records = log.getRecordsByFault().getOrDefault(fault.id(), List.of()).stream()
                .map(EvidenceRecord::id)
                .toList();
        if (fault.role() == Fault.Role.SERVICES) {
            Fact outage = new Fact(Kind.SERVICE_OUTAGE, null, start.getAgent(), period, records);
            addDisturbance(outage);
            addDowntime(plan, log, outage, landing);
        }
        for (Sender target : start.event().targets()) {
            listKinds(fault).forEach(kind -> addDisturbance(new Fact(kind, target, start.getAgent(), period, records)));
        }
    }

    private static List<Kind> listKinds(Fault fault) {
        return switch (fault.kind()) {
            case CRASH -> List.of(Kind.EXIT);
            case STOP -> List.of(Kind.STOP);
            case PAUSE -> List.of(Kind.PAUSE);
            case LOST_REPLY, RESET -> List.of(Kind.BROKEN_LINK);
            // It touches one attempt, whose ack anomaly shows it.
            case WITHHELD_ACK -> List.of();
            case PARTITION ->
                switch (Objects.requireNonNull(fault.partition()).target()) {
                    case WITNESS -> List.of(Kind.WITNESS_PARTITION);
                    case SERVICES, PEERS -> List.of(Kind.LINK_PARTITION);
                    case ALL -> List.of(Kind.WITNESS_PARTITION, Kind.LINK_PARTITION);
                };
        };
    }

    private void addHostExits(RunLog log, long detectionDelayNs) {
        Map<Integer, List<Recorded<HostReady>>> readinessByHost = log.listEvents(HostReady.class).stream()
                .collect(Collectors.groupingBy(ready -> ready.event().sender().host()));
        for (Recorded<HostExited> exit : log.listEvents(HostExited.class)) {
            Sender sender = exit.event().sender();
            boolean isFault = byHost.getOrDefault(sender.host(), List.of()).stream()
                    .anyMatch(known -> known.kind() == Kind.EXIT && sender.equals(known.sender()));
            if (!isFault) {
                long endNs = findNextTimeNs(exit, readinessByHost.getOrDefault(sender.host(), List.of()).stream());
                addDisturbance(Fact.createDetected(Kind.EXIT, sender, exit, detectionDelayNs, endNs));
            }
        }
    }

    private void addServiceExits(Plan plan, RunLog log, long detectionDelayNs) {
        List<Recorded<ServiceReady>> readiness = log.listEvents(ServiceReady.class);
        for (Recorded<ServiceExited> exit : log.listEvents(ServiceExited.class)) {
            String service = exit.event().service();
            long endNs = findNextTimeNs(
                    exit,
                    readiness.stream().filter(ready -> ready.event().service().equals(service)));
            Fact outage = Fact.createDetected(Kind.SERVICE_OUTAGE, null, exit, detectionDelayNs, endNs);
            addDisturbance(outage);
            if (plan.getManifest().services().size() == 1) {
                addDowntime(plan, log, outage, exit);
            }
        }
    }

    /** Adds the time from the {@code exit} of all services until the first is started. Peers may grant claims without them. */
    private void addDowntime(Plan plan, RunLog log, Fact outage, Recorded<?> exit) {
        if (plan.getManifest().capabilities().contains(Capability.PEER_LINKS)) {
            return;
        }
        long readyNs = outage.period().maxNs();
        long restartNs = findNextTimeNs(exit, log.listEvents(ServiceStarting.class, exit.getAgent()).stream());
        // A bundle of version 0.2.0 or earlier has only the readiness, which is recorded some time after the restart.
        long endNs = restartNs <= readyNs ? restartNs : (exit.timeNs() + readyNs) / 2;
        if (endNs < TimeRange.INFINITY_NS) {
            addDisturbance(new Fact(
                    Kind.SERVICES_DOWN, null, outage.agent(), new TimeRange(exit.timeNs(), endNs), outage.records()));
        }
    }

    private void addExperimentActions(RunLog log) {
        for (Recorded<MessageHeld> record : log.listEvents(MessageHeld.class)) {
            MessageHeld hold = record.event();
            Long delayNs = hold.replyDelayNs();
            if (delayNs != null) {
                TimeRange period = new TimeRange(record.timeNs() - hold.durationNs() - delayNs, record.timeNs());
                addDisturbance(new Fact(
                        Kind.REPLY_HOLD, hold.sender(), record.getAgent(), period, List.of(record.id()), delayNs));
                continue;
            }
            addDisturbance(Fact.createMeasured(classifyHold(hold), hold.sender(), record, hold.durationNs()));
            if (hold.connectionClosed()) {
                addDisturbance(Fact.createMeasured(Kind.CLOSED_HOLD, hold.sender(), record, hold.durationNs()));
            }
        }
        for (Recorded<ConnectionsReset> reset : log.listEvents(ConnectionsReset.class)) {
            if (reset.event().connectionCount() > 0) {
                addDisturbance(Fact.createMeasured(
                        Kind.BROKEN_LINK,
                        reset.event().sender(),
                        reset,
                        reset.event().durationNs()));
            }
        }
    }

    private static Kind classifyHold(MessageHeld hold) {
        if (hold.idleTraffic() && hold.fromHost()) {
            return Kind.POLL_HOLD;
        }
        return hold.idleTraffic() || hold.blockedMessageCount() > 0 ? Kind.LINK_HOLD : Kind.MESSAGE_HOLD;
    }

    private static long findNextTimeNs(Recorded<?> exit, Stream<? extends Recorded<?>> records) {
        return records.filter(record -> record.id().compareTo(exit.id()) > 0)
                .mapToLong(Recorded::timeNs)
                .findFirst()
                .orElse(TimeRange.INFINITY_NS);
    }

    /** Agent 0 runs the services of the main deployment, and a cell's are on the agent of its hosts. */
    private static boolean affectsServices(Fact disturbance) {
        return !disturbance.kind().isLabStall() || (disturbance.kind() == Kind.DISK_STALL && disturbance.agent() == 0);
    }

    private void addDisturbance(Fact disturbance) {
        if (disturbance.kind() == Kind.EXIT) {
            hostExits.add(disturbance);
        }
        Sender sender = disturbance.sender();
        if (sender != null) {
            byHost.computeIfAbsent(sender.host(), _ -> new ArrayList<>()).add(disturbance);
        } else if (affectsServices(disturbance)) {
            serviceOutages.add(disturbance);
        } else {
            byAgent.computeIfAbsent(disturbance.agent(), _ -> new ArrayList<>()).add(disturbance);
        }
    }
}
