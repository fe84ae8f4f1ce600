package dev.effectcert.lab.queue;

import dev.effectcert.lab.api.RunState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Collectors;

/**
 * The order of the queue, as a pure function of the runs. The team with the fewest running hosts goes next, and of equal
 * teams the one that was served least recently.
 */
public final class FairQueue {
    private static final Comparator<RunRecord> ORDER_WITHIN_TEAM = Comparator.comparing(
                    (RunRecord run) -> run.spec().rerunOf() == null)
            .thenComparing(RunRecord::spec, RunSpec.OLDEST_FIRST);
    private static final Comparator<Team> TEAM_ORDER = Comparator.comparingLong(Team::runningHosts)
            .thenComparing(Team::lastStart)
            .thenComparing(team -> team.queue().getFirst().spec(), RunSpec.OLDEST_FIRST);

    private record Team(long runningHosts, Instant lastStart, List<RunRecord> queue) {}

    private FairQueue() {}

    /** Returns the queued ones of {@code runs} in the order of their admission if no run ended meanwhile. */
    public static List<RunRecord> orderQueue(List<RunRecord> runs, Map<String, Instant> lastStartsByTeam) {
        PriorityQueue<Team> teams = new PriorityQueue<>(TEAM_ORDER);
        runs.stream().collect(Collectors.groupingBy(RunRecord::getTeam)).entrySet().stream()
                .map(entry ->
                        summarizeTeam(entry.getValue(), lastStartsByTeam.getOrDefault(entry.getKey(), Instant.MIN)))
                .filter(team -> !team.queue().isEmpty())
                .forEach(teams::add);
        List<RunRecord> order = new ArrayList<>();
        while (!teams.isEmpty()) {
            Team team = teams.remove();
            RunRecord run = team.queue().getFirst();
            order.add(run);
            if (team.queue().size() > 1) {
                teams.add(new Team(
                        team.runningHosts() + countHosts(run),
                        Instant.MAX,
                        team.queue().subList(1, team.queue().size())));
            }
        }
        return order;
    }

    private static Team summarizeTeam(List<RunRecord> runs, Instant lastStart) {
        return new Team(
                runs.stream()
                        .filter(run -> run.getState().holdsAgents())
                        .mapToLong(FairQueue::countHosts)
                        .sum(),
                lastStart,
                runs.stream()
                        .filter(run -> run.getState() == RunState.QUEUED)
                        .sorted(ORDER_WITHIN_TEAM)
                        .toList());
    }

    private static long countHosts(RunRecord run) {
        return run.spec().submission().hosts();
    }
}
