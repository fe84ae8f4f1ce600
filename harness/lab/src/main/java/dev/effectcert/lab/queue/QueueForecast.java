package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.lab.api.Estimate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Predicts when runs start and end, by simulating their admission. A run is expected to last as long as the last finished one
 * with its profile and engine, or else with its profile. Add the finished runs first, oldest first. Confined to one thread.
 */
public final class QueueForecast {
    private static final Instant UNKNOWN_END = Instant.MAX;

    private record Reservation(Allocation allocation, Instant end) {}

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
    private final Map<String, Duration> durationsByProfile = new HashMap<>();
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
            durationsByProfile.put(run.spec().profileDigest(), duration);
        }
    }

    public void addRunningRun(RunRecord run, RunProgress progress) {
        Allocation allocation = Objects.requireNonNull(run.allocation());
        Instant start = allocation.startedAt();
        Optional<Instant> end = findRemainingTime(progress)
                .map(now::plus)
                .or(() -> findDuration(run.spec()).map(start::plus));
        end.map(time -> Duration.between(start, time)).ifPresent(duration -> {
            durationsByEngine.putIfAbsent(new EngineKey(run.spec()), duration);
            durationsByProfile.putIfAbsent(run.spec().profileDigest(), duration);
        });
        reserveAgents(run.spec(), allocation, start, end);
    }

    /** Returns the estimates by run id, up to the first queued run that waits for one of unknown duration. Call it once. */
    public Map<String, Estimate> estimateRuns(List<RunRecord> orderedQueue, AgentPool pool) {
        Instant start = now;
        for (RunSpec spec : orderedQueue.stream()
                .map(RunRecord::spec)
                .filter(pool::fitsWhenIdle)
                .toList()) {
            Optional<Allocation> allocation = allocateRun(pool, spec);
            while (allocation.isEmpty()) {
                start = selectLater(start, reservations.remove().end());
                allocation = allocateRun(pool, spec);
            }
            if (start.equals(UNKNOWN_END)) {
                break;
            }
            reserveAgents(spec, allocation.get(), start, findDuration(spec).map(start::plus));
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
        return Optional.ofNullable(
                durationsByEngine.getOrDefault(new EngineKey(spec), durationsByProfile.get(spec.profileDigest())));
    }

    private Optional<Allocation> allocateRun(AgentPool pool, RunSpec spec) {
        return pool.withAllocations(
                        reservations.stream().map(Reservation::allocation).toList())
                .allocateRun(spec);
    }

    private void reserveAgents(RunSpec spec, Allocation allocation, Instant start, Optional<Instant> end) {
        reservations.add(new Reservation(allocation, end.orElse(UNKNOWN_END)));
        estimates.put(spec.runId(), new Estimate(start, end.orElse(null)));
    }
}
