package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.CrashCounter;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.plan.Profiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RunWorkerTest extends RegistryFixture {
    private RunStore runs;
    private CoordinatorContext context;
    private RunWorker worker;

    @TempDir
    Path directory;

    private void admitRun(String profileYaml) throws Exception {
        startRegistry(directory);
        RegistrySession session = openSession();
        runs = new RunStore(session);
        context = new CoordinatorContext(
                vertx, credentials, registry, registry.getLease().epoch(), Duration.ofMinutes(1), null);
        LabContext lab = new LabContext(
                null,
                "",
                context,
                null,
                session,
                runs,
                new BuildStore(session, runs),
                null,
                archives,
                null,
                null,
                null,
                null,
                directory);
        RunSpec spec = new RunSpec(
                "run",
                Instant.EPOCH,
                1,
                null,
                createSpec("run", "red", "", "").submission(),
                "build",
                "an archive that the registry lacks",
                runs.addProfile(Profiles.parseYaml("profile", profileYaml)),
                List.of(8),
                null,
                "",
                null,
                null);
        Allocation allocation = new Allocation(Instant.EPOCH, List.of(), 1);
        runs.addRun(spec);
        runs.updateRun("run", run -> run.withAllocation(allocation));

        worker = new RunWorker(lab, spec, allocation);
    }

    private void countCrashes() {
        CrashCounter counter = new CrashCounter(context, CrashCounter.Task.PLANNING, "run");
        for (int crash = 0; crash < CrashCounter.LIMIT; crash++) {
            assertThat(counter.beginAttempt()).isTrue();
        }
    }

    @Test
    void shouldResetCountOnInterruptedThread() throws Exception {
        admitRun("{extends: quick}");
        countCrashes();
        CrashCounter counter = new CrashCounter(context, CrashCounter.Task.PLANNING, "run");

        Thread.currentThread().interrupt();
        counter.resetCount();

        assertThat(Thread.interrupted()).isTrue();
        assertThat(counter.hasUnfinishedAttempt()).isFalse();
    }

    @Test
    void shouldCancelRunWhosePlanEndedThreeCoordinators() throws Exception {
        admitRun("{extends: quick, workflows: 2000000, steps: 5000000}");
        countCrashes();

        worker.finishRun();

        assertThat(runs.getRun("run").getState()).isEqualTo(RunState.CANCELLED);
        assertThat(runs.getRun("run").rejection()).contains("heap may be too small");
        assertThat(new CrashCounter(context, CrashCounter.Task.PLANNING, "run", Long.MAX_VALUE).beginAttempt())
                .as("with a larger heap")
                .isTrue();
    }

    @Test
    void shouldBoundAttemptsThatEndWithoutARecord() throws Exception {
        admitRun("{extends: quick}");
        CrashCounter counter = new CrashCounter(context, CrashCounter.Task.PLANNING, "run");

        for (int attempt = 0; attempt < CrashCounter.INTERRUPTION_LIMIT; attempt++) {
            assertThat(counter.isAtLimit()).isFalse();
            counter.beginMonitoredAttempt().close();
        }

        assertThat(counter.isAtLimit()).isTrue();
    }

    @Test
    void shouldCancelRunWhoseEveryAttemptThrows() throws Exception {
        admitRun("{extends: certification}");
        // A plan of this size ended no coordinator, so the attempts still take place.
        countCrashes();

        worker.finishRun();

        assertThat(runs.getRun("run").getState()).isEqualTo(RunState.CANCELLED);
        assertThat(runs.getRun("run").rejection()).contains("5 attempts", "NoSuchElementException");
    }
}
