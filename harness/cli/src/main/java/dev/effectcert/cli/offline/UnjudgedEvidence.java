package dev.effectcert.cli.offline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RetiredEvent;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.StepDescriber;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.history.StepHistory;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects records from the evidence of an earlier release. It uses no rule of the judge, which that evidence cannot support. */
final class UnjudgedEvidence {
    private UnjudgedEvidence() {}

    /** Returns the experiments that started, each with those of {@code listedFindings} that name it. */
    static JudgedCells readCells(EvidenceSource evidence, List<Finding> listedFindings) {
        List<CellEvidence> cells = CellEvidence.readCells(evidence);
        SortedMap<String, ExperimentResult> results = new TreeMap<>();
        cells.stream()
                .flatMap(cell ->
                        ExperimentAttempt.listAttempts(
                                        cell.getRecords(), cell.getPlan().getStallThreshold())
                                .stream()
                                .map(attempt -> new ExperimentResult.CellAttempt(cell, attempt)))
                .collect(Collectors.groupingBy(entry -> entry.attempt().experiment()))
                .forEach((experiment, attempts) -> {
                    String id = experiment.computeId();
                    List<Finding> findings = listedFindings.stream()
                            .filter(finding -> id.equals(finding.experiment()))
                            .toList();
                    results.put(id, new ExperimentResult(id, experiment, false, attempts, findings));
                });
        return new JudgedCells(
                cells, results, List.of(), Collections.emptySortedMap(), 0, null, JudgedCells.Discarded.NONE);
    }

    /** Returns no events unless {@code finding} is about a step of the engine. */
    static List<StepEvent> describeFinding(EvidenceSource evidence, Finding finding) {
        if (finding.cell() != null) {
            return FindingHistory.loadHistory(evidence, CellEvidence.readCells(evidence), finding)
                    .events();
        }
        Integer step = finding.step();
        return step == null || step >= evidence.getPlan().getStepCount()
                ? List.of()
                : evidence.listTasks().stream()
                        .filter(task -> Objects.equals(task.getRun().findTaskNumber(), finding.task()))
                        .flatMap(task -> describeStep(task, step, finding.records()).stream())
                        .toList();
    }

    /** Describes the records of a step of the main task {@code evidence}, and what happened to its hosts and the services around that time. */
    static List<StepEvent> describeStep(EvidenceSource evidence, int step, List<RecordId> citedRecords) {
        Plan plan = evidence.getPlan();
        Collection<EvidenceRecord> records = readRecords(evidence, step);
        Predicate<EvidenceRecord> isOwn = record -> record.getStep() == step
                || record.event() instanceof WorkflowEvent
                || citedRecords.contains(record.id());
        List<StepHistory.Entry> entries = records.stream()
                .filter(isOwn)
                .findFirst()
                .map(first -> createEntries(records, first.id().agent()))
                .orElse(List.of());
        List<StepEvent> events = StepDescriber.describeHistory(plan, new StepHistory(step, entries));
        List<StepEvent> ownEvents = events.stream()
                .filter(event -> isOwn.test(event.entry().record()))
                .toList();
        Set<Integer> hosts = Stream.concat(
                        Stream.of(StepEvent.SERVICES), ownEvents.stream().flatMap(event -> event.hosts().stream()))
                .collect(Collectors.toSet());
        LongSummaryStatistics times =
                ownEvents.stream().mapToLong(event -> event.entry().timeNs()).summaryStatistics();
        // A lease can age before the step's first record.
        long marginNs = plan.getOverrunTime().toNanos();
        Set<RecordId> selected = events.stream()
                .filter(event -> event.entry().timeNs() >= times.getMin() - marginNs
                        && event.entry().timeNs() <= times.getMax())
                .filter(event ->
                        event.getEvent() instanceof AgentStalled || !Collections.disjoint(hosts, event.hosts()))
                .map(StepEvent::getId)
                .collect(Collectors.toSet());
        return StepDescriber.describeHistory(
                plan,
                new StepHistory(
                        step,
                        entries.stream()
                                .filter(entry -> isOwn.test(entry.record())
                                        || selected.contains(entry.record().id()))
                                .toList()));
    }

    private static Collection<EvidenceRecord> readRecords(EvidenceSource evidence, int step) {
        long stepCount = evidence.getRun().profile().steps();
        if (step < 0 || step >= stepCount) {
            throw new InvalidInputException(
                    "step: is %s, but this run has steps 0 to %s".formatted(step, stepCount - 1));
        }
        BitSet steps = new BitSet();
        steps.set(step);
        BitSet workflows = new BitSet();
        // Without a stored schedule, nothing says which workflow a step belongs to.
        if (step < evidence.getPlan().getStepCount()) {
            workflows.set(evidence.getPlan().getWorkflowOfStep(step).index());
        }
        List<Class<? extends Event>> types =
                List.of(FaultEvent.class, HostEvent.class, RetiredEvent.class, AgentStalled.class, ClockMarker.class);
        SortedMap<RecordId, EvidenceRecord> records = new ConcurrentSkipListMap<>();
        evidence.scanRecords(
                RecordFilter.selectRecords(steps, types).withWorkflows(workflows),
                record -> records.put(record.id(), record));
        return records.values();
    }

    /** Returns {@code records} in the order of their times on the clock of {@code agent}. */
    private static List<StepHistory.Entry> createEntries(Collection<EvidenceRecord> records, int agent) {
        Clocks clocks = new Clocks(records.stream()
                .flatMap(record -> record.event() instanceof ClockMarker marker
                        ? Stream.of(new Recorded<>(record.id(), record.timeNs(), marker))
                        : Stream.empty())
                .toList());
        List<StepHistory.Entry> entries = new ArrayList<>();
        for (EvidenceRecord record : records) {
            Recorded<Event> recorded = new Recorded<>(record.id(), record.timeNs(), record.event());
            TimeRange bounds = clocks.convertTime(recorded, agent);
            entries.add(new StepHistory.Entry(
                    record,
                    clocks.estimateTimeNs(recorded, agent),
                    bounds.isBounded() ? Math.ceilDiv(bounds.getLengthNs(), 2) : Long.MAX_VALUE));
        }
        entries.sort(Comparator.comparingLong(StepHistory.Entry::timeNs));
        return entries;
    }
}
