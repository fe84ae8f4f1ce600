package dev.effectcert.plan;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Refuses a manifest whose guarantee or timings a profile does not accept. */
final class Admission {
    /** The ticks of a schedule, at most 1,000 that are 30 s apart, must outlast six times this. */
    private static final Duration MAX_RECOVERY_DEADLINE_WITH_SCHEDULES = Duration.ofMinutes(80);

    private static final String REMEDY =
            "A run waits for it many times in real time, so configure a shorter one in the engine, and declare that";

    private final FieldChecks checks;
    private final Duration minimum;

    private Admission(FieldChecks checks, Duration minimum) {
        this.checks = checks;
        this.minimum = minimum;
    }

    static void checkManifest(Profile profile, Manifest manifest) {
        Timings timings = manifest.timings();
        Profile.TimingBounds bounds = profile.timingBounds();
        FieldChecks checks = new FieldChecks("engine %s under profile %s".formatted(manifest.name(), profile.name()));
        checks.require(
                profile.guarantees().contains(manifest.guarantee()),
                "guarantee",
                "must be one of " + Json.MAPPER.valueToTree(profile.guarantees()));
        Admission admission = new Admission(checks, bounds.minimum());
        admission.checkTiming("takeoverTimeout", timings.takeoverTimeout(), bounds.takeoverTimeout());
        admission.checkTiming("sessionTimeout", timings.sessionTimeout(), bounds.takeoverTimeout());
        admission.checkTiming("recoveryDeadline", timings.recoveryDeadline(), bounds.recoveryDeadline());
        admission.checkTiming("ackTimeout", timings.ackTimeout(), bounds.ackTimeout());
        admission.checkTiming("redeliveryHorizon", timings.redeliveryHorizon(), bounds.redeliveryHorizon());
        checks.require(
                !manifest.capabilities().contains(Capability.SCHEDULES)
                        || timings.recoveryDeadline().compareTo(MAX_RECOVERY_DEADLINE_WITH_SCHEDULES) <= 0,
                "timings.recoveryDeadline",
                "must be at most %s with the capability schedules, but is %s. Configure a shorter lease in the engine, or omit that capability"
                        .formatted(
                                Durations.format(MAX_RECOVERY_DEADLINE_WITH_SCHEDULES),
                                Durations.format(timings.recoveryDeadline())));
    }

    private void checkTiming(String name, @Nullable Duration value, Duration maximum) {
        if (value == null) {
            return;
        }
        String field = "timings." + name;
        checks.require(
                value.compareTo(maximum) <= 0,
                field,
                "must be at most %s, but is %s. %s"
                        .formatted(Durations.format(maximum), Durations.format(value), REMEDY));
        checks.requireRange(field, value, minimum, maximum);
    }
}
