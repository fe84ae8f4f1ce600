package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.DeliveryEvent.AbortedRequest;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.AgentFactReader;
import dev.effectcert.verdict.facts.ClaimBounds;
import dev.effectcert.verdict.facts.RefusalPeriods;
import dev.effectcert.verdict.facts.ServingMembers;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the first pass keeps of some streams, apart from their steps. The thread that reads them owns it. */
public final class StreamSummary implements AgentFactReader.AgentRecords {
    private static final int MAX_INVALID_REQUESTS = 5;
    private static final long SECOND_NS = 1_000_000_000;
    private static final long TICK_NS = 50_000_000;
    private static final long RECORD_TICK_NS = 10_000_000;

    private final Map<StreamId, String> defectsByStream = new ConcurrentHashMap<>();
    private final List<EvidenceRecord> runRecords = new ArrayList<>();
    private final BitSets sequencesByAgent = new BitSets();
    private final BitSets invalidSequencesByAgent = new BitSets();
    private final BitSets slowAckSecondsByHost = new BitSets();
    private final RefusalPeriods refusalPeriods = new RefusalPeriods();
    private final BitSets attemptTicksByHost = new BitSets();
    private final BitSets recordTicksByAgent = new BitSets();
    private final @Nullable EvidenceRecord[] lastRecordsByAgent;
    private final TreeMap<RecordId, InvalidRequest> firstInvalidRequests = new TreeMap<>();
    private final long[] lastRequestNsByAgent;
    private final long[] lastClosingAttemptNsByAgent;
    private final BitSet closingSteps;
    private final ServingMembers servingMembers;

    private StreamSummary(int agentCount, BitSet closingSteps, ServingMembers servingMembers) {
        this.servingMembers = servingMembers;
        this.closingSteps = closingSteps;
        lastClosingAttemptNsByAgent = new long[agentCount];
        lastRequestNsByAgent = new long[agentCount];
        lastRecordsByAgent = new EvidenceRecord[agentCount];
    }

    /** Reads all streams in parallel, and adds their records to {@code steps}, {@code sample} and {@code claimBounds}. */
    static StreamSummary scanStreams(
            EvidenceSource source, StepTable steps, StepSample sample, ClaimBounds claimBounds) {
        int agentCount = source.getRun().agentCount();
        BitSet closingSteps = new BitSet();
        source.getPlan().getWorkflows().stream()
                .filter(PlannedWorkflow::isClosing)
                .flatMapToInt(RunHistory::streamSteps)
                .forEach(closingSteps::set);
        ServingMembers servingMembers = new ServingMembers(source.getPlan());
        Map<Thread, StreamSummary> summariesByThread = new ConcurrentHashMap<>();
        Supplier<Consumer<EvidenceRecord>> consumers = () -> {
            StreamSummary summary = summariesByThread.computeIfAbsent(
                    Thread.currentThread(), _ -> new StreamSummary(agentCount, closingSteps, servingMembers));
            return record -> summary.addRecord(record, steps, sample, claimBounds);
        };
        StreamSummary total = new StreamSummary(agentCount, closingSteps, servingMembers);
        source.getRun().listStreams().parallelStream()
                .forEach(stream -> source.scanStream(stream, RecordFilter.ALL, consumers)
                        .ifPresent(defect -> total.defectsByStream.put(stream, stream + ": " + defect)));
        summariesByThread.values().forEach(total::addSummary);
        return total;
    }

    private void addRecord(EvidenceRecord record, StepTable steps, StepSample sample, ClaimBounds claimBounds) {
        int agent = record.id().agent();
        int sequence = Math.toIntExact(record.id().sequence());
        sequencesByAgent.getBits(agent).set(sequence);
        recordTicksByAgent.getBits(agent).set((int) (record.timeNs() / RECORD_TICK_NS));
        addLastRecord(record);
        int step = record.getStep();
        if (step >= 0) {
            steps.addEvent(step, record.event());
            sample.addRecord(step, record);
        }
        if (!(record.event() instanceof Attempt attempt)) {
            addOtherRecord(record, claimBounds);
        } else if (attempt.sender().isEngineHost()) {
            attemptTicksByHost.getBits(attempt.sender().host()).set((int) (record.timeNs() / TICK_NS));
            long[] lastTimesNs = closingSteps.get(step) ? lastClosingAttemptNsByAgent : lastRequestNsByAgent;
            lastTimesNs[agent] = Math.max(lastTimesNs[agent], record.timeNs());
        }
    }

    private void addOtherRecord(EvidenceRecord record, ClaimBounds claimBounds) {
        int agent = record.id().agent();
        switch (record.event()) {
            case AckAnomaly anomaly -> {
                int firstSecond = (int) (Math.max(0, record.timeNs() - anomaly.delayNs()) / SECOND_NS);
                slowAckSecondsByHost
                        .getBits(anomaly.sender().host())
                        .set(firstSecond, (int) (record.timeNs() / SECOND_NS) + 1);
            }
            case InvalidRequest request -> {
                addRequestTime(agent, record.timeNs());
                invalidSequencesByAgent
                        .getBits(agent)
                        .set(Math.toIntExact(record.id().sequence()));
                addInvalidRequest(record.id(), request);
            }
            case WorkflowNamed naming -> claimBounds.addRecord(naming, record.timeNs());
            case MemberServed served -> servingMembers.addRecord(served, record.timeNs());
            case AttemptRefused refusal -> refusalPeriods.addRecord(refusal, record.timeNs());
            case ClaimEvent _, AbortedRequest _, LatencySample _ -> {}
            default -> runRecords.add(record);
        }
    }

