package dev.effectcert.cli.common;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the profile of a single run. */
public final class ProfileOption {
    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "certification (the default), thorough, pull-request, quick, or the path of a profile file.")
    String profile = Profiles.CERTIFICATION;

    @Option(
            names = "--findings-from",
            paramLabel = "RUN",
            description =
                    "The output directory or the verdict.json of an earlier run of this engine. A profile with a budget, such as pull-request, pays for the experiments of its findings first.")
    @Nullable
    Path earlierRun;

    public String getProfile() {
        return profile;
    }

    public boolean hasEarlierRun() {
        return earlierRun != null;
    }

    /** Returns the profile, with the findings of {@code --findings-from} that apply to {@code manifest}. */
    public Profile loadProfile(Manifest manifest) throws IOException {
        Profile settings = Profiles.load(profile);
        return earlierRun == null ? settings : EarlierRun.read(earlierRun).addFindings(settings, manifest, System.err);
    }

    /** Like {@link Plan#create}, but an error names the profile file. */
    Plan createPlan(long seed, Manifest manifest) throws IOException {
        Profile settings = loadProfile(manifest);
        try {
            return Plan.create(seed, settings, manifest);
        } catch (InvalidInputException e) {
            throw Profiles.isBuiltIn(profile) ? e : new InvalidInputException(profile + ": " + e.getMessage(), e);
        }
    }
}
