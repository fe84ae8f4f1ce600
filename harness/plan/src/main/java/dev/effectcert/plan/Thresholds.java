package dev.effectcert.plan;

import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** The durations that decide what agents record and when they seal. The judge must use those that the run used. */
record Thresholds(Duration quietWindow, Duration drainDeadline, Duration stall, Duration serviceDelay) {
    private static final Duration MAX_STALL = Duration.ofSeconds(1);

    static Thresholds derive(Profile.Windows windows, Timings timings) {
        Duration horizon = timings.redeliveryHorizon();
        Duration resendLimit = horizon.plus(windows.redeliverySlack());
        Duration stall = Collections.min(
                List.of(MAX_STALL, Collections.min(Plan.listTimeouts(timings)).dividedBy(2)));
        return new Thresholds(
                Collections.max(List.of(windows.quietFloor(), horizon.multipliedBy(2))),
                Collections.max(List.of(windows.drainDeadline(), resendLimit.multipliedBy(2))),
                stall,
                stall.dividedBy(5));
    }
}
