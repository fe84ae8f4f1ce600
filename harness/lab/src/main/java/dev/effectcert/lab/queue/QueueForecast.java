package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.task.MainDecision;
import dev.effectcert.coordinator.task.MainLayout;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.coordinator.task.SchedulerSnapshot;
import dev.effectcert.lab.api.Estimate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;

/**
 * Predicts when runs start and end, by asking the scheduler what it would admit as runs end. A run is expected to last as long as the last finished one
 * with its profile and engine, or else as estimated at its submission. Add the finished runs first, oldest first. Confined to one thread.
 */
public final class QueueForecast {
    private static final Instant UNKNOWN_END = Instant.MAX;

    private record RunEnd(String runId, Instant time) {}

    private record EngineKey(String profileDigest, String team, String engine) {
        EngineKey(RunSpec spec) {
            this(
                    spec.profileDigest(),
                    spec.submission().team(),
                    spec.submission().engine());
        }
    }

    private final Instant now;
    private final Map<EngineKey, Duration> durationsByEngine = new HashMap<>();
    private final Queue<RunEnd> ends = new PriorityQueue<>(Comparator.comparing(RunEnd::time));
    private final Map<String, Estimate> estimates = new HashMap<>();

    public QueueForecast(Instant now) {
        this.now = now;
    }

    public void addFinishedRun(RunRecord run) {
        if (run.allocation() != null
                && run.completion() != null
                && run.completion().abortCause() == null) {
            Duration duration = Duration.between(
                    run.allocation().startedAt(), run.completion().finishedAt());
            durationsByEngine.put(new EngineKey(run.spec()), duration);
        }
    }

    public void addRunningRun(RunRecord run, RunProgress progress) {
        Instant start = Objects.requireNonNull(run.allocation()).startedAt();
        Optional<Instant> end = findRemainingTime(progress)
                .map(now::plus)
                .or(() -> findDuration(run.spec()).map(start::plus));
        addEstimate(run.getId(), start, end);
    }

    /**
     * Returns the estimates by run id, without those of runs that wait for one of unknown duration, or for agents. Call it once.
     *
     * @param admittedRuns as in {@link SchedulerSnapshot#decideAdmissions}
     */
    public Map<String, Estimate> estimateRuns(
            List<RunRecord> orderedQueue, List<MainRequest> admittedRuns, SchedulerSnapshot snapshot) {
        List<RunSpec> queue = orderedQueue.stream()
                .map(RunRecord::spec)
                .filter(spec -> snapshot.describeShortage(spec.createRequest()).isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
        List<MainRequest> running = new ArrayList<>(admittedRuns);
        SchedulerSnapshot expected = snapshot;
        Instant start = now;
        while (!queue.isEmpty() && !start.equals(UNKNOWN_END)) {
            Map<String, MainDecision> decisions = expected.decideAdmissions(
                    running, queue.stream().map(RunSpec::createRequest).toList());
            for (RunSpec spec : List.copyOf(queue)) {
                if (decisions.get(spec.runId()) instanceof MainDecision.Placed(MainLayout layout)) {
                    queue.remove(spec);
                    running.add(layout.request());
                    expected = expected.withLayout(layout);
                    addEstimate(spec.runId(), start, findDuration(spec).map(start::plus));
                }
            }
            RunEnd end = ends.poll();
            if (end == null) {
                break;
            }
            start = selectLater(start, end.time());
            running.removeIf(request -> request.runId().equals(end.runId()));
            expected = expected.withoutLayout(end.runId());
        }
        return estimates;
    }

    private static Optional<Duration> findRemainingTime(RunProgress progress) {
        return switch (progress.stage()) {
            case "aborting", "judging", "publishing", "reporting" -> Optional.of(Duration.ZERO);
            default ->
                Optional.ofNullable(progress.remaining()).or(() -> Optional.ofNullable(progress.quietRemaining()));
        };
    }

    private static Instant selectLater(Instant first, Instant second) {
        return first.isAfter(second) ? first : second;
    }

    private Optional<Duration> findDuration(RunSpec spec) {
        return Optional.ofNullable(durationsByEngine.get(new EngineKey(spec)))
                .or(() -> Optional.ofNullable(spec.estimate()).map(RunEstimate::duration));
    }

    private void addEstimate(String runId, Instant start, Optional<Instant> end) {
        ends.add(new RunEnd(runId, end.orElse(UNKNOWN_END)));
        estimates.put(runId, new Estimate(start, end.orElse(null)));
    }
}
