package dev.effectcert.report.text;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A setting of the manifest that changes which repeats are permitted, so that a verdict holds only under it.
 *
 * @param value null if the manifest omits it
 * @param meaning one sentence on what the run therefore required
 */
public record Declaration(String setting, @Nullable String value, String meaning) {
    public static List<Declaration> listDeclarations(Manifest manifest) {
        Timings timings = manifest.timings();
        Boolean claimsAhead = manifest.claimsAhead();
        return List.of(
                new Declaration(
                        "ownership",
                        manifest.ownership() == null ? null : Formats.formatConstant(manifest.ownership()),
                        manifest.hasConnectionOwnership()
                                ? "An owner keeps its step for as long as its connection lives."
                                : "An owner loses its step when its lease expires."),
                new Declaration(
                        "assignment",
                        manifest.assignment() == null ? null : Formats.formatConstant(manifest.assignment()),
                        manifest.hasServerAssignment()
                                ? "A server selects each step's host. The hosts raced to submit a workflow, and the scenario member-race raced any members."
                                : "A host claims each of its steps. The races were between those claims."),
                describeDuration(
                        "timings.stepTimeout",
                        timings.stepTimeout(),
                        "A step that takes this long may run again, although its owner is alive.",
                        "A step must not run again because it is slow."),
                describeDuration(
                        "timings.sessionTimeout",
                        timings.sessionTimeout(),
                        "An owner that is unreachable for this long may lose its connection, and with it its step.",
                        manifest.hasConnectionOwnership()
                                ? "An unreachable owner must keep its step while its connection is open."
                                : "It applies only to connection ownership."),
                describeDuration(
                        "timings.clockSkewTolerance",
                        timings.clockSkewTolerance(),
                        "The guarantee holds only while the wall clocks differ by no more than this.",
                        "No difference between wall clocks excuses a repeat."),
                new Declaration(
                        "claimsAhead",
                        claimsAhead == null ? null : claimsAhead.toString(),
                        Boolean.TRUE.equals(claimsAhead)
                                ? "An executor may claim a step before it is due, and run it after it was displaced."
                                : "An executor must not claim a step before it is due."));
    }

    private static Declaration describeDuration(
            String setting, @Nullable Duration value, String declaredMeaning, String omittedMeaning) {
        return value == null
                ? new Declaration(setting, null, omittedMeaning)
                : new Declaration(setting, Durations.format(value), declaredMeaning);
    }
}
