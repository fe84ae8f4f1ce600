package dev.effectcert.cli.terminal;

import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.coordinator.estimate.ShorterTimings;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Says what a run will take before it starts, and which timing to shorten. */
public final class EstimateText {
    private EstimateText() {}

    public static String formatEstimates(Manifest manifest, List<Profile> profiles, int coreCount) {
        List<List<String>> rows = new ArrayList<>(
                List.of(List.of("PROFILE", "DURATION", "CORE-HOURS", "EXPERIMENTS", "ASSUMED EFFECTS/S")));
        for (Profile profile : profiles) {
            RunEstimate estimate = RunModel.estimateRun(manifest, profile, coreCount);
            rows.add(List.of(
                    TerminalText.escapeControls(profile.name()),
                    formatDuration(estimate.duration()),
                    String.format(Locale.ROOT, "%,.2f", estimate.coreHours()),
                    TerminalText.formatCount(estimate.experimentCount()),
                    TerminalText.formatCount(estimate.effectsPerSecond())));
        }
        return "Estimated on %d idle %s, with the quiet window. An engine with a slower load takes longer:\n%s"
                .formatted(
                        coreCount,
                        coreCount == 1 ? "core" : "cores",
                        TerminalText.formatTable(rows).indent(2));
    }

    /** Returns one line for each timing that is worth shortening, or else an empty string. */
    public static String formatAdvice(Manifest manifest, Profile profile, int coreCount) {
        return ShorterTimings.listProposals(manifest, profile, coreCount).stream()
                .map(proposal ->
                        "A run waits for %s in real time. Shorten it in the engine and declare {%s}, and %s takes about %s instead of %s.\n"
                                .formatted(
                                        proposal.subject(),
                                        proposal.timings().entrySet().stream()
                                                .map(timing ->
                                                        timing.getKey() + ": " + Durations.format(timing.getValue()))
                                                .collect(Collectors.joining(", ")),
                                        TerminalText.escapeControls(profile.name()),
                                        formatDuration(proposal.proposedDuration()),
                                        formatDuration(proposal.declaredDuration())))
                .collect(Collectors.joining());
    }

    private static String formatDuration(Duration duration) {
        long minutes = Math.ceilDiv(duration.toSeconds(), 60);
        return minutes < 180 ? minutes + " min" : TerminalText.formatCount(Math.round(minutes / 60.0)) + " h";
    }
}
