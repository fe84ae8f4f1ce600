package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the incarnations of a cell's hosts on which no further experiment should start. An idle connection that ended during a fault
 * can stay in a pool, and a request can fail on it without reaching the proxy, so the judge cannot convict that process of repeating
 * an unsettled step. The result includes every process that the judge doubts for this reason.
 */
final class StaleIncarnations {
    private final long marginNs;
    private final Set<Sender> staleSenders = new HashSet<>();
    private final Map<Integer, Sender> sendersByHost = new HashMap<>();
    private final List<EvidenceRecord> endsByTarget = new ArrayList<>();
    private final List<Outage> outages = new ArrayList<>();
    /** By the id of a fault, the {@link NodeId} of a host, or the name of a service. */
    private final Map<Object, Outage> openOutages = new HashMap<>();

    private record Outage(long startNs, long endNs, Predicate<ConnectionEnded> canCauseEnd) {}

    private StaleIncarnations(Duration stallThreshold) {
        // An exit is recorded after the ends that it causes, and a held end after its fault.
        marginNs = 2 * stallThreshold.toNanos();
    }

    /** {@code cellRecords} are in order. */
    static Set<Sender> findSenders(List<EvidenceRecord> cellRecords, Duration stallThreshold) {
        StaleIncarnations finder = new StaleIncarnations(stallThreshold);
        cellRecords.forEach(finder::addRecord);
        finder.outages.addAll(finder.openOutages.values());
        finder.endsByTarget.forEach(finder::checkEnd);
        return finder.staleSenders;
    }

    private void addRecord(EvidenceRecord record) {
        long timeNs = record.timeNs();
        switch (record.event()) {
            case ConnectionEnded end
            when !end.claimLink() && end.requestState() != RequestState.PENDING -> {
                switch (end.initiator()) {
                    case HARNESS -> staleSenders.add(end.sender());
                    case TARGET -> endsByTarget.add(record);
                    default -> {}
                }
            }
            case FaultDeclared(Fault fault) -> openOutage(fault.id(), timeNs, end -> canCauseEnd(fault, end));
            case FaultHealed healed -> closeOutage(healed.fault(), timeNs);
            case FaultSkipped skipped -> closeOutage(skipped.fault(), timeNs);
            case ServiceExited exit ->
                openOutage(exit.service(), timeNs, end -> !end.target().namesHost());
            case ServiceReady ready -> closeOutage(ready.service(), timeNs);
            case HostExited exit -> {
                NodeId host = NodeId.ofHost(exit.sender().host());
                // A process that has started since then cannot have had a connection to it.
                Set<Sender> peers = Set.copyOf(sendersByHost.values());
                openOutage(host, timeNs, end -> end.target().equals(host) && peers.contains(end.sender()));
            }
            case HostReady(Sender sender) -> closeOutage(NodeId.ofHost(sender.host()), timeNs);
            case HostStarting(Sender sender) -> sendersByHost.put(sender.host(), sender);
            // Its timers and cached times were computed from a clock that has since been set back.
            case ClocksShifted shift
            when sendersByHost.containsKey(shift.host()) -> staleSenders.add(sendersByHost.get(shift.host()));
            default -> {}
        }
    }

    private static boolean canCauseEnd(Fault fault, ConnectionEnded end) {
        if (fault.role().targetsServices()) {
            return !end.target().namesHost();
        }
        return fault.kind().endsProcess()
                ? end.target().namesHost()
                        && fault.hosts().contains(end.target().index())
                : fault.kind().interruptsExecutor()
                        && fault.hosts().contains(end.sender().host());
    }

    private void openOutage(Object key, long timeNs, Predicate<ConnectionEnded> canCauseEnd) {
        closeOutage(key, timeNs);
        openOutages.put(key, new Outage(timeNs, Long.MAX_VALUE, canCauseEnd));
    }

    private void closeOutage(Object key, long timeNs) {
        Outage outage = openOutages.remove(key);
        if (outage != null) {
            outages.add(new Outage(outage.startNs(), timeNs, outage.canCauseEnd()));
        }
    }

    private void checkEnd(EvidenceRecord record) {
        ConnectionEnded end = (ConnectionEnded) record.event();
        if (!staleSenders.contains(end.sender())
                && outages.stream()
                        .anyMatch(outage -> record.timeNs() + marginNs >= outage.startNs()
                                && record.timeNs() - marginNs <= outage.endNs()
                                && outage.canCauseEnd().test(end))) {
            staleSenders.add(end.sender());
        }
    }
}
