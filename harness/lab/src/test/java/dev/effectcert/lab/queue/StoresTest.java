package dev.effectcert.lab.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.StorageUsage;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.verdict.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The run store, the build store and the quota. */
class StoresTest extends RegistryFixture {
    private static final long MIB = 1 << 20;

    private RunStore runs;
    private BuildStore builds;
    private StorageQuota quota;

    @TempDir
    Path scratchParent;

    @BeforeEach
    void startStores(@TempDir Path directory) throws Exception {
        startRegistry(directory);
        startEpoch();
    }

    @Test
    void shouldLeaveNoRerunQueuedWhicheverWayCancellationRacesWithPublication() {
        Build build = storeBuild("red", "build", 20);
        startRun("early", build);
        runs.cancelRun("early", "admin");
        assertThat(runs.addRerun("early")).isEmpty();

        startRun("between", build);
        runs.addRerun("between");
        runs.cancelRun("between", "admin");
        startEpoch();
        assertThat(runs.addRerun("between")).map(RunRecord::getState).hasValue(RunState.CANCELLED);

        startRun("late", build);
        runs.addRerun("late");
        finishRun("late", 0);
        assertThat(runs.cancelRun("late", "admin").getId()).isEqualTo("late-attempt2");
        assertThat(runs.listQueue()).isEmpty();
    }

    @Test
    void shouldGiveSuccessorTheArchivedScheduleAndDeleteItOnlyWithItsOwnRun() throws Exception {
        Build build = storeBuild("red", "build", 20);
        Profile profile = Profiles.load(Profiles.QUICK);
        startRun("first", build);
        startRun("second", build);
        String expectedDigest = loadPlan("first", 1, profile, false).computeScheduleDigest();
        loadPlan("second", 1, profile, false);
        startEpoch();

        // Another seed makes the successor's planner draw another schedule.
        assertThat(loadPlan("first", 2, profile, true).computeScheduleDigest()).isEqualTo(expectedDigest);
        assertThat(runs.getRun("first").listPurgedArchives()).isEmpty();
        finishRun("first", 0);
        assertThat(runs.getRun("first").listPurgedArchives())
                .hasSize(1)
                .doesNotContainAnyElementsOf(
                        runs.getRun("second").listRequiredArchives().toList());
    }

    @Test
    void shouldRejectOnlyUnregisteredRunThatThePlannerNoLongerAccepts() throws Exception {
        startRun("run", storeBuild("red", "build", 20));
        Profile profile = Profiles.parseYaml("profile", "{extends: quick, guarantees: [at-most-once]}");

        // Harness 0.1.0 archived no schedule, and its runs are sealed without one.
        assertThat(loadPlan("run", 1, profile, true).getWorkflows()).isEmpty();
        assertThatThrownBy(() -> loadPlan("run", 1, profile, false))
                .isInstanceOf(RunPlans.RejectedRunException.class)
                .hasMessageContaining("guarantee");
        runs.updateRun("run", run -> run.withRejection("cause"));
        startEpoch();
        assertThat(runs.getRun("run").getState()).isEqualTo(RunState.CANCELLED);
        assertThat(runs.getRun("run").rejection()).isEqualTo("cause");
        assertThat(runs.listUnfinishedRuns()).isEmpty();
    }

    @Test
    void shouldAddNewSettingsToBuiltInProfileOfQueuedRun() {
        Profile current = Profiles.load(Profiles.CERTIFICATION);
        Profile stored = Json.MAPPER.convertValue(
                Json.MAPPER.<ObjectNode>valueToTree(current).without("experiments"), Profile.class);

        assertThat(RunPlans.upgradeProfile(runs.getProfile(runs.addProfile(stored))))
                .isEqualTo(current);
    }

