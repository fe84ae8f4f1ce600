package dev.effectcert.verdict.task;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Cause;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Diagnosis;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.text.Messages;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Writes the one line that gives a verdict's outcome, guarantee and causes. */
public final class Summary {
    private Summary() {}

    public static String summarizeResults(
            Outcome outcome,
            RunDescription run,
            List<RequirementResult> results,
            Verdict.Counts counts,
            Coverage coverage) {
        String prefix = outcome.getCode() + " (" + describeGuarantee(run.manifest()) + "): ";
        if (outcome == Outcome.PASS && run.replay() != null) {
            return prefix
                    + "%s in a replay of experiment %s %s."
                            .formatted(
                                    describeRepeats(coverage),
                                    run.replay().computeId(),
                                    run.replayBatch() == null ? "alone" : "and its batch");
        }
        if (outcome == Outcome.PASS) {
            return prefix
                    + String.format(
                            Locale.ROOT,
                            "%s in %,d effects%s and %,d proven races.",
                            describeRepeats(coverage),
                            counts.effects(),
                            counts.experiments() == 0
                                    ? ""
                                    : String.format(Locale.ROOT, ", %,d experiments", counts.experiments()),
                            counts.provenRaces());
        }
        return prefix + describeCauses(Diagnosis.diagnoseResults(results, coverage));
    }

    private static String describeCauses(Diagnosis diagnosis) {
        Cause first = diagnosis.causes().getFirst();
        String description = Character.toLowerCase(first.description().charAt(0))
                + first.description().substring(1);
        String others = diagnosis.causes().stream()
                .skip(1)
                .map(cause -> cause.reason().getCode())
                .collect(Collectors.joining(", "));
        String otherCauses = others.isEmpty() ? "" : " Other causes: " + others + ".";
        if (first.reason().getStatus() == Status.UNMET) {
            return first.requirements().getFirst().getCode() + " is unmet: " + description + otherCauses;
        }
        return "%s Responsible: %s.%s %s"
                .formatted(
                        description,
                        first.partyName(),
                        otherCauses,
                        diagnosis.duplicates().status().getDescription());
    }

    /** A step timeout weakens effectively-once, and adds to what at-most-once may abandon. */
    private static String describeGuarantee(Manifest manifest) {
        Duration stepTimeout = manifest.timings().stepTimeout();
        String guarantee = Messages.formatConstant(manifest.guarantee());
        if (stepTimeout == null || manifest.guarantee() == Guarantee.EXACTLY_ONCE) {
            return guarantee;
        }
        return "%s, but a step that takes %s ms %s"
                .formatted(
                        guarantee,
                        stepTimeout.toMillis(),
                        manifest.guarantee() == Guarantee.AT_MOST_ONCE ? "may be abandoned" : "may run again");
    }

    private static String describeRepeats(Coverage coverage) {
        return coverage.explainedRepeatCount() == 0
                ? "no step was repeated"
                : "every repeat was explained (%s steps, %s avoidable)"
                        .formatted(coverage.explainedRepeatCount(), coverage.avoidableRepeatCount());
    }
}
