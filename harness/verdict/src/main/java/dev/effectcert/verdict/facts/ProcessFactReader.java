package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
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
import dev.effectcert.evidence.event.MemberEvent.BackendDelayed;
import dev.effectcert.evidence.event.PowerEvent.SyncsHeld;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the {@link ProcessFacts} of a deployment from its records. */
public final class ProcessFactReader {
    private final Plan plan;
    private final RunLog log;
    private final ProcessFacts facts = new ProcessFacts();

    private ProcessFactReader(Plan plan, RunLog log) {
        this.plan = plan;
        this.log = log;
    }

    /** {@code claimShapes} are those of the requests whose replies decide who wins a race. */
    public static ProcessFacts readFacts(Plan plan, RunLog log, Set<String> claimShapes) {
        ProcessFactReader reader = new ProcessFactReader(plan, log);
        reader.addFacts(claimShapes);
        return reader.facts;
    }

    private void addFacts(Set<String> claimShapes) {
        for (Fault fault : plan.getFaults()) {
            log.findFaultEvent(fault, FaultLanded.class)
                    .ifPresent(landing -> log.findFaultEvent(fault, FaultStarted.class)
                            .ifPresent(start -> addFault(fault, start, landing)));
        }
        // An exit is recorded after it happened, and the engine may have noticed it first.
        long detectionDelayNs = plan.getStallThreshold().toNanos();
        addHostExits(detectionDelayNs);
        addServiceExits(detectionDelayNs);
        addExperimentActions(claimShapes);
        addClockSkews();
        addBackendDelays();
        addCanaryLapses(plan.getProfile().windows().canaryLapse().toNanos());
        for (Recorded<HostStalled> stall : log.listEvents(HostStalled.class)) {
            facts.addFact(Fact.createMeasured(
                    stall.event().starvedNs() == null ? Kind.HOST_STALL : Kind.HOST_STARVATION,
                    stall.event().sender(),
                    stall,
                    stall.event().durationNs()));
        }
        for (Recorded<AgentStalled> stall : log.listEvents(AgentStalled.class)) {
            facts.addFact(Fact.createMeasured(
                    Kind.AGENT_STALL, null, stall, stall.event().durationNs()));
        }
        for (Recorded<DiskStalled> stall : log.listEvents(DiskStalled.class)) {
            facts.addFact(Fact.createMeasured(
                    Kind.DISK_STALL, null, stall, stall.event().durationNs()));
        }
        for (Recorded<ReadingPaused> pause : log.listEvents(ReadingPaused.class)) {
            facts.addFact(Fact.createMeasured(
                    Kind.AGENT_STALL,
                    pause.event().sender(),
                    pause,
                    pause.event().durationNs()));
        }
    }

    /** Such a wait can delay the renewal or the completion of any step. The records of one wait overlap, and become one fact. */
    private void addBackendDelays() {
        Deque<Fact> delays = new ArrayDeque<>();
        for (Recorded<BackendDelayed> record : log.listEvents(BackendDelayed.class)) {
            Fact delay = Fact.createMeasured(
                    Kind.SERVICE_DELAY, null, record, record.event().durationNs());
            while (!delays.isEmpty()
                    && delays.getLast().agent() == delay.agent()
                    && delays.getLast().period().overlapsRange(delay.period())) {
                Fact earlier = delays.removeLast();
                delay = earlier.withPeriod(earlier.period().spanRange(delay.period()));
            }
            delays.add(delay);
        }
        delays.forEach(facts::addFact);
    }

    private void addCanaryLapses(long lapseNs) {
        Map<Integer, Long> previousNsByAgent = new TreeMap<>();
        for (Recorded<CanaryPlanted> canary : log.listEvents(CanaryPlanted.class)) {
            Long previousNs = previousNsByAgent.put(canary.getAgent(), canary.timeNs());
            if (previousNs != null && canary.timeNs() - previousNs > lapseNs) {
                facts.addCanaryLapse(Fact.createForRecord(Kind.AGENT_STALL, null, canary, previousNs, canary.timeNs()));
            }
        }
    }

