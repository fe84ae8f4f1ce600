package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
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
        RunStore store = new RunStore(openSession());
        List.of("working", "waiting", "queued").forEach(runId -> store.addRun(createSpec(runId, "red", "", "")));
        List.of("working", "waiting")
                .forEach(runId ->
                        store.updateRun(runId, run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1))));
        RunTimeouts timeouts = new RunTimeouts(store, LabLimits.DEFAULT);

        timeouts.addInterval(Duration.ofHours(4), runId -> !runId.equals("waiting"));
        assertThat(store.listRuns()).noneMatch(RunRecord::cancelRequested);
        timeouts.addInterval(Duration.ofSeconds(1), _ -> true);

        assertThat(store.listRuns().filter(RunRecord::cancelRequested).map(RunRecord::getId))
                .containsExactly("working");
    }
}
