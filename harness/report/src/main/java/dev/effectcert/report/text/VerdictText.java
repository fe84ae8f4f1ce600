package dev.effectcert.report.text;

import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts the figures of a verdict into sentences for a reader who has not read the manual. */
public final class VerdictText {
    private VerdictText() {}

    public static String describePromise(Manifest manifest) {
        Duration stepTimeout = manifest.timings().stepTimeout();
        String expiry =
                stepTimeout == null ? "" : ", or that took longer than " + Formats.formatMillis(stepTimeout.toMillis());
        return switch (manifest.guarantee()) {
            case EXACTLY_ONCE ->
                "Each step has one effect, whatever fails. That effect may be sent several times, always with the same deliveryId.";
            case EFFECTIVELY_ONCE ->
                "Each step has an effect. It runs again only to replace an execution that a failure interrupted"
                        + expiry + ", and never after it is settled.";
            case AT_MOST_ONCE ->
                "No step has two effects. A step that a failure interrupted" + expiry
                        + " may have none, and is then reported as abandoned.";
        };
    }

    public static String describeReceiverDuty(Guarantee guarantee) {
        return switch (guarantee) {
            case EXACTLY_ONCE -> "Ignore a deliveryId that it has already applied.";
            case EFFECTIVELY_ONCE ->
                "Be idempotent by logicalId, even when two executions of a step overlap. Otherwise each repeat is a second side effect.";
            case AT_MOST_ONCE -> "Ignore a deliveryId that it has already applied, and tolerate missing effects.";
        };
    }

    public static String describeRepeats(Coverage coverage) {
        return "%s ran again%s. The engine abandoned %s, and resent an effect %s."
                .formatted(
                        Formats.formatQuantity(coverage.explainedRepeatCount(), "step"),
                        coverage.explainedRepeatCount() == 0
                                ? ""
                                : ", %s of them avoidably"
                                        .formatted(Formats.formatCount(coverage.avoidableRepeatCount())),
                        Formats.formatQuantity(coverage.abandonedStepCount(), "step"),
                        Formats.formatQuantity(coverage.retriesAbsorbed(), "time"));
    }

    public static List<Map.Entry<String, Verdict.DetectionPower.Shares>> labelShares(Verdict.DetectionPower power) {
        return List.of(
                Map.entry("concurrent", power.concurrent()),
                Map.entry("after a takeover", power.afterTakeover()),
                Map.entry("after completion", power.afterCompletion()));
    }

    public static String describeDetectionPower(Verdict.DetectionPower power) {
        return labelShares(power).stream()
                .map(kind -> kind.getKey() + " " + describeShares(kind.getValue()))
                .collect(Collectors.joining(", ", "Synthetic duplicates that would have failed the run: ", ""));
    }

    private static String describeShares(Verdict.DetectionPower.Shares shares) {
        if (shares.blocked() + shares.pass() > 0) {
            return "%s (%s blocked, %s passed)"
                    .formatted(
                            Formats.formatShare(shares.fail()),
                            Formats.formatShare(shares.blocked()),
                            Formats.formatShare(shares.pass()));
        }
        return shares.fail() > 0 ? Formats.formatShare(shares.fail()) : "not sampled";
    }

    public static String describeExperiments(Coverage.Experiments experiments) {
        return "%s of %s required experiments landed and %s had nothing to act on; %s optional ones landed and %s did not; %s discarded; %s"
                        .formatted(
                                Formats.formatCount(experiments.requiredLanded()),
                                Formats.formatCount(experiments.required()),
                                Formats.formatCount(experiments.requiredInapplicable()),
                                Formats.formatCount(experiments.optionalLanded()),
                                Formats.formatCount(experiments.optionalNotLanded()),
                                Formats.formatQuantity(experiments.discardedAttempts(), "attempt"),
                                Formats.formatQuantity(experiments.cells(), "cell"))
                + (experiments.possibleFailovers() == null
                        ? ""
                        : ", of which " + experiments.possibleFailovers() + " may have failed over")
                + describeMissingPowerLoss(experiments.powerLoss());
    }

    private static String describeMissingPowerLoss(Coverage.@Nullable PowerLoss powerLoss) {
        return powerLoss == null || powerLoss.unavailableCause() == null
                ? ""
                : "; %s could not be staged"
                        .formatted(Formats.formatQuantity(
                                powerLoss.planned() - powerLoss.landed(), "power loss experiment"));
    }

    public static String describeStalls(Verdict.LabStalls stalls) {
        return stalls.count() == 0
                ? "None"
                : "%s, for %s ms in total in one deployment; the longest took %s ms"
                        .formatted(
                                Formats.formatCount(stalls.count()),
                                Formats.formatCount(stalls.totalMs()),
                                Formats.formatCount(stalls.longestMs()));
    }
}
