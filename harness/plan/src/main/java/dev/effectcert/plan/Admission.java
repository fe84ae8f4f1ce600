package dev.effectcert.plan;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;

/** Refuses a manifest whose guarantee or timings a profile does not accept. */
final class Admission {
    private Admission() {}

    static void checkManifest(Profile profile, Manifest manifest) {
        Timings timings = manifest.timings();
        Profile.TimingBounds bounds = profile.timingBounds();
        FieldChecks checks = new FieldChecks("engine %s under profile %s".formatted(manifest.name(), profile.name()));
        checks.require(
                profile.guarantees().contains(manifest.guarantee()),
                "guarantee",
                "must be one of " + Json.MAPPER.valueToTree(profile.guarantees()));
        if (timings.takeoverTimeout() != null) {
            checks.requireRange(
                    "timings.takeoverTimeout", timings.takeoverTimeout(), bounds.minimum(), bounds.takeoverTimeout());
        }
        if (timings.sessionTimeout() != null) {
            checks.requireRange(
                    "timings.sessionTimeout", timings.sessionTimeout(), bounds.minimum(), bounds.takeoverTimeout());
        }
        checks.requireRange(
                "timings.recoveryDeadline", timings.recoveryDeadline(), bounds.minimum(), bounds.recoveryDeadline());
        checks.requireRange("timings.ackTimeout", timings.ackTimeout(), bounds.minimum(), bounds.ackTimeout());
        checks.requireRange(
                "timings.redeliveryHorizon", timings.redeliveryHorizon(), bounds.minimum(), bounds.redeliveryHorizon());
    }
}