    private void addFault(Fault fault, Recorded<FaultStarted> start, Recorded<FaultLanded> landing) {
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
            facts.addFact(outage);
            addDowntime(outage, landing);
        }
        NodeId member = start.event().member();
        if (member != null) {
            Kind kind = fault.kind().endsProcess() ? Kind.MEMBER_OUTAGE : Kind.MEMBER_HOLD;
            facts.addMemberFact(member, new Fact(kind, null, start.getAgent(), period, records));
        } else if (fault.role() == Fault.Role.MEMBER_LINKS) {
            facts.addFact(new Fact(Kind.MEMBER_LINK_HOLD, null, start.getAgent(), period, records));
        }
        for (Sender target : start.event().targets()) {
            listKinds(fault).forEach(kind -> facts.addFact(new Fact(kind, target, start.getAgent(), period, records)));
        }
    }

    private static List<Kind> listKinds(Fault fault) {
        return switch (fault.kind()) {
            case CRASH -> List.of(Kind.EXIT);
            case STOP -> List.of(Kind.STOP);
            case PAUSE -> List.of(Kind.PAUSE);
            case LOST_REPLY, RESET -> List.of(Kind.RESET);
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

    private void addHostExits(long detectionDelayNs) {
        Map<Integer, List<Recorded<HostReady>>> readinessByHost = log.listEvents(HostReady.class).stream()
                .collect(Collectors.groupingBy(ready -> ready.event().sender().host()));
        for (Recorded<HostExited> exit : log.listEvents(HostExited.class)) {
            Sender sender = exit.event().sender();
            boolean isFault = facts.streamHostExits().anyMatch(known -> sender.equals(known.sender()));
            if (!isFault) {
                long endNs = findNextTimeNs(exit, readinessByHost.getOrDefault(sender.host(), List.of()).stream());
                Fact fact = Fact.createDetected(Kind.EXIT, sender, exit, detectionDelayNs, endNs);
                facts.addFact(exit.event().requested() ? fact.withEarliestStart(findRequestBoundNs(exit)) : fact);
            }
        }
    }

    /** Returns a time before the harness requested {@code exit}. It does so in a fault, or else between two experiments. */
    private long findRequestBoundNs(Recorded<HostExited> exit) {
        return plan.getFaults().stream()
                .filter(fault -> fault.kind().endsProcess())
                .flatMap(fault -> log.findFaultEvent(fault, FaultStarted.class).stream())
                .filter(start -> start.event().targets().contains(exit.event().sender()))
                .mapToLong(Recorded::timeNs)
                .min()
                .orElseGet(() -> log.listEvents(ExperimentEnded.class, exit.getAgent()).stream()
                        .filter(end -> end.id().compareTo(exit.id()) < 0)
                        .mapToLong(Recorded::timeNs)
                        .reduce(-TimeRange.INFINITY_NS, Math::max));
    }

    private void addServiceExits(long detectionDelayNs) {
        List<Recorded<ServiceReady>> readiness = log.listEvents(ServiceReady.class);
        for (Recorded<ServiceExited> exit : log.listEvents(ServiceExited.class)) {
            String service = exit.event().service();
            long endNs = findNextTimeNs(
                    exit,
                    readiness.stream().filter(ready -> ready.event().service().equals(service)));
            Fact outage = Fact.createDetected(Kind.SERVICE_OUTAGE, null, exit, detectionDelayNs, endNs);
            if (plan.getManifest().hasSeveralMembers()) {
                Topology topology = new Topology(plan.getManifest(), 0);
                NodeId.listMembers(plan.getManifest()).stream()
                        .filter(member -> topology.formatName(member).equals(service))
                        .forEach(member -> facts.addMemberFact(member, outage.withKind(Kind.MEMBER_OUTAGE)));
            } else {
                facts.addFact(outage);
                addDowntime(outage, exit);
            }
        }
    }

    /** Adds the time from the {@code exit} of all services until the first is started. Peers may grant claims without them. */
    private void addDowntime(Fact outage, Recorded<?> exit) {
        if (plan.getManifest().capabilities().contains(Capability.PEER_LINKS)) {
            return;
        }
        long readyNs = outage.period().maxNs();
        long restartNs = findNextTimeNs(exit, log.listEvents(ServiceStarting.class, exit.getAgent()).stream());
        // Without a record of the restart there is only the readiness, which follows it after some time.
        long endNs = restartNs <= readyNs ? restartNs : (exit.timeNs() + readyNs) / 2;
        if (endNs < TimeRange.INFINITY_NS) {
            facts.addFact(new Fact(
                    Kind.SERVICES_DOWN, null, outage.agent(), new TimeRange(exit.timeNs(), endNs), outage.records()));
        }
    }

    private void addExperimentActions(Set<String> claimShapes) {
        for (Recorded<SyncsHeld> hold : log.listEvents(SyncsHeld.class)) {
            long endNs = findNextTimeNs(hold, log.listEvents(FaultStarted.class).stream());
            facts.addFact(Fact.createForRecord(Kind.SYNC_HOLD, null, hold, hold.timeNs(), endNs));
        }
        for (Recorded<MessageHeld> record : log.listEvents(MessageHeld.class)) {
            MessageHeld hold = record.event();
            Long delayNs = hold.replyDelayNs();
            if (delayNs != null) {
                TimeRange period = new TimeRange(record.timeNs() - hold.durationNs() - delayNs, record.timeNs());
                facts.addFact(new Fact(
                        Kind.REPLY_HOLD, hold.sender(), record.getAgent(), period, List.of(record.id()), delayNs));
                continue;
            }
            facts.addFact(
                    Fact.createMeasured(classifyHold(hold, claimShapes), hold.sender(), record, hold.durationNs()));
            if (hold.connectionClosed()) {
                facts.addFact(Fact.createMeasured(Kind.CLOSED_HOLD, hold.sender(), record, hold.durationNs()));
            }
        }
        for (Recorded<ConnectionsReset> reset : log.listEvents(ConnectionsReset.class)) {
            if (reset.event().connectionCount() > 0) {
                facts.addFact(Fact.createMeasured(
                        Kind.RESET, reset.event().sender(), reset, reset.event().durationNs()));
            }
        }
    }

    static Kind classifyHold(MessageHeld hold, Set<String> claimShapes) {
        if (hold.idleTraffic() && hold.fromHost()) {
            return Kind.POLL_HOLD;
        }
        if (hold.idleTraffic() || hold.blockedMessageCount() > 0) {
            return Kind.LINK_HOLD;
        }
        return hold.fromHost() && claimShapes.contains(hold.shape()) ? Kind.CLAIM_REQUEST_HOLD : Kind.MESSAGE_HOLD;
    }

    /** A skew acts before it is confirmed, and the leases that it dated outlast it, so it counts until its experiment ends. */
    private void addClockSkews() {
        List<Experiment> experiments = List.of();
        for (EvidenceRecord record : log.getRecords()) {
            if (record.event() instanceof ExperimentStarted(Experiment experiment)) {
                experiments = List.of(experiment);
            } else if (record.event() instanceof BatchStarted batch) {
                experiments = batch.experiments();
            } else if (record.event() instanceof PointReached point && startsSkew(point, experiments)) {
                Recorded<?> start = new Recorded<>(record.id(), record.timeNs(), point);
                long endNs = findNextTimeNs(start, log.listEvents(ExperimentEnded.class).stream());
                facts.addClockSkew(Fact.createForRecord(Kind.CLOCK_SKEW, null, start, start.timeNs(), endNs));
            }
        }
    }

    private static boolean startsSkew(PointReached point, List<Experiment> experiments) {
        return experiments.stream()
                .skip(Objects.requireNonNullElse(point.batchIndex(), 0))
                .limit(1)
                .flatMap(experiment ->
                        experiment.injections().stream().skip(point.injection()).limit(1))
                .map(Injection::action)
                .anyMatch(action -> action.getClockMode() != ClockMode.REAL && !action.isClockJump());
    }

    private static long findNextTimeNs(Recorded<?> exit, Stream<? extends Recorded<?>> records) {
        return records.filter(record -> record.id().compareTo(exit.id()) > 0)
                .mapToLong(Recorded::timeNs)
                .findFirst()
                .orElse(TimeRange.INFINITY_NS);
    }
}
