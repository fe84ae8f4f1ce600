package dev.effectcert.report.text;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepHistories;
import dev.effectcert.verdict.history.StepHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A finding with the described records of its step, in the main deployment or in a cell.
 *
 * @param plannedStep one sentence on the step; empty, like {@code events}, unless the finding is about an engine's step
 * @param workflowId empty outside a cell, like {@code requests}
 * @param requests what the hosts asked their services and peers about the workflow
 * @param causalRequests those of {@code requests} that led to a repeat, with numbered labels
 * @param story the events in one sentence, or empty
 * @param task that of the events; null for an earlier release
 */
public record FindingHistory(
        Finding finding,
        String plannedStep,
        String workflowId,
        List<StepEvent> events,
        List<StepEvent> requests,
        List<StepEvent> causalRequests,
        String story,
        @Nullable LikelyCause cause,
        @Nullable Integer task) {
    public static FindingHistory createWithoutStep(Finding finding) {
        return new FindingHistory(finding, "", "", List.of(), List.of(), List.of(), "", null, finding.task());
    }

    public static FindingHistory loadHistory(EvidenceSource run, List<CellEvidence> cells, Finding finding) {
        return loadHistories(run, cells, List.of(finding)).getFirst();
    }

    /** Returns one history for each of {@code findings}, and reads each task of {@code run} at most once. */
    public static List<FindingHistory> loadHistories(
            EvidenceSource run, List<CellEvidence> cells, List<Finding> findings) {
        Plan plan = run.getPlan();
        Map<Finding, StepHistory> mainHistories = new HashMap<>();
        run.listTasks().forEach(task -> addMainHistories(task, findings, mainHistories));
        List<FindingHistory> histories = new ArrayList<>();
        for (Finding finding : findings) {
            Integer step = finding.step();
            CellEvidence cell = cells.stream()
                    .filter(candidate -> Objects.equals(finding.cell(), candidate.getCell()))
                    .findFirst()
                    .orElse(null);
            StepHistory mainHistory = mainHistories.get(finding);
            if (step != null && cell != null) {
                histories.add(describeCellHistory(finding, cell, step));
            } else if (mainHistory != null) {
                histories.add(describeHistory(
                        finding, plan, StepDescriber.describePlan(plan, mainHistory.step()), mainHistory));
            } else {
                histories.add(createWithoutStep(finding));
            }
        }
        return histories;
    }

    private static void addMainHistories(
            EvidenceSource task, List<Finding> findings, Map<Finding, StepHistory> histories) {
        Map<Finding, Integer> steps = new HashMap<>();
        for (Finding finding : findings) {
            Integer step = finding.step();
            if (step != null
                    && finding.cell() == null
                    && Objects.equals(finding.task(), task.getRun().findTaskNumber())
                    && task.getRun().hasMainDeployment()
                    && step < task.getPlan().getStepCount()) {
                steps.put(finding, step);
            }
        }
        if (!steps.isEmpty()) {
            Map<Integer, StepHistory> loaded = StepHistories.loadHistories(task, task.getPlan(), steps.values());
            steps.forEach((finding, step) -> histories.put(finding, Objects.requireNonNull(loaded.get(step))));
        }
    }

    public static FindingHistory describeHistory(Finding finding, Plan plan, String plannedStep, StepHistory history) {
        return diagnoseEvents(
                finding,
                plan,
                plannedStep,
                StepDescriber.describeHistory(plan, history),
                "",
                List.of(),
                finding.task());
    }

    static FindingHistory diagnoseEvents(
            Finding finding,
            Plan plan,
            String plannedStep,
            List<StepEvent> events,
            String workflowId,
            List<StoreRequest> requests,
            @Nullable Integer task) {
        LikelyCause cause = LikelyCause.inferCause(
                        finding.reason(), plan, Objects.requireNonNull(finding.step()), events, requests)
                .orElse(null);
        Map<StoreRequest, StepEvent> causalRequests = RepeatHistory.findRepeat(finding.reason(), plan, events)
                .map(repeat -> new CausalRequests(repeat, requests).numberRequests(cause))
                .orElse(Map.of());
        return new FindingHistory(
                finding,
                plannedStep,
                workflowId,
                events,
                requests.stream()
                        .map(request -> Optional.ofNullable(causalRequests.get(request))
                                .map(FindingHistory::appendLabel)
                                .orElse(request.event()))
                        .toList(),
                List.copyOf(causalRequests.values()),
                StepNarrator.narrateHistory(plan, events),
                cause,
                task);
    }

    private static StepEvent appendLabel(StepEvent request) {
        return request.withLabel(request.label(), "%s (%s)".formatted(request.description(), request.label()));
    }

    private static FindingHistory describeCellHistory(Finding finding, CellEvidence cell, int step) {
        List<StepEvent> events = StepDescriber.describeHistory(
                cell.getPlan(), CellHistories.selectHistory(cell, step, finding.records()));
        int workflow = cell.getPlan().getWorkflowOfStep(step).index();
        return diagnoseEvents(
                finding,
                cell.getPlan(),
                CellHistories.describeStep(cell, step),
                events,
                cell.getWorkflowId(workflow),
                events.isEmpty()
                        ? List.of()
                        : CellHistories.describeRequests(
                                cell, workflow, events.getFirst().entry().timeNs()),
                cell.findTaskNumber());
    }

    /** Returns {@code shownEvents}, which are some of the {@link #events}, with the requests up to the last of them in between. */
    public List<StepEvent> insertRequests(List<StepEvent> shownEvents) {
        return Stream.concat(
                        requests.stream()
                                .filter(request -> request.offsetNs()
                                        <= shownEvents.getLast().offsetNs()),
                        shownEvents.stream())
                .sorted(Comparator.comparingLong(StepEvent::offsetNs))
                .toList();
    }

    /** Returns whether the history has faults or submissions from after its own experiment, which a replay would lack. */
    public boolean outlastsExperiment() {
        return events.stream()
                .map(StepEvent::getEvent)
                .dropWhile(event -> !(event instanceof ExperimentEnded))
                .anyMatch(event -> event instanceof PointReached || event instanceof WorkflowSubmitted);
    }

    /** Lists the logs of the hosts that ran the step, relative to the output directory. */
    public List<String> listLogFiles() {
        String prefix = (task == null ? "" : RunDescription.formatTaskDirectory(task) + "/")
                + (finding.cell() == null ? "" : "cell-" + finding.cell() + "-");
        return events.stream()
                .filter(event -> event.getEvent() instanceof DeliveryEvent || event.getEvent() instanceof GateEntered)
                .flatMap(event -> event.hosts().stream())
                .distinct()
                .map(host -> "logs/%shost-%s.log".formatted(prefix, host))
                .toList();
    }

    /** Returns whole lines for a terminal. */
    public String formatSummary() {
        return "%s (%s): %s\n".formatted(finding.id(), finding.reason().getCode(), finding.message())
                + (story.isEmpty() ? "" : story + "\n")
                + (cause == null ? "" : "Likely cause: %s. %s\n".formatted(cause.getTitle(), cause.getAdvice()))
                + causalRequests.stream()
                        .map(request -> "  %s: %s %s\n"
                                .formatted(request.formatTime(), request.formatActor(), request.description()))
                        .collect(Collectors.joining(
                                "", causalRequests.isEmpty() ? "" : "The requests that preceded the repeat:\n", ""));
    }
}
