package dev.effectcert.experiment.race;

import dev.effectcert.plan.Race;
import dev.effectcert.supervisor.task.Waits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the races of one group, as many at once as have disjoint hosts. The thread that calls it owns it. */
final class RaceScheduler {
    private static final int MAX_CONSECUTIVE_FAILURES = 3;

    /** Runs a race, and returns the cause if the engine made no progress. */
    @FunctionalInterface
    interface Runner {
        Optional<String> runRace(Race race) throws InterruptedException;
    }

    private record Outcome(Race race, int earlierFailureCount, Optional<String> failure) {}

    private final List<Race> pending;
    private final Runner runner;
    private final Set<Integer> busyHosts = new HashSet<>();
    private int consecutiveFailureCount;

    RaceScheduler(List<Race> races, Runner runner) {
        pending = new ArrayList<>(races);
        this.runner = runner;
    }

    /** Returns the cause if some races were left out because the engine made no progress. */
    Optional<String> runRaces() throws InterruptedException {
        Optional<String> abandonment = Optional.empty();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Outcome> running = new ExecutorCompletionService<>(executor);
            startDisjointRaces(running);
            while (!busyHosts.isEmpty()) {
                Outcome outcome = Waits.awaitResult(running.take());
                outcome.race().hosts().forEach(busyHosts::remove);
                if (outcome.failure().isEmpty()) {
                    consecutiveFailureCount = 0;
                } else if (countFailure(outcome) && !pending.isEmpty()) {
                    pending.clear();
                    abandonment = outcome.failure()
                            .map(cause -> MAX_CONSECUTIVE_FAILURES
                                    + " consecutive races made no progress; in the last, " + cause);
                }
                startDisjointRaces(running);
            }
            return abandonment;
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns whether the limit is reached. Concurrent races count once, because one stall fails them all. */
    private boolean countFailure(Outcome outcome) {
        return outcome.earlierFailureCount() == consecutiveFailureCount
                && ++consecutiveFailureCount == MAX_CONSECUTIVE_FAILURES;
    }

    private void startDisjointRaces(CompletionService<Outcome> running) {
        int earlierFailureCount = consecutiveFailureCount;
        for (Iterator<Race> iterator = pending.iterator(); iterator.hasNext(); ) {
            Race race = iterator.next();
            if (Collections.disjoint(busyHosts, race.hosts())) {
                iterator.remove();
                busyHosts.addAll(race.hosts());
                var _ = running.submit(() -> new Outcome(race, earlierFailureCount, runner.runRace(race)));
            }
        }
    }
}
