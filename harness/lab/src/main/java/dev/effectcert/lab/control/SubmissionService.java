package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.queue.AgentPool;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.transport.HttpStatusException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Validates run requests and queues them. Thread-safe. */
public final class SubmissionService {
    private static final int MAX_KEY_LENGTH = 128;
    private static final int MAX_PROFILE_LENGTH = 64 << 10;

    private final LabContext lab;
    private final FieldChecks checks = new FieldChecks("request");

    SubmissionService(LabContext lab) {
        this.lab = lab;
    }

    /** Returns the run's id. Calls are serial, so that concurrent retries queue one run and one plan is in memory. */
    public synchronized String submitRun(String team, RunRequest request) {
        String key = request.idempotencyKey();
        checks.require(
                key == null || key.length() <= MAX_KEY_LENGTH,
                "idempotencyKey",
                "must have at most " + MAX_KEY_LENGTH + " characters");
        checks.require(
                key == null || StandardCharsets.UTF_8.newEncoder().canEncode(key),
                "idempotencyKey",
                "must not contain an unpaired surrogate");
        String requestDigest = Sha256.digestBytes(Json.encode(request));
        RunSpec earlier =
                key == null ? null : lab.store().findSubmission(team, key).orElse(null);
        if (earlier != null) {
            if (!earlier.requestDigest().equals(requestDigest)) {
                throw new HttpStatusException(
                        409, "idempotencyKey was used for the different request of run " + earlier.runId());
            }
            return earlier.runId();
        }
        lab.quota().requireSpace(team, 0);
        int limit = lab.config().limits().queuedRunsPerTeam();
        if (lab.store()
                        .listRuns(RunState.QUEUED)
                        .filter(run -> run.getTeam().equals(team))
                        .count()
                >= limit) {
            throw new HttpStatusException(429, "team " + team + " has reached the limit of " + limit + " queued runs");
        }
        RunSpec spec = createSpec(team, request, requestDigest);
        lab.checkNewRun(spec.runId());
        return lab.builds().queueRun(spec).getId();
    }

    /** Estimates the run of {@code request} on the idle lab, and queues nothing. */
    public synchronized RunEstimate estimateRun(String team, RunRequest request) {
        Build build = getBuild(team, "buildId", Objects.requireNonNullElse(request.buildId(), ""));
        return estimateRun(team, build.manifest(), loadProfile(request));
    }

    /** Estimates a run on the idle lab. Throws what a submission would, if the run exceeds the lab or the limits of {@code team}. */
    public synchronized RunEstimate estimateRun(String team, Manifest manifest, Profile profile) {
        checkHeap(profile);
        return estimateWithinLimits(team, Plan.create(RunModel.TYPICAL_SEED, profile, manifest));
    }

    private RunSpec createSpec(String team, RunRequest request, String requestDigest) {
        String buildId = Objects.requireNonNullElse(request.buildId(), "");
        Build build = getBuild(team, "buildId", buildId);
        Profile profile = loadProfile(request);
        checkHeap(profile);
        long seed = Objects.requireNonNullElseGet(
                request.seed(), () -> ThreadLocalRandom.current().nextLong(Integer.MAX_VALUE));
        Manifest manifest = build.manifest();
        Manifests.validateManifest(build.manifestName(), manifest);
        Plan plan = Plan.create(seed, profile, manifest);
        RunEstimate estimate = estimateWithinLimits(team, plan);
        Submission submission = new Submission(
                team,
                manifest.name(),
                manifest.version(),
                build.buildDigest(),
                profile.name(),
                profile.hosts(),
                profile.steps(),
                seed);
        return new RunSpec(
                RunIds.generateId(),
                Instant.now(),
                1,
                null,
                submission,
                buildId,
                build.archiveDigest(),
                lab.store().addProfile(profile),
                listGroupSizes(plan),
                request.idempotencyKey(),
                requestDigest,
                findPreviousArchive(team, request, manifest),
                estimate);
    }

    private Build getBuild(String team, String field, String buildId) {
        checks.require(Sha256.isDigest(buildId), field, "must be the value that the upload of the build returned");
        return lab.builds()
                .findBuild(team, buildId)
                .orElseThrow(() -> new HttpStatusException(
                        404,
                        "team " + team + " has no build with buildId " + buildId
                                + "; if it has expired, upload it again"));
    }

    private @Nullable String findPreviousArchive(String team, RunRequest request, Manifest manifest) {
        if (request.upgradeFromBuildId() == null) {
            return null;
        }
        Build previous = getBuild(team, "upgradeFromBuildId", request.upgradeFromBuildId());
        PreviousBuild.checkCompatibility(previous.manifest(), manifest);
        return previous.archiveDigest();
    }

    private void checkHeap(Profile profile) {
        refuseProfile(
                HeapEstimate.describeShortage(profile, Runtime.getRuntime().maxMemory()));
    }

    private Profile loadProfile(RunRequest request) {
        String yaml = request.profileYaml();
        if (yaml != null) {
            checks.require(request.profile() == null, "profile", "must be absent if profileYaml is present");
            checks.require(
                    yaml.length() <= MAX_PROFILE_LENGTH,
                    "profileYaml",
                    "must have at most " + MAX_PROFILE_LENGTH + " characters");
            return Profiles.parseYaml("profile", yaml);
        }
        String name = Objects.requireNonNullElse(request.profile(), Profiles.CERTIFICATION);
        checks.require(Profiles.isBuiltIn(name), "profile", "must be one of " + Profiles.BUILT_IN_NAMES);
        return Profiles.load(name);
    }

    private RunEstimate estimateWithinLimits(String team, Plan plan) {
        AgentPool pool = lab.nodes().getMaximumPool();
        refuseProfile(pool.describeShortage(listGroupSizes(plan)));
        RunEstimate estimate = RunModel.estimateRun(plan, pool.countCores());
        refuseProfile(
                TeamLimits.resolveLimits(lab.config().limits(), team).describeExcess(estimate, plan.getQuietWindow()));
        return estimate;
    }

    private void refuseProfile(Optional<String> problem) {
        checks.require(problem.isEmpty(), "profile", problem.orElse(""));
    }

    private static List<Integer> listGroupSizes(Plan plan) {
        return plan.getGroups().stream().map(HostGroup::hostCount).toList();
    }
}