    @Test
    void shouldRebuildIndexesAndFenceThePredecessorAtATakeover() {
        Build build = storeBuild("red", "build", 20);
        startRun("1-finished", build);
        finishRun("1-finished", 30);
        builds.queueRun(createSpec("2-red", "red", build));
        builds.queueRun(createSpec("3-blue", "blue", build));
        RunStore predecessor = runs;
        startEpoch();

        assertThatThrownBy(() -> predecessor.cancelRun("2-red", "admin")).isInstanceOf(RegistryRefusedException.class);
        assertThatThrownBy(() -> predecessor.cancelRun("2-red", "admin")).hasMessageContaining("has ended");
        assertThat(runs.listQueue()).extracting(RunRecord::getId).containsExactly("3-blue", "2-red");
        assertThat(runs.listRunsBefore(runs.getRun("3-blue")))
                .extracting(RunRecord::getId)
                .containsExactly("2-red", "1-finished");
        assertThat(runs.findSubmission("red", "1-finished")).isPresent();
        assertThat(runs.findSubmission("blue", "1-finished")).isEmpty();
        assertThat(quota.listUsage()).contains(new StorageUsage("red", 20 * MIB, 31 * MIB, 100 * MIB));
    }

    @Test
    void shouldExpireABuildOnlyAfterItsLastRerunAndNeverReuseItsArchive() {
        Build build = storeBuild("red", "build", 20);
        builds.expireBuilds(Instant.EPOCH);
        startRun("run", build);
        builds.expireBuilds(Instant.MAX);
        runs.addRerun("run");
        finishRun("run", 0);
        builds.expireBuilds(Instant.MAX);
        assertThat(builds.findBuild("red", "build")).hasValue(build);

        runs.cancelRun("run", "admin");
        builds.expireBuilds(Instant.MAX);
        startEpoch();
        assertThat(builds.findBuild("red", "build")).isEmpty();
        assertThatThrownBy(() -> builds.queueRun(createSpec("racing", "red", build)))
                .hasMessageContaining("expired");
        assertThat(storeBuild("red", "build", 20).archiveDigest()).isNotEqualTo(build.archiveDigest());
        assertThat(builds.confirmExpiry(build.archiveDigest())).isTrue();
    }

    @Test
    void shouldRetainTheBuildFromWhichAQueuedRunUpgrades() {
        Build previous = storeBuild("red", "previous", 20);
        ObjectNode spec = Json.MAPPER.valueToTree(createSpec("run", "red", storeBuild("red", "build", 20)));
        spec.put("previousArchiveDigest", previous.archiveDigest());
        RunSpec queued =
                builds.queueRun(Json.MAPPER.convertValue(spec, RunSpec.class)).spec();

        builds.expireBuilds(Instant.MAX);

        assertThat(builds.findBuild("red", "previous")).hasValue(previous);
        assertThat(builds.findPreviousBuild(queued.createRerun())).hasValue(previous);
    }

    @Test
    void shouldCountTheRetentionOfABuildFromItsLastUse() {
        startRun("run", storeBuild("red", "build", 20));
        Instant finishedAt = Instant.now().plus(Duration.ofDays(2));
        runs.updateRun(
                "run",
                run -> run.withCompletion(
                        new RunArchives.Archive("reports", 1),
                        new Completion(finishedAt, Outcome.PASS, false, "", "", null, null, List.of())));

        builds.expireBuilds(finishedAt.minusSeconds(1));
        assertThat(builds.findBuild("red", "build")).isPresent();

        builds.expireBuilds(finishedAt.plusSeconds(1));
        assertThat(builds.findBuild("red", "build")).isEmpty();
    }

    @Test
    void shouldRetainABuildFromTheCancellationOfItsQueuedRun() {
        Build build = storeBuild("red", "build", 20);
        builds.queueRun(createSpec("run", "red", build));
        Instant threshold = Instant.now();
        builds.expireBuilds(threshold);

        runs.cancelRun("run", "admin");
        builds.expireBuilds(threshold);

        assertThat(builds.findBuild("red", "build")).hasValue(build);
    }

    @Test
    void shouldExpireButNeverOfferAnInterruptedUpload() {
        Build build = createBuild("red", "build");
        quota.reserveArchive("red", build, 1);
        startEpoch();

        assertThat(builds.findBuild("red", "build")).isEmpty();
        builds.expireBuilds(Instant.MAX);
        assertThat(builds.confirmExpiry(build.archiveDigest())).isTrue();
    }

    @Test
    void shouldLimitEachTeamsBuildsAndResultsTogether() {
        Build build = storeBuild("red", "build", 60);
        storeBuild("red", "build", 60);
        storeBuild("blue", "build", 100);
        assertThatThrownBy(() -> storeBuild("red", "other", 41)).hasMessageContaining("team red needs 101 MiB");

        startRun("run", build);
        finishRun("run", 50);
        assertThatThrownBy(() -> quota.requireSpace("red", 0)).hasMessageContaining("51 MiB are results");
        runs.updateRun("run", RunRecord::withPurgedEvidence);
        storeBuild("red", "other", 39);
        assertThat(quota.listUsage()).contains(new StorageUsage("red", 99 * MIB, MIB, 100 * MIB));
    }

