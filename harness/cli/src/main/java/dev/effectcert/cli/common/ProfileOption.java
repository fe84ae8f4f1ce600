package dev.effectcert.cli.common;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import picocli.CommandLine.Option;

/** The {@code --profile} option of a single run. */
public final class ProfileOption {
    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "certification (the default), thorough, quick, or the path of a profile file.")
    String profile = Profiles.CERTIFICATION;

    public String getProfile() {
        return profile;
    }

    /** Like {@link Plan#create}, but an error names the profile file. */
    Plan createPlan(long seed, Manifest manifest) {
        Profile settings = Profiles.load(profile);
        try {
            return Plan.create(seed, settings, manifest);
        } catch (InvalidInputException e) {
            throw Profiles.isBuiltIn(profile) ? e : new InvalidInputException(profile + ": " + e.getMessage(), e);
        }
    }
}
