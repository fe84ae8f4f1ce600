package dev.effectcert.cli.terminal;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.verdict.Finding;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints a run's progress: one redrawn line for each stage on a terminal, and periodic lines elsewhere. */
public final class ProgressPrinter implements Consumer<RunProgress>, AutoCloseable {
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(500);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(2);
    private static final Duration QUIET_LOG_INTERVAL = Duration.ofSeconds(10);
    // Erases the line, and turns wrapping off around the text so that a narrow terminal keeps it on one row.
    private static final String REDRAW_FORMAT = "\r\033[K\033[?7l%s\033[?7h";

    private final int hostCount;
    private final int stepCount;
    private final PrintStream output;
    private final boolean isTerminal;
    private final long startNs = System.nanoTime();
    private long lastPrintNs = startNs;
    private long lastEffectCount;
    private String lastStage = "";
    private boolean hasPrintedViolation;

    public ProgressPrinter(int hostCount, int stepCount, PrintStream output, boolean isTerminal) {
        this.hostCount = hostCount;
        this.stepCount = stepCount;
        this.output = output;
        this.isTerminal = isTerminal;
    }

    public static ProgressPrinter createForStandardError(int hostCount, int stepCount) throws IOException {
        // System.console() describes standard input and output only.
        boolean isTerminal =
                Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString().matches("/dev/(pts/|tty).*")
                        && !"dumb".equals(System.getenv("TERM"));
        return new ProgressPrinter(hostCount, stepCount, System.err, isTerminal);
    }

    @Override
    public void accept(RunProgress progress) {
        Finding violation = progress.provisionalViolation();
        if (violation != null && !hasPrintedViolation) {
            hasPrintedViolation = true;
            endTerminalLine();
            output.println(TerminalText.escapeControls(
                    "Provisional violation, %s: %s".formatted(violation.reason().getCode(), violation.message())));
            lastStage = "";
        }
        long nowNs = System.nanoTime();
        boolean isNewStage = !progress.stage().equals(lastStage);
        if (!isNewStage && nowNs - lastPrintNs < getInterval(progress).toNanos()) {
            return;
        }
        if (isNewStage) {
            endTerminalLine();
        }
        output.printf(isTerminal ? REDRAW_FORMAT : "%s%n", formatLine(progress, nowNs));
        output.flush();
        lastPrintNs = nowNs;
        lastEffectCount = progress.counts().effects();
        lastStage = progress.stage();
    }

    public void printMessage(String message) {
        endTerminalLine();
        output.println(message);
        lastStage = "";
        lastEffectCount = 0;
        hasPrintedViolation = false;
    }

    @Override
    public void close() {
        endTerminalLine();
    }

    private void endTerminalLine() {
        if (isTerminal && !lastStage.isEmpty()) {
            output.println();
        }
    }

    private Duration getInterval(RunProgress progress) {
        if (isTerminal) {
            return TERMINAL_INTERVAL;
        }
        return progress.quietRemaining() == null ? LOG_INTERVAL : QUIET_LOG_INTERVAL;
    }

    private static String formatExperiments(Progress.@Nullable ExperimentCounts counts) {
        return counts == null
                ? ""
                : String.format(
                        Locale.ROOT,
                        "  experiments %,d/%,d (%,d traces, %,d retries, %,d cells)",
                        counts.finished(),
                        counts.planned(),
                        counts.traces(),
                        counts.retries(),
                        counts.cells());
    }

    private static String formatRemainingTime(RunProgress progress) {
        Duration remaining = progress.remaining();
        return remaining == null ? "" : "  about " + TerminalText.formatRemainingTime(remaining) + " left";
    }

    private String formatLine(RunProgress progress, long nowNs) {
        Progress.Counts counts = progress.counts();

        long effectsPerSecond = Math.round((counts.effects() - lastEffectCount) * 1e9 / (nowNs - lastPrintNs));
        return String.format(
                Locale.ROOT,
                "%6.1fs %-10s  hosts %d/%d  effects %,d/%,d (%,d/s)  proven races %,d  faults %,d%s%s",
                (nowNs - startNs) / 1e9,
                progress.stage(),
                counts.readyHosts(),
                hostCount,
                // Each agent counts a step once, so a resend through another agent is counted again.
                Math.min(counts.effects(), stepCount),
                stepCount,
                effectsPerSecond,
                counts.provenRaces(),
                counts.landedFaults(),
                formatExperiments(counts.experiments()),
                formatRemainingTime(progress));
    }
}
