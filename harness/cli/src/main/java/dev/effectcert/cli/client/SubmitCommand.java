package dev.effectcert.cli.client;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.common.ProfileOption;
import dev.effectcert.cli.terminal.EstimateText;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.BuildArchive;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "submit",
        description =
                "Uploads a build to a lab, queues a run of it, and prints the run's id. With --wait, the exit code is that of run.")
public final class SubmitCommand extends ClientCommand {
    private static final int ESTIMATED_CORE_COUNT = 32;

    @Option(
            names = "--engine",
            required = true,
            paramLabel = "ENGINE",
            description = "As for run, or a .zip, .tar, .tar.gz or .tgz archive with an engine.yaml.")
    String engine = "";

    @Option(
            names = "--upgrade-from",
            paramLabel = "BUILD",
            description = "The previous release, in the form of --engine. It is uploaded too.")
    @Nullable
    String upgradeFrom;

    @Mixin
    ProfileOption profileOption = new ProfileOption();

    @Option(names = "--seed", paramLabel = "N", description = "Default: the lab draws one.")
    @Nullable
    Long seed;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "Submissions with one key queue one run. Default: a new key, which --output keeps until the run ends.")
    @Nullable
    String idempotencyKey;

    @Option(names = "--wait", description = "Follows the run, and its reruns, to the verdict.")
    boolean shouldWait;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Waits, and fetches the results into this new or empty directory.")
    @Nullable
    Path outputDirectory;

    @Option(
            names = "--dry-run",
            description =
                    "Lists every path that would be uploaded, estimates the run on 32 cores, and contacts no lab.")
    boolean isDryRun;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!isDryRun) {
            return super.call();
        }
        Manifest manifest = listBuild(engine);
        if (upgradeFrom != null) {
            var _ = listBuild(upgradeFrom);
        }
        Profile profile = profileOption.loadProfile(manifest);
        // Standard output stays a plain list of paths.
        System.err.print(EstimateText.formatEstimates(manifest, List.of(profile), ESTIMATED_CORE_COUNT)
                + EstimateText.formatAdvice(manifest, profile, ESTIMATED_CORE_COUNT));
        return ExitCodes.PASS;
    }

    /** Prints the paths of {@code build}, and returns its manifest. */
    private static Manifest listBuild(String build) throws IOException, InterruptedException {
        return BuildArchive.readSubmission(EngineLocator.locateManifest(build), contents -> {
            System.out.print(BuildText.formatListing(contents));
            return Manifests.load(contents.manifestFile());
        });
    }

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        String profile = profileOption.getProfile();
        String profileYaml = encodeProfile();
        Build build = uploadBuild(client, engine);
        String previousBuildId =
                upgradeFrom == null ? null : uploadBuild(client, upgradeFrom).buildId();
        Function<@Nullable String, RunRequest> requests = key -> new RunRequest(
                build.buildId(), profileYaml == null ? profile : null, profileYaml, seed, key, previousBuildId);
        if (outputDirectory == null) {
            return submitRun(
                    client,
                    build,
                    requests.apply(
                            idempotencyKey != null
                                    ? idempotencyKey
                                    : UUID.randomUUID().toString()));
        }
        try (FileChannel marker = OutputDirectories.claimDirectory(outputDirectory)) {
            PendingSubmission pending = new PendingSubmission(marker);
            int exitCode = submitRun(
                    client,
                    build,
                    requests.apply(idempotencyKey != null ? idempotencyKey : pending.deriveKey(requests.apply(null))));
            pending.finishSubmission();
            return exitCode;
        }
    }

    /** Returns null for an unchanged built-in profile. A local error is reported before the upload, and with the file's name. */
    private @Nullable String encodeProfile() throws IOException, InterruptedException {
        String profile = profileOption.getProfile();
        Profiles.load(profile);
        if (profileOption.hasEarlierRun()) {
            Manifest manifest = BuildArchive.readSubmission(
                    EngineLocator.locateManifest(engine), contents -> Manifests.load(contents.manifestFile()));
            return Json.MAPPER.writeValueAsString(profileOption.loadProfile(manifest));
        }
        return Profiles.isBuiltIn(profile)
                ? null
                : YamlFiles.readTree(Path.of(profile)).toString();
    }

    private static Build uploadBuild(LabClient client, String build) throws IOException, InterruptedException {
        return client.uploadBuild(
                EngineLocator.locateManifest(build), contents -> System.err.print(BuildText.formatSummary(contents)));
    }

    private int submitRun(LabClient client, Build build, RunRequest request) throws IOException, InterruptedException {
        RunStatus run = client.submitRun(request);
        System.err.println("Submitted build " + build.buildDigest() + " with seed "
                + run.submission().seed());
        System.out.println(run.runId());
        if (!shouldWait && outputDirectory == null) {
            return ExitCodes.PASS;
        }
        RunStatus last = RunWatcher.watchRun(client, run);
        Completion completion = last.completion();
        System.out.print(
                completion == null || outputDirectory == null
                        ? StatusText.formatRun(last)
                        : FetchCommand.fetchResults(client, last, outputDirectory));
        System.out.print(StatusText.formatOtherFailures(last, client.getHistory(build.buildDigest())));
        return completion == null
                ? ExitCodes.RUNNER_BLOCKED
                : completion.outcome().getExitCode();
    }
}
