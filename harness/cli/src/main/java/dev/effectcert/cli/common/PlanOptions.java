package dev.effectcert.cli.common;

import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that determine a plan. */
public final class PlanOptions {
    @Option(
            names = "--engine",
            required = true,
            paramLabel = "ENGINE",
            description = "reference, reference:VARIANT, or the path of an engine.yaml.")
    String engine = "";

    @Mixin
    ProfileOption profileOption = new ProfileOption();

    // A default seed is short enough to type, and exact in every JSON parser.
    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects the workflows, races and faults. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    private @Nullable String upgradeFrom;

    public static PlanOptions of(String engine, String profile, long seed) {
        PlanOptions options = new PlanOptions();
        options.engine = engine;
        options.profileOption.profile = profile;
        options.seed = seed;
        return options;
    }

    public String getEngine() {
        return engine;
    }

    public @Nullable String getUpgradeFrom() {
        return upgradeFrom;
    }

    /** {@code build} has the form of {@code --engine}. */
    public void setUpgradeFrom(@Nullable String build) {
        upgradeFrom = build;
    }

    /** Returns null without {@code --upgrade-from}. Refuses a build whose hosts cannot run beside those of {@code manifest}. */
    public @Nullable PreviousBuild loadPreviousBuild(Manifest manifest) throws IOException {
        if (upgradeFrom == null) {
            return null;
        }
        Path file = EngineLocator.locateManifest(upgradeFrom);
        Manifest previous = Manifests.load(file);
        PreviousBuild.checkCompatibility(previous, manifest);
        return PreviousBuild.create(
                BuildDigest.computeDigest(file, previous.files()),
                previous,
                locateDirectory(EngineLocator.locateManifest(engine))
                        .relativize(locateDirectory(file))
                        .toString());
    }

    private static Path locateDirectory(Path manifestFile) throws IOException {
        return manifestFile.toAbsolutePath().resolveSibling("").toRealPath();
    }

    public long getSeed() {
        return seed;
    }

    public void setSeed(long seed) {
        this.seed = seed;
    }

    public Plan createPlan() throws IOException {
        return profileOption.createPlan(seed, Manifests.load(EngineLocator.locateManifest(engine)));
    }

    /** Refuses a build that lacks an entry of the {@code files} of {@code manifest}. */
    public String computeBuildDigest(Manifest manifest) throws IOException {
        return BuildDigest.computeDigest(EngineLocator.locateManifest(engine), manifest.files());
    }
}
