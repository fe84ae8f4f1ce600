package dev.effectcert.coordinator;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.UnjudgedVerdict;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/** The result of a run whose verdict was not read back from the registry. It is never signed, and judges nothing. */
public final class UnpublishedVerdict {
    private static final String SUMMARY =
            "The outcome is runner_blocked and publication is unknown; this result is unpublished and unsigned.";

    private UnpublishedVerdict() {}

    /** Writes the reports, and {@code verdict.json} with the outcome {@code runner_blocked} and {@code "published": false}. */
    public static Verdict writeVerdict(
            Path outputDirectory,
            RunDescription run,
            Plan plan,
            Instant submittedAt,
            String cause,
            RunCommands commands)
            throws IOException {
        Verdict verdict =
                RunExecution.addTotalTime(UnjudgedVerdict.createVerdict(run, plan, "", SUMMARY, cause), submittedAt);
        RunOutput.writeUnpublished(outputDirectory, verdict, run, commands);
        return verdict;
    }
}
