package dev.effectcert.report.text;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ObservedRequest;
import dev.effectcert.evidence.event.ExperimentEvent.RequestsObserved;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.PowerEvent;
import dev.effectcert.evidence.event.PushEvent.MembersOverlapped;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RetiredEvent.ConnectionClosed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.StoreErrorEvent;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.StepHistory;
import dev.effectcert.verdict.text.Messages;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the records of a cell's step. A cell runs one experiment or one batch at a time, so all of its faults are relevant. */
public final class CellHistories {
    private CellHistories() {}

    static String describeStep(CellEvidence cell, int step) {
        PlannedWorkflow workflow = cell.getPlan().getWorkflowOfStep(step);
        return "Step %s of cell %s is step %s of workflow %s, which has %s."
                .formatted(
                        step,
                        cell.getCell(),
                        step - workflow.firstStep(),
                        Messages.quoteId(cell.getWorkflowId(workflow.index())),
                        Formats.formatQuantity(workflow.stepCount(), "step"));
    }

    static StepHistory selectHistory(CellEvidence cell, int step, List<RecordId> citedRecords) {
        int workflow = cell.getPlan().getWorkflowOfStep(step).index();
        Predicate<EvidenceRecord> isOwn = record -> record.getStep() == step
                || citedRecords.contains(record.id())
                || (record.event() instanceof WorkflowEvent event && event.workflow() == workflow)
                || (record.event() instanceof MemberServed served && served.workflow() == workflow);
        List<EvidenceRecord> records = ExperimentAttempt.selectViewOfWorkflow(cell.getRecords(), workflow, isOwn);
        LongSummaryStatistics sequences = records.stream()
                .filter(isOwn)
                .mapToLong(record -> record.id().sequence())
                .summaryStatistics();
        // An experiment starts, and may apply a fault, before it submits its workflow.
        long firstSequence = records.reversed().stream()
                .filter(record -> record.id().sequence() < sequences.getMin())
                .filter(record ->
                        record.event() instanceof ExperimentStarted || record.event() instanceof ExperimentEnded)
                .findFirst()
                .filter(record -> record.event() instanceof ExperimentStarted)
                .map(record -> record.id().sequence())
                .orElse(sequences.getMin());
        return createHistory(
                step,
                records.stream()
                        .filter(record -> record.id().sequence() >= firstSequence
                                && record.id().sequence() <= sequences.getMax())
                        .filter(isOwn.or(record -> isContext(record.event()))));
    }

    /** Describes the requests about {@code workflow}, with times since {@code startNs}. */
    static List<StoreRequest> describeRequests(CellEvidence cell, int workflow, long startNs) {
        return cell.getRecords().stream()
                .flatMap(
                        record -> record.event() instanceof RequestsObserved observed && observed.workflow() == workflow
                                ? observed.requests().stream().map(request -> describeRequest(record, request, startNs))
                                : Stream.empty())
                .toList();
    }

    static StoreRequest describeRequest(EvidenceRecord record, ObservedRequest request, long startNs) {
        String repetition = request.count() == 1
                ? ""
                : " %s times until %s".formatted(request.count(), Formats.formatNanos(request.lastTimeNs() - startNs));
        String reply = switch (request.reply()) {
            case ROWS -> ", which returned a result or changed rows";
            case EMPTY -> ", which returned nothing or changed no row";
            case ERROR -> ", which failed";
            case MISSING -> ", which got no reply";
            case UNCLASSIFIED -> "";
        };
        return new StoreRequest(
                request,
                new StepEvent(
                        new StepHistory.Entry(record, request.firstTimeNs(), 0),
                        request.firstTimeNs() - startNs,
                        List.of(request.host()),
                        StepEvent.Kind.REQUEST,
                        "request",
                        "sent " + Formats.quoteText(request.shape()) + repetition + reply));
    }

    /** Describes the records of {@code attempt}, with those of every gated step. */
    public static List<StepEvent> describeAttempt(CellEvidence cell, ExperimentAttempt attempt) {
        Plan plan = cell.getPlan();
        long startNs = attempt.records().getFirst().timeNs();
        SortedMap<RecordId, StepEvent> events = new TreeMap<>();
        attempt.records().stream()
                .filter(record -> plan.isGated(record.getStep())
                        || isContext(record.event())
                        || record.event() instanceof WorkflowEvent)
                .collect(Collectors.groupingBy(EvidenceRecord::getStep))
                .forEach((step, records) -> {
                    for (StepEvent event : StepDescriber.describeHistory(plan, createHistory(step, records.stream()))) {
                        String description = (step < 0 ? "" : "step " + step + ": ") + event.description();
                        events.put(
                                event.getId(),
                                new StepEvent(
                                        event.entry(),
                                        event.entry().timeNs() - startNs,
                                        event.hosts(),
                                        event.kind(),
                                        event.label(),
                                        description));
                    }
                });
        return events.values().stream()
                .sorted(Comparator.comparingLong(StepEvent::offsetNs))
                .toList();
    }

    private static StepHistory createHistory(int step, Stream<EvidenceRecord> records) {
        return new StepHistory(
                step,
                records.map(record -> new StepHistory.Entry(record, record.timeNs(), 0))
                        .toList());
    }

    /** Every long poll is a delay, so a delay is shown only if it is cited. */
    private static boolean isContext(Event event) {
        return switch (event) {
            case ServiceDelayed _, StatusDelayed _, RequestsProfiled _, RequestsObserved _ -> false;
            case ConnectionClosed _, MembersOverlapped _ -> true;
            case ConnectionEnded end -> end.initiator() == Initiator.TARGET && end.requestState() != RequestState.IDLE;
            case FaultEvent _, HostEvent _, StoreErrorEvent _, PowerEvent _, ExperimentEvent _, AgentStalled _ -> true;
            default -> false;
        };
    }
}
