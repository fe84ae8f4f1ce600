package dev.effectcert.lab.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.transport.Address;
import dev.effectcert.verdict.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final List<RunRecord> runs = new ArrayList<>();
    private final Map<String, Instant> lastStartsByTeam = new HashMap<>();
    private int clockSeconds;

    @Test
    void shouldAlternateBetweenTeamsWhateverTheOrderOfSubmission() {
        List.of("a1", "a2", "a3", "b1", "b2", "c1").forEach(runId -> queueRun(runId, 1));
        assertThat(FairQueue.orderQueue(runs, lastStartsByTeam))
                .extracting(RunRecord::getId)
                .containsExactly("a1", "b1", "c1", "a2", "b2", "a3");

        List<String> admitted = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            admitted.addAll(admitRuns(8));
            finishRun(admitted.getLast());
        }
        assertThat(admitted).containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
    }

    @Test
    void shouldDrainTheLabForALargeRun() {
        List.of("a1", "a2", "b1", "b2").forEach(runId -> queueRun(runId, 1));
        assertThat(admitRuns(16)).containsExactly("a1", "b1");
        queueRun("c1", 2);

        finishRun("a1");
        assertThat(admitRuns(16)).isEmpty();
        finishRun("b1");
        assertThat(admitRuns(16)).containsExactly("c1");
    }

    @Test
    void shouldPassOverARunThatNeedsUnavailableAgents() {
        queueRun("a1", 3);
        queueRun("b1", 1);
        assertThat(admitRuns(16)).containsExactly("b1");
    }

    @Test
    void shouldSpreadGroupsOverTheFewestAgentsWithRoom() {
        queueRun("a1", 5);
        AgentPool pool = new AgentPool(List.of(
                createAgent("small", 8, Capacity.ZERO),
                createAgent("also-small", 9, Capacity.ZERO),
                createAgent("medium", 24, new Capacity(8, 1)),
                createAgent("large", 32, Capacity.ZERO),
                createAgent("at-run-limit", 100, new Capacity(8, 4))));
        assertThat(pool.findNext(List.of(runs.getFirst().spec()))
                        .orElseThrow()
                        .allocation()
                        .shares())
                .extracting(share -> share.agent() + "=" + share.hosts())
                .containsExactly("large=24", "medium=16");
    }

    /** The first letter of {@code runId} is the team. */
    private void queueRun(String runId, int groupCount) {
        Submission submission =
                new Submission(runId.substring(0, 1), "engine", null, "", "quick", 8 * groupCount, 1, 1);
        runs.add(RunRecord.createQueued(new RunSpec(
                runId,
                advanceClock(),
                1,
                null,
                submission,
                "",
                "",
                "",
                Collections.nCopies(groupCount, 8),
                null,
                "",
                null,
                null)));
    }

    private List<String> admitRuns(int maxHosts) {
        List<String> admitted = new ArrayList<>();
        while (true) {
            int usedHosts = runs.stream()
                    .filter(run -> run.getState() == RunState.RUNNING)
                    .mapToInt(run -> run.spec().submission().hosts())
                    .sum();
            AgentPool pool = new AgentPool(List.of(createAgent("agent", maxHosts, new Capacity(usedHosts, 0))));
            Optional<RunRecord> next = pool.findNext(FairQueue.orderQueue(runs, lastStartsByTeam).stream()
                            .map(RunRecord::spec)
                            .toList())
                    .flatMap(admission -> runs.stream()
                            .filter(run -> run.spec().equals(admission.spec()))
                            .findFirst());
            if (next.isEmpty()) {
                return admitted;
            }
            runs.set(runs.indexOf(next.get()), next.get().withAllocation(new Allocation(advanceClock(), List.of(), 1)));
            lastStartsByTeam.put(next.get().getTeam(), advanceClock());
            admitted.add(next.get().getId());
        }
    }

    private void finishRun(String runId) {
        Completion completion = new Completion(advanceClock(), Outcome.PASS, false, "", "", null, null, List.of());
        runs.replaceAll(run -> run.getId().equals(runId) ? run.withCompletion(new Archive("", 0), completion) : run);
    }

    private Instant advanceClock() {
        return Instant.ofEpochSecond(clockSeconds++);
    }

    private static AgentPool.Agent createAgent(String name, int maxHosts, Capacity used) {
        return new AgentPool.Agent(name, Address.ofLoopback(maxHosts), 8, new Capacity(maxHosts, 4))
                .withUsage(used, Capacity.ZERO);
    }
}
