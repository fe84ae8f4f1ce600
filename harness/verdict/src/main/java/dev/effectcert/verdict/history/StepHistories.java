package dev.effectcert.verdict.history;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.LinkEvent;
import dev.effectcert.evidence.event.PushEvent;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.verdict.facts.ConnectionFacts;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.LinkFacts;
import dev.effectcert.verdict.facts.ProcessFactReader;
import dev.effectcert.verdict.facts.ProcessFacts;
import dev.effectcert.verdict.facts.ServingMembers;
import dev.effectcert.verdict.facts.StoreErrorFacts;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads the histories of chosen steps for display, in one parallel pass over the evidence. */
public final class StepHistories {
    private final RunDescription run;
    private final Plan plan;
    private final RunLog log;
    private final Clocks clocks;
    private final ProcessFacts facts;
    private final LinkFacts links;
    private final StoreErrorFacts storeErrors;
    private final ConnectionFacts connections;
    private final Map<RecordId, EvidenceRecord> recordsById = new HashMap<>();
    private final Map<Integer, List<EvidenceRecord>> recordsByStep = new HashMap<>();
    private final Map<Integer, List<EvidenceRecord>> recordsByWorkflow = new HashMap<>();

    private StepHistories(RunDescription run, Plan plan, List<EvidenceRecord> records) {
        this.run = run;
        this.plan = plan;
        log = new RunLog(records);
        clocks = new Clocks(log.listEvents(ClockMarker.class));
        facts = ProcessFactReader.readFacts(plan, log, Set.of());
        links = new LinkFacts(plan, log, facts);
        storeErrors = new StoreErrorFacts(plan, log);
        connections = new ConnectionFacts(plan, log, clocks, facts, links, new ServingMembers(plan));
        for (EvidenceRecord record : records) {
            int step = record.getStep();
            if (step >= 0) {
                recordsByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(record);
            } else if (record.event() instanceof WorkflowEvent event) {
                recordsByWorkflow
                        .computeIfAbsent(event.workflow(), _ -> new ArrayList<>())
                        .add(record);
            } else {
                recordsById.put(record.id(), record);
            }
        }
    }

    /**
     * Returns the history of each of {@code steps}, from whatever records are intact.
     *
     * @throws InvalidInputException if a step is not one of the engine's planned steps
     */
    public static SortedMap<Integer, StepHistory> loadHistories(
            EvidenceSource source, Plan plan, Collection<Integer> steps) {
        BitSet selectedSteps = new BitSet();
        BitSet selectedWorkflows = new BitSet();
        for (int step : steps) {
            if (step < 0 || step >= plan.getStepCount()) {
                throw new InvalidInputException(
                        "step: is %s, but this run has steps 0 to %s".formatted(step, plan.getStepCount() - 1));
            }
            selectedSteps.set(step);
            selectedWorkflows.set(plan.getWorkflowOfStep(step).index());
        }
        List<EvidenceRecord> records = Collections.synchronizedList(new ArrayList<>());
        source.scanRecords(
                RecordFilter.selectRecords(
                                selectedSteps,
                                List.of(
                                        FaultEvent.class,
                                        HostEvent.class,
                                        LinkEvent.class,
                                        StoreErrorEvent.class,
                                        PushEvent.class,
                                        ClockMarker.class,
                                        AgentStalled.class,
                                        DiskStalled.class,
                                        ReadingPaused.class,
                                        PhaseStarted.class,
                                        Sealed.class))
                        .withWorkflows(selectedWorkflows),
                records::add);
        StepHistories loader = new StepHistories(source.getRun(), plan, records);
        SortedMap<Integer, StepHistory> histories = new TreeMap<>();
        selectedSteps.stream().forEach(step -> histories.put(step, loader.assembleHistory(step)));
        return histories;
    }

    private StepHistory assembleHistory(int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        int agent = run.getAgentOfGroup(workflow.group());
        List<EvidenceRecord> records = new ArrayList<>(recordsByStep.getOrDefault(step, List.of()));
        Set<Sender> executors = records.stream()
                .flatMap(record -> findSender(record.event()).stream())
                .collect(Collectors.toSet());
        recordsByWorkflow.getOrDefault(workflow.index(), List.of()).stream()
                .filter(record ->
                        !(record.event() instanceof WorkflowNamed naming) || executors.contains(naming.sender()))
                .forEach(records::add);
        records.addAll(listFactRecords(clocks.sortByTime(records, agent)));
        for (Fault fault : plan.getFaults()) {
            if (fault.step() == step) {
                records.addAll(log.getRecordsByFault().getOrDefault(fault.id(), List.of()));
            }
        }
        return new StepHistory(
                step,
                Recorded.sortDistinct(records).stream()
                        .map(record -> createEntry(record, agent))
                        .sorted(Comparator.comparingLong(StepHistory.Entry::timeNs))
                        .toList());
    }

    private List<EvidenceRecord> listFactRecords(List<EvidenceRecord> timeline) {
        // A lease can age before the step's first record.
        Duration takeoverTimeout = plan.getManifest().timings().takeoverTimeout();
        long leaseNs = takeoverTimeout == null ? 0 : takeoverTimeout.toNanos();
        return timeline.stream()
                .flatMap(record -> findSender(record.event()).stream()
                        .flatMap(sender -> streamFacts(sender, record.id().agent())))
                .distinct()
                .filter(fact -> fact.period()
                        .overlapsRange(new TimeRange(
                                clocks.convertTime(timeline.getFirst(), fact.agent())
                                                .minNs()
                                        - leaseNs / 2,
                                clocks.convertTime(timeline.getLast(), fact.agent())
                                        .maxNs())))
                .flatMap(fact -> fact.records().stream())
                .map(recordsById::get)
                .toList();
    }

    private Stream<Fact> streamFacts(Sender sender, int agent) {
        return Stream.of(
                        facts.streamForHost(sender.host(), agent),
                        links.streamForSender(sender),
                        storeErrors.streamForSender(sender),
                        connections.streamDoubts(sender, TimeRange.UNBOUNDED, TimeRange.INFINITY_NS))
                .flatMap(source -> source);
    }

    private static Optional<Sender> findSender(Event event) {
        return switch (event) {
            case Attempt attempt -> Optional.of(attempt.sender());
            case ClaimEntered entry -> Optional.of(entry.sender());
            case GateEntered entry -> Optional.of(entry.sender());
            default -> Optional.empty();
        };
    }

    private StepHistory.Entry createEntry(EvidenceRecord record, int agent) {
        TimeRange bounds = clocks.convertTime(record, agent);
        return new StepHistory.Entry(
                record,
                clocks.estimateTimeNs(new Recorded<>(record.id(), record.timeNs(), record.event()), agent),
                bounds.isBounded() ? Math.ceilDiv(bounds.getLengthNs(), 2) : Long.MAX_VALUE);
    }
}
