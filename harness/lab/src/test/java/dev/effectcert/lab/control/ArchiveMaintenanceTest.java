package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveMaintenanceTest extends RegistryFixture {
    private RunStore runs;
    private BuildStore builds;
    private ArchiveMaintenance maintenance;
    private Set<String> inputDigests;

    @TempDir
    Path directory;

    @BeforeEach
    void startRun() throws Exception {
        startRegistry(directory.resolve("original"));
        startEpoch();
        Archive schedule = storeArchive("schedule");
        Build build = new Build("build", storeArchive("build").digest(), "", "engine.yaml", MANIFEST);
        builds.reserveArchive("red", build, 1);
        builds.commitBuild(build);
        builds.queueRun(createSpec("run", "red", build.buildId(), build.archiveDigest()));
        runs.updateRun(
                "run",
                run -> run.withAllocation(new Allocation(Instant.EPOCH, List.of(), 1))
                        .withSchedule(schedule));
        inputDigests = Set.of(schedule.digest(), build.archiveDigest());
    }

    @Test
    void shouldDeleteTheScheduleAndTheExpiredBuildOfAFinishedRun() throws Exception {
        finishRun();

        maintenance.expireBuilds();
        maintenance.maintainArchives();

        assertThat(archives.countUnderReplicated(inputDigests)).isEqualTo(inputDigests.size());
        assertThat(maintenance.countUnderReplicatedArchives()).isZero();
    }

    @Test
    void shouldDeleteNothingThatARegistryRestoredDuringTheEpochNeeds() throws Exception {
        restartRegistry(directory.resolve("original"), directory.resolve("current"));
        finishRun();
        maintenance.expireBuilds();
        maintenance.maintainArchives();

        restartRegistry(directory.resolve("original"), directory.resolve("restored"));
        maintenance.expireBuilds();
        maintenance.maintainArchives();

        for (String digest : inputDigests) {
            archives.fetchFile(digest, directory.resolve("fetched"));
        }
        startEpoch();
        await().atMost(Duration.ofMinutes(1)).until(() -> maintenance.countUnderReplicatedArchives() == 0);
    }

    private void startEpoch() {
        RegistrySession session = openSession();
        runs = new RunStore(session);
        builds = new BuildStore(session, runs);
        maintenance = new ArchiveMaintenance(runs, builds, archives, Duration.ZERO, directory);
    }

    private void finishRun() throws Exception {
        Archive reports = storeArchive("reports");
        Completion completion = new Completion(Instant.EPOCH, Outcome.PASS, false, "", "", null, null, List.of());
        runs.updateRun("run", run -> run.withCompletion(reports, completion));
    }

    private Archive storeArchive(String content) throws Exception {
        String digest = archives.storeFile(Files.writeString(directory.resolve(content), content));
        await().atMost(Duration.ofMinutes(1)).until(() -> archives.countUnderReplicated(Set.of(digest)) == 0);
        return new Archive(digest, content.length());
    }
}
