package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.gateway.PendingResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One-step workflows whose first executions wait at their gates, and so occupy workers. Not thread-safe. */
public final class BackgroundWorkflows {
    private static final WorkflowSpec SPEC = new WorkflowSpec(1, false, false, List.of(0), 0);

    /** An engine may give every workflow to one host. */
    private static final int MAX_WORKFLOWS_PER_HOST = 4;

    private final Cell cell;
    private final List<Submission> submissions = new ArrayList<>();
    private final Set<Integer> queuedSteps = new HashSet<>();
    private final Set<Integer> occupiedHosts = new HashSet<>();
    private final Map<Integer, List<PendingResponse>> heldGatesByHost = new TreeMap<>();
    private boolean areRivalsFree;
    private final Stopwatch sinceChange;

    public BackgroundWorkflows(Cell cell) {
        this.cell = cell;
        sinceChange = new Stopwatch(cell.getRecorder());
    }

    public void submitWorkflow(int firstHost) {
        CellWorkflow workflow = cell.declareWorkflow(SPEC);
        queuedSteps.add(workflow.firstStep());
        sinceChange.restart();
        startSubmission(workflow, firstHost);
    }

    public void submitUnheldWorkflow(int firstHost) {
        startSubmission(cell.declareWorkflow(SPEC), firstHost);
    }

    private void startSubmission(CellWorkflow workflow, int firstHost) {
        submissions.add(new Submission(cell, firstHost, host -> cell.submitWorkflow(workflow, host)));
    }

    public void retrySubmissions() {
        submissions.forEach(Submission::retryIfFailed);
    }

    /** Holds the first execution of one of these workflows, and answers any other entry. {@code step} is cell-wide. */
    public void enterGate(int host, int step, PendingResponse response) {
        if (queuedSteps.remove(step) && (!areRivalsFree || heldGatesByHost.containsKey(host))) {
            heldGatesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(response);
            occupiedHosts.add(host);
            sinceChange.restart();
        } else {
            response.sendResponse();
        }
    }

    public int getWorkflowCount() {
        return submissions.size();
    }

    /** Starts workflows one by one, and returns whether each host holds one, or none will. A queued one gets {@code timeout}. */
    public boolean occupyEveryHost(Duration timeout) {
        if (hasQueuedSteps()) {
            return isSaturated(timeout);
        }
        int[] freeHosts = IntStream.range(0, cell.getHostCount())
                .filter(host -> !occupiedHosts.contains(host))
                .toArray();
        if (freeHosts.length == 0 || getWorkflowCount() >= MAX_WORKFLOWS_PER_HOST * cell.getHostCount()) {
            return true;
        }
        submitWorkflow(freeHosts[0]);
        return false;
    }

    public boolean isHoldingGates() {
        return !heldGatesByHost.isEmpty();
    }

    public boolean areAllAccepted() {
        return submissions.stream().allMatch(Submission::isAccepted);
    }

    public int countHeldGates() {
        return heldGatesByHost.values().stream().mapToInt(List::size).sum();
    }

    public boolean hasQueuedSteps() {
        return !queuedSteps.isEmpty();
    }

    /** Returns whether a step is waiting for a worker, and none has started for {@code duration}. */
    public boolean isSaturated(Duration duration) {
        return hasQueuedSteps() && sinceChange.hasReached(duration);
    }

    /** Opens the held gates, and holds none of those that are still queued. */
    public void openGates() {
        queuedSteps.clear();
        openGatesExcept(Set.of());
    }

    /** Opens the gates of the other hosts, and holds no further one of theirs. */
    public void freeAllButBusiestHost() {
        areRivalsFree = true;
        heldGatesByHost.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getValue().size()))
                .ifPresent(busiest -> openGatesExcept(Set.of(busiest.getKey())));
    }

    private void openGatesExcept(Set<Integer> hosts) {
        heldGatesByHost.forEach((host, gates) -> {
            if (!hosts.contains(host)) {
                gates.forEach(PendingResponse::sendResponse);
            }
        });
        heldGatesByHost.keySet().retainAll(hosts);
    }
}
