package dev.effectcert.cli.replay;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.terminal.RunSummary;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The text that follows one replayed experiment. */
final class ReplaySummary {
    private ReplaySummary() {}

    static String formatSummary(RunResult result, boolean isSameBuild, Path outputDirectory) throws IOException {
        Verdict verdict = result.verdict();
        StringBuilder text = new StringBuilder();
        Optional<Finding> finding =
                Finding.listDistinctFindings(verdict.requirements()).stream().findFirst();
        if (verdict.outcome() == Outcome.BLOCKED || verdict.outcome() == Outcome.RUNNER_BLOCKED) {
            text.append(verdict.outcome().getCode())
                    .append(": ")
                    .append(RunSummary.formatDiagnosis(verdict, outputDirectory));
        } else {
            text.append(verdict.summary()).append('\n');
        }
        if (verdict.outcome() == Outcome.FAIL && finding.isPresent()) {
            Bundle evidence = RunOutput.openEvidence(outputDirectory);
            FindingHistory history =
                    FindingHistory.loadHistory(evidence, CellEvidence.readCells(evidence), finding.get());
            text.append(history.formatSummary().indent(2));
        }
        if (!isSameBuild && verdict.getResult(Requirement.SINGLE_EFFECT).reason() == Reason.EXPERIMENT_NOT_LANDED) {
            text.append(
                    "The fault was not injected into this build, so the replay neither confirms nor refutes a fix. A fix often removes the request at which the fault was injected: confirm it with run --profile thorough.\n");
        }
        if (hasInapplicableFault(verdict)) {
            text.append(
                    "A fault could not be applied, so the replay confirms no fix. explain says why, given this experiment's id.\n");
        }
        return text.append("%s build, %s. Report: %s\n"
                        .formatted(
                                isSameBuild ? "The same" : "A different",
                                TerminalText.formatSeconds(verdict.timings().totalMs()),
                                outputDirectory.resolve("report.html")))
                .toString();
    }

    /** A pass in which the fault had nothing to act on confirms no fix. */
    static int getExitCode(Verdict verdict) {
        return verdict.outcome() == Outcome.PASS && hasInapplicableFault(verdict)
                ? ExitCodes.BLOCKED
                : verdict.outcome().getExitCode();
    }

    private static boolean hasInapplicableFault(Verdict verdict) {
        Coverage.Experiments experiments = verdict.coverage().experiments();
        return experiments != null && experiments.requiredInapplicable() > 0;
    }
}
