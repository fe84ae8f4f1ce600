package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.estimate.RunEstimate;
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
 * Predicts when runs start and end, by simulating their admission. A run is expected to last as long as the last finished one
 * with its profile and engine, or else as estimated at its submission. Add the finished runs first, oldest first. Confined to one thread.
 */
public final class QueueForecast {
    private static final Instant UNKNOWN_END = Instant.MAX;

    private record Reservation(AgentPool.Admission admission, Instant end) {}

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
    private final Queue<Reservation> reservations = new PriorityQueue<>(Comparator.comparing(Reservation::end));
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
        Allocation allocation = Objects.requireNonNull(run.allocation());
        Instant start = allocation.startedAt();
        Optional<Instant> end = findRemainingTime(progress)
                .map(now::plus)
                .or(() -> findDuration(run.spec()).map(start::plus));
        reserveAgents(new AgentPool.Admission(run.spec(), allocation), start, end);
    }

    /** Returns the estimates by run id, without those of runs that wait for one of unknown duration. Call it once. */
    public Map<String, Estimate> estimateRuns(List<RunRecord> orderedQueue, AgentPool pool) {
        List<RunSpec> queue = orderedQueue.stream()
                .map(RunRecord::spec)
                .filter(spec -> pool.fitsWhenIdle(spec.groupSizes()))
                .collect(Collectors.toCollection(ArrayList::new));
        Instant start = now;
        while (!queue.isEmpty() && !start.equals(UNKNOWN_END)) {
            Optional<AgentPool.Admission> next = pool.withAdmissions(
                            reservations.stream().map(Reservation::admission).toList())
                    .findNext(queue);
            if (next.isPresent()) {
                RunSpec spec = next.get().spec();
                queue.remove(spec);
                reserveAgents(next.get(), start, findDuration(spec).map(start::plus));
            } else {
                start = selectLater(start, reservations.remove().end());
            }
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

    private void reserveAgents(AgentPool.Admission admission, Instant start, Optional<Instant> end) {
        reservations.add(new Reservation(admission, end.orElse(UNKNOWN_END)));
        estimates.put(admission.spec().runId(), new Estimate(start, end.orElse(null)));
    }
}
