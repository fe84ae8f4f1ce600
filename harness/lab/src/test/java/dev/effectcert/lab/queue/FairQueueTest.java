package dev.effectcert.lab.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.task.MainDecision;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.verdict.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        List<MainRequest> running = runs.stream()
                .filter(run -> run.getState() == RunState.RUNNING)
                .map(run -> run.spec().createRequest())
                .toList();
        List<MainRequest> queue = FairQueue.orderQueue(runs, lastStartsByTeam).stream()
                .map(run -> run.spec().createRequest())
                .toList();
        List<String> admitted = new ArrayList<>();
        TestSnapshots.createIdleAgent(maxHosts, 4)
                .decideAdmissions(running, queue)
                .forEach((runId, decision) -> {
                    if (decision instanceof MainDecision.Placed) {
                        runs.replaceAll(run -> run.getId().equals(runId)
                                ? run.withAllocation(new Allocation(advanceClock(), List.of(), 1))
                                : run);
                        lastStartsByTeam.put(runId.substring(0, 1), advanceClock());
                        admitted.add(runId);
                    }
                });
        return admitted;
    }

    private void finishRun(String runId) {
        Completion completion = new Completion(advanceClock(), Outcome.PASS, false, "", "", null, null, List.of());
        runs.replaceAll(run -> run.getId().equals(runId) ? run.withCompletion(new Archive("", 0), completion) : run);
    }

    private Instant advanceClock() {
        return Instant.ofEpochSecond(clockSeconds++);
    }
}
