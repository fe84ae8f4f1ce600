package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Incarnations;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to the {@link ProcessFacts} what a freeze or the early end of an agent did to all of its processes. */
public final class AgentFactReader {
    /** What the first pass knows of all the records of an agent, including those of steps. */
    public interface AgentRecords {
        Optional<EvidenceRecord> findLastRecord(int agent);

        /** Lists the parts of {@code period} in which {@code agent} has no record. */
        List<TimeRange> listPeriodsWithoutRecords(int agent, TimeRange period);

        /** Returns whether a stream was fenced before its writer had closed it. */
        boolean hasUnclosedStream();
    }

    private record HoldKey(Sender sender, String shape, boolean fromHost) {}

    private final Manifest manifest;
    private final RunLog log;
    private final AgentRecords records;
    private final Incarnations incarnations;
    private final ProcessFacts facts;

    public AgentFactReader(
            Manifest manifest, RunLog log, AgentRecords records, Incarnations incarnations, ProcessFacts facts) {
        this.manifest = manifest;
        this.log = log;
        this.records = records;
        this.incarnations = incarnations;
        this.facts = facts;
    }

    public void addFacts(int agent) {
        addFreezes(agent);
        records.findLastRecord(agent).ifPresent(last -> {
            Optional<EvidenceRecord> kill = findKill(agent);
            kill.or(() -> Optional.of(last).filter(_ -> isLost(agent))).ifPresent(this::addExits);
            // A loss proves no outage. An agent that reaches no witness still serves the hosts of the others.
            kill.filter(_ -> runsServices(agent))
                    .ifPresent(end -> facts.addFact(createEnd(Kind.SERVICE_OUTAGE, null, end)));
            addOpenHolds(last);
        });
    }

    /** Each link passes through the agent. A stall alone proves no freeze, because it can be that of a single thread. */
    private void addFreezes(int agent) {
        Timings timings = manifest.timings();
        long leaseNs = Stream.of(timings.sessionTimeout(), timings.takeoverTimeout())
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(timings.ackTimeout())
                .toNanos();
        // Several threads record one freeze, and it must not excuse a repeat for each.
        List<TimeRange> knownFreezes = new ArrayList<>();
        for (Recorded<AgentStalled> stall : log.listEvents(AgentStalled.class, agent)) {
            if (stall.event().durationNs() < leaseNs) {
                continue;
            }
            TimeRange period = new TimeRange(stall.timeNs() - stall.event().durationNs(), stall.timeNs());
            for (TimeRange gap : records.listPeriodsWithoutRecords(agent, period)) {
                if (gap.getLengthNs() >= leaseNs && knownFreezes.stream().noneMatch(gap::overlapsRange)) {
                    knownFreezes.add(gap);
                    addFreeze(new Fact(Kind.AGENT_FREEZE, null, agent, gap, List.of(stall.id())));
                }
            }
        }
    }

    private void addFreeze(Fact freeze) {
        if (runsServices(freeze.agent())) {
            facts.addFact(freeze);
        } else {
            facts.addAgentFact(freeze);
        }
    }

    /** Returns the record after which the agent killed its processes, without recording their exits. */
    private Optional<EvidenceRecord> findKill(int agent) {
        return Stream.<Recorded<? extends Event>>concat(
                        log.listEvents(CellStopped.class, agent).stream(),
                        log.listEvents(LimitExceeded.class, agent).stream())
                .min(Comparator.comparing(Recorded::id))
                .map(kill -> new EvidenceRecord(kill.id(), kill.timeNs(), kill.event()));
    }

    /** The registry has fenced its streams, or it has ended its part of the task while other agents may go on. */
    private boolean isLost(int agent) {
        return (records.hasUnclosedStream()
                        && log.listEvents(Sealed.class, agent).isEmpty())
                || !log.listEvents(HarnessFailed.class, agent).isEmpty()
                || !log.listEvents(TaskAborted.class, agent).isEmpty();
    }

    private void addExits(EvidenceRecord end) {
        incarnations.listAll().stream()
                .filter(sender -> incarnations.getAgent(sender) == end.id().agent()
                        && incarnations.getLifetime(sender).maxNs() > end.timeNs())
                .forEach(sender -> facts.addFact(createEnd(Kind.EXIT, sender, end)));
    }

    /** The fact follows {@code end}, and so cannot explain it. */
    private static Fact createEnd(Kind kind, @Nullable Sender sender, EvidenceRecord end) {
        TimeRange period = new TimeRange(end.timeNs() + 1, TimeRange.INFINITY_NS);
        return new Fact(kind, sender, end.id().agent(), period, List.of(end.id()));
    }

    /** A hold gets its {@link MessageHeld} at its release. One of an interrupted experiment lasted until {@code last}. */
    private void addOpenHolds(EvidenceRecord last) {
        int agent = last.id().agent();
        List<Recorded<MessageHoldStarted>> starts = log.listEvents(MessageHoldStarted.class, agent);
        if (starts.isEmpty()) {
            return;
        }
        long endSequence = log.listEvents(ExperimentEnded.class, agent).stream()
                .mapToLong(end -> end.id().sequence())
                .reduce(-1, Math::max);
        Map<HoldKey, Deque<Recorded<MessageHoldStarted>>> openHolds = new LinkedHashMap<>();
        starts.stream()
                .filter(start -> start.id().sequence() > endSequence)
                .forEach(start -> openHolds
                        .computeIfAbsent(
                                new HoldKey(
                                        start.event().sender(),
                                        start.event().shape(),
                                        start.event().fromHost()),
                                _ -> new ArrayDeque<>())
                        .add(start));
        for (Recorded<MessageHeld> release : log.listEvents(MessageHeld.class, agent)) {
            MessageHeld hold = release.event();
            if (release.id().sequence() > endSequence) {
                // It is taken to release the oldest, which leaves the shortest holds open.
                Optional.ofNullable(openHolds.get(new HoldKey(hold.sender(), hold.shape(), hold.fromHost())))
                        .ifPresent(Deque::poll);
            }
        }
        long endNs = findKill(agent).orElse(last).timeNs();
        openHolds.values().stream()
                .flatMap(Deque::stream)
                .filter(start -> start.timeNs() < endNs)
                .forEach(start -> facts.addFact(Fact.createForRecord(
                        classifyHold(start, starts), start.event().sender(), start, start.timeNs(), endNs)));
    }

    /** A held reply to a peer starts a hold of that peer and then one of its sender, who need not wait for it. */
    private static Kind classifyHold(Recorded<MessageHoldStarted> start, List<Recorded<MessageHoldStarted>> starts) {
        MessageHoldStarted hold = start.event();
        int index = starts.indexOf(start);
        MessageHoldStarted previous = index == 0 ? hold : starts.get(index - 1).event();
        boolean mayBeReply = hold.fromHost()
                && !hold.idleTraffic()
                && !previous.fromHost()
                && previous.shape().equals(hold.shape())
                && !previous.sender().equals(hold.sender());
        return mayBeReply
                ? Kind.REPLY_HOLD
                : ProcessFactReader.classifyHold(
                        new MessageHeld(hold.sender(), hold.shape(), hold.fromHost(), hold.idleTraffic(), 0, false, 0),
                        Set.of());
    }

    private boolean runsServices(int agent) {
        return agent == RunDescription.SERVICE_AGENT && !manifest.services().isEmpty();
    }
}
