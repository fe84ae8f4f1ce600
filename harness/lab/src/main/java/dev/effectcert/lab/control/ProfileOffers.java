package dev.effectcert.lab.control;

import dev.effectcert.lab.api.ProfileOffer;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;

/** Applies the checks of a submission to each built-in profile. It needs only the manifest, so it can precede the upload. */
record ProfileOffers(SubmissionService submissions) {
    List<ProfileOffer> listOffers(String team, Manifest manifest) {
        return Profiles.BUILT_IN_NAMES.stream()
                .map(profile -> createOffer(team, manifest, profile))
                .toList();
    }

    private ProfileOffer createOffer(String team, Manifest manifest, String profile) {
        try {
            return new ProfileOffer(profile, submissions.estimateRun(team, manifest, Profiles.load(profile)), null);
        } catch (InvalidInputException e) {
            // The caller has sent no request with a field "profile".
            return new ProfileOffer(
                    profile, null, String.valueOf(e.getMessage()).replaceFirst("^request: profile: ", ""));
        }
    }
}
