package dev.effectcert.lab.control;

import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.config.RunLimits;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/** How long and how costly one run of {@code team} may be. */
record TeamLimits(String team, Duration runDuration, double runCoreHours) {
    // A run is estimated on the idle lab, and may have to share it.
    private static final int TIMEOUT_FACTOR = 2;

    static TeamLimits resolveLimits(LabLimits limits, String team) {
        RunLimits own = limits.byTeam().getOrDefault(team, new RunLimits(null, null));
        return new TeamLimits(
                team,
                Objects.requireNonNullElse(own.runDuration(), limits.runDuration()),
                Objects.requireNonNullElse(own.runCoreHours(), limits.runCoreHours()));
    }

    /** Returns the running time after which the lab cancels a run. */
    Duration getRunTimeout() {
        return runDuration.multipliedBy(TIMEOUT_FACTOR);
    }

    /** Is empty if a run with {@code estimate} is within the limits. */
    Optional<String> describeExcess(RunEstimate estimate, Duration quietWindow) {
        if (estimate.duration().compareTo(runDuration) > 0) {
            return Optional.of(formatRefusal(
                    "%s, with a quiet window of %s"
                            .formatted(Durations.format(estimate.duration()), Durations.format(quietWindow)),
                    Durations.format(runDuration),
                    "runDuration"));
        }
        return estimate.coreHours() > runCoreHours
                ? Optional.of(formatRefusal(
                        formatCoreHours(estimate.coreHours()), formatCoreHours(runCoreHours), "runCoreHours"))
                : Optional.empty();
    }

    private String formatRefusal(String estimate, String limit, String key) {
        return ("the run would take about %s, but the limit of team %s is %s. Use a smaller profile or shorter timings,"
                        + " or ask the lab's operator to raise limits.byTeam.%s.%s")
                .formatted(estimate, team, limit, team, key);
    }

    private static String formatCoreHours(double coreHours) {
        return String.format(Locale.ROOT, "%.2f core-hours", coreHours);
    }
}
