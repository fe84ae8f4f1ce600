package dev.effectcert.cli.client;

import dev.effectcert.cli.terminal.ProgressPrinter;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.util.Objects;

/** Prints the progress of a lab run and its reruns to standard error. Confined to one thread. */
final class RunWatcher {
    private final ProgressPrinter printer;
    private String lastNotice = "";

    private RunWatcher(ProgressPrinter printer) {
        this.printer = printer;
    }

    /** Returns the final status of the last rerun. */
    static RunStatus watchRun(LabClient client, RunStatus run) throws IOException, InterruptedException {
        try (ProgressPrinter printer = ProgressPrinter.createForStandardError(
                run.submission().hosts(), run.submission().steps())) {
            return client.awaitRun(run.runId(), new RunWatcher(printer)::printStatus);
        }
    }

    private void printStatus(RunStatus run) {
        Completion completion = run.completion();
        if (run.queuePosition() != null) {
            printNotice("Run " + run.runId() + " is at position " + run.queuePosition() + " in the queue"
                    + (run.problem() == null ? "" : ": " + run.problem()));
        } else if (run.problem() != null) {
            String state = run.state() == RunState.CANCELLED ? "cancelled" : "delayed";
            printNotice("Run " + run.runId() + " is " + state + " by the lab: " + run.problem());
        } else if (completion != null && completion.rerunId() != null) {
            String cause = completion.outcome() == Outcome.RUNNER_BLOCKED
                    ? "could not be judged"
                    : "spans an upgrade of the lab";
            printNotice("Run %s %s, and is repeated as %s: %s"
                    .formatted(
                            run.runId(),
                            cause,
                            completion.rerunId(),
                            Objects.requireNonNullElse(completion.abortCause(), completion.summary())));
        }
        if (completion != null) {
            completion.warnings().forEach(warning -> printNotice("Run " + run.runId() + ": " + warning));
        }
        if (run.progress() != null) {
            printer.accept(run.progress());
        }
    }

    private void printNotice(String notice) {
        if (!notice.equals(lastNotice)) {
            printer.printMessage(TerminalText.escapeControls(notice));
            lastNotice = notice;
        }
    }
}