    @Test
    void shouldKeepOnlyTheFirstReportsWithoutLogsAfterRepeatedPurges() {
        startRun("run", storeBuild("red", "build", 20));
        finishRun("run", 30);
        for (String digest : List.of("first", "second")) {
            runs.updateRun("run", run -> run.withPurgedEvidence().withPurgedLogs(new Archive(digest, 1)));
        }
        startEpoch();

        assertThat(runs.getRun("run").listRequiredArchives()).containsExactly("first");
        assertThat(runs.getRun("run").listPurgedArchives()).containsExactly("reports", "evidence");
    }

    @Test
    void shouldRefuseCancellationOnceTheVerdictMayBePublished() {
        startRun("run", storeBuild("red", "build", 20));
        runs.updateRun("run", run -> run.withEvidence(new Archive("evidence", 1)));
        startEpoch();

        assertThat(runs.cancelRun("run", "admin").cancelRequested()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Outcome.class)
    void shouldAcceptCancellationOfPublishedRunUnlessItPassed(Outcome outcome) {
        startRun("run", storeBuild("red", "build", 20));
        Completion completion = new Completion(Instant.now(), outcome, false, "", "", null, null, List.of());
        runs.updateRun(
                "run", run -> run.withEvidence(new Archive("evidence", 1)).withPublication(completion));

        assertThat(runs.cancelRun("run", "admin").cancelRequested()).isEqualTo(outcome != Outcome.PASS);
    }

    @Test
    void shouldRejectAQueuedRunWhoseManifestIsNoLongerValid() {
        startRun("run", storeBuild("red", "build", 20));
        ObjectNode tree = Json.MAPPER.valueToTree(MANIFEST);
        tree.withObjectProperty("host").putArray("command");
        Manifest manifest = Json.MAPPER.convertValue(tree, Manifest.class);

        assertThatThrownBy(() -> loadPlan(
                        new RunDescription("run", "", "", 1, manifest, Profiles.load("quick"), 1, 1, 1), false))
                .isInstanceOf(RunPlans.RejectedRunException.class)
                .hasMessageContaining("host.command");
    }

    private Plan loadPlan(String runId, long seed, Profile profile, boolean isRegistered) throws Exception {
        return loadPlan(new RunDescription(runId, "", "", seed, MANIFEST, profile, 1, 1, 1), isRegistered);
    }

    private Plan loadPlan(RunDescription run, boolean isRegistered) throws Exception {
        try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
            return new RunPlans(runs, archives, scratch).loadPlan(run, isRegistered);
        }
    }

    private void startEpoch() {
        RegistrySession session = openSession();
        runs = new RunStore(session);
        builds = new BuildStore(session, runs);
        quota = new StorageQuota(runs, builds, 100 * MIB);
    }

    private Build createBuild(String team, String buildId) {
        return new Build(
                buildId,
                Sha256.digestBytes(Json.encode(builds.getArchiveLabel(team, buildId))),
                "",
                "engine.yaml",
                MANIFEST);
    }

    private Build storeBuild(String team, String buildId, int sizeMib) {
        Build build = createBuild(team, buildId);
        quota.reserveArchive(team, build, sizeMib * MIB);
        builds.commitBuild(build);
        return build;
    }

    private void startRun(String runId, Build build) {
        builds.queueRun(createSpec(runId, "red", build));
        runs.updateRun(runId, run -> run.withAllocation(new Allocation(Instant.now(), List.of(), 1)));
    }

    private void finishRun(String runId, int evidenceMib) {
        Completion completion =
                new Completion(Instant.now(), Outcome.RUNNER_BLOCKED, false, "", "", null, null, List.of());
        runs.updateRun(runId, run -> run.withEvidence(new Archive("evidence", evidenceMib * MIB)));
        runs.updateRun(runId, run -> run.withCompletion(new Archive("reports", MIB), completion));
    }

    private static RunSpec createSpec(String runId, String team, Build build) {
        return createSpec(runId, team, build.buildId(), build.archiveDigest());
    }
}
