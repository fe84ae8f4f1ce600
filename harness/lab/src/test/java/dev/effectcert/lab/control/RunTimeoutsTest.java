package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunTimeoutsTest extends RegistryFixture {
    @Test
    void shouldCancelOnlyARunThatHasWorkedForTwiceItsLimit(@TempDir Path directory) throws IOException {
        startRegistry(directory);
        RegistrySession session = openSession();
        RunStore store = new RunStore(session);
        List.of("working", "waiting", "queued").forEach(runId -> store.addRun(createSpec(runId, "red", "", "")));
        List.of("working", "waiting")
                .forEach(runId ->
                        store.updateRun(runId, run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1))));
        RunTimeouts timeouts = new RunTimeouts(session, store, LabLimits.DEFAULT);

        timeouts.addInterval(Duration.ofHours(4), runId -> runId.equals("waiting") ? 0.9 : 1);
        assertThat(store.listRuns()).noneMatch(RunRecord::cancelRequested);
        timeouts.addInterval(Duration.ofSeconds(1), _ -> 1);

        assertThat(store.listRuns().filter(RunRecord::cancelRequested).map(RunRecord::getId))
                .containsExactly("working");
    }

    @Test
    void shouldContinueTheCountAfterATakeover(@TempDir Path directory) throws IOException {
        startRegistry(directory);
        RegistrySession session = openSession();
        RunStore store = new RunStore(session);
        store.addRun(createSpec("run", "red", "", ""));
        store.updateRun("run", run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1)));
        new RunTimeouts(session, store, LabLimits.DEFAULT).addInterval(Duration.ofHours(3), _ -> 1);

        RegistrySession nextSession = openSession();
        RunStore nextStore = new RunStore(nextSession);
        RunTimeouts timeouts = new RunTimeouts(nextSession, nextStore, LabLimits.DEFAULT);
        timeouts.addInterval(Duration.ofHours(1), _ -> 1);
        assertThat(nextStore.getRun("run").cancelRequested()).isFalse();
        timeouts.addInterval(Duration.ofSeconds(1), _ -> 1);

        assertThat(nextStore.getRun("run").cancelRequested()).isTrue();
    }
}