    private void addLastRecord(EvidenceRecord record) {
        EvidenceRecord last = lastRecordsByAgent[record.id().agent()];
        if (last == null || last.id().sequence() < record.id().sequence()) {
            lastRecordsByAgent[record.id().agent()] = record;
        }
    }

    private void addRequestTime(int agent, long timeNs) {
        lastRequestNsByAgent[agent] = Math.max(lastRequestNsByAgent[agent], timeNs);
    }

    private void addInvalidRequest(RecordId id, InvalidRequest request) {
        firstInvalidRequests.put(id, request);
        if (firstInvalidRequests.size() > MAX_INVALID_REQUESTS) {
            firstInvalidRequests.pollLastEntry();
        }
    }

    private void addSummary(StreamSummary other) {
        runRecords.addAll(other.runRecords);
        sequencesByAgent.addAll(other.sequencesByAgent);
        invalidSequencesByAgent.addAll(other.invalidSequencesByAgent);
        slowAckSecondsByHost.addAll(other.slowAckSecondsByHost);
        refusalPeriods.addAll(other.refusalPeriods);
        attemptTicksByHost.addAll(other.attemptTicksByHost);
        recordTicksByAgent.addAll(other.recordTicksByAgent);
        other.firstInvalidRequests.forEach(this::addInvalidRequest);
        for (int agent = 0; agent < lastRequestNsByAgent.length; agent++) {
            other.findLastRecord(agent).ifPresent(this::addLastRecord);
            addRequestTime(agent, other.lastRequestNsByAgent[agent]);
            lastClosingAttemptNsByAgent[agent] =
                    Math.max(lastClosingAttemptNsByAgent[agent], other.lastClosingAttemptNsByAgent[agent]);
        }
    }

    public RefusalPeriods getRefusalPeriods() {
        return refusalPeriods;
    }

    public ServingMembers getServingMembers() {
        return servingMembers;
    }

    /** Lists the defects of the streams, each with its stream's name. */
    public List<String> listDefects() {
        return defectsByStream.values().stream().sorted().toList();
    }

    @Override
    public Optional<EvidenceRecord> findLastRecord(int agent) {
        return Optional.ofNullable(lastRecordsByAgent[agent]);
    }

    @Override
    public List<TimeRange> listPeriodsWithoutRecords(int agent, TimeRange period) {
        return period.subtractRanges(listRanges(recordTicksByAgent.getBits(agent), RECORD_TICK_NS));
    }

    /** Lists periods that contain every attempt of {@code hosts}, which are on one agent. */
    public List<TimeRange> listAttemptPeriods(Collection<Integer> hosts) {
        BitSet ticks = new BitSet();
        hosts.forEach(host -> attemptTicksByHost.streamBits(host).forEach(ticks::set));
        return listRanges(ticks, TICK_NS);
    }

    private static List<TimeRange> listRanges(BitSet ticks, long tickNs) {
        List<TimeRange> ranges = new ArrayList<>();
        for (int start = ticks.nextSetBit(0); start >= 0; start = ticks.nextSetBit(ticks.nextClearBit(start))) {
            ranges.add(new TimeRange(start * tickNs, ticks.nextClearBit(start) * tickNs));
        }
        return ranges;
    }

    @Override
    public boolean hasUnclosedStream() {
        return defectsByStream.values().stream().anyMatch(EvidenceSource::isUnclosed);
    }

    /** Returns whether a stream may lack a record that was acknowledged. */
    public boolean hasDamagedStream() {
        return !defectsByStream.values().stream().allMatch(EvidenceSource::isUnclosed);
    }

    /** Returns whether a stream of {@code agent} is unclosed or damaged. */
    public boolean hasDefectiveStream(int agent) {
        return defectsByStream.keySet().stream().anyMatch(stream -> stream.agent() == agent);
    }

    /** Returns the sequences of the records of {@code agent} that were read. */
    public BitSet getSequences(int agent) {
        return sequencesByAgent.getBits(agent);
    }

    /** Returns the time of the last engine attempt or invalid request on {@code agent}, apart from closing workflows, or 0. */
    public long getLastRequestNs(int agent) {
        return lastRequestNsByAgent[agent];
    }

    public long getLastClosingAttemptNs(int agent) {
        return lastClosingAttemptNsByAgent[agent];
    }

    public long countInvalidRequests() {
        return invalidSequencesByAgent.countBits();
    }

    public SortedMap<RecordId, InvalidRequest> getFirstInvalidRequests() {
        return firstInvalidRequests;
    }

    List<EvidenceRecord> getRunRecords() {
        return runRecords;
    }

    /** Splits {@code period} at the attempts of {@code host}. Their times are rounded, so consecutive parts overlap. */
    public List<TimeRange> listPeriodsWithoutAttempts(int host, TimeRange period) {
        List<TimeRange> parts = new ArrayList<>();
        long startNs = period.minNs();
        for (int tick : attemptTicksByHost
                .streamBits(host, Math.ceilDiv(period.minNs(), TICK_NS), Math.floorDiv(period.maxNs(), TICK_NS))
                .toArray()) {
            parts.add(new TimeRange(startNs, (tick + 1) * TICK_NS));
            startNs = tick * TICK_NS;
        }
        parts.add(new TimeRange(startNs, period.maxNs()));
        return parts;
    }

    /** Lists the whole seconds in which {@code host} was waiting for an ack that was not prompt. */
    public List<TimeRange> listSlowAckPeriods(int host) {
        return slowAckSecondsByHost
                .streamBits(host)
                .mapToObj(second -> new TimeRange(0, SECOND_NS).addOffset(second * SECOND_NS))
                .toList();
    }
}
