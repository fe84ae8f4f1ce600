package dev.effectcert.cli.client;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.LabStatus;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.api.StorageUsage;
import dev.effectcert.lab.api.Submission;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the lab API's responses for a terminal. */
final class StatusText {
    private StatusText() {}

    static String formatLab(LabStatus lab) {
        List<List<String>> rows =
                new ArrayList<>(List.of(List.of("NODE", "ROLE", "STATE", "FREE DISK", "HOSTS", "RUNS")));
        for (NodeStatus node : lab.nodes()) {
            rows.add(List.of(
                    node.name(),
                    node.role().getCode(),
                    node.state(),
                    node.freeDiskBytes() == null ? "" : formatMib(node.freeDiskBytes()),
                    formatUsage(node, Capacity::hosts),
                    formatUsage(node, Capacity::runs)));
        }
        return "%s is active in epoch %s; %s runs are running and %s are queued\n\n%s"
                        .formatted(
                                lab.coordinator(), lab.epoch(), lab.runningRuns(), lab.queuedRuns(), formatTable(rows))
                + formatStorage(lab.storage());
    }

    private static String formatStorage(List<StorageUsage> storage) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("TEAM", "BUILDS", "RESULTS", "STORAGE LIMIT")));
        for (StorageUsage usage : storage) {
            rows.add(List.of(
                    usage.team(),
                    formatMib(usage.buildBytes()),
                    formatMib(usage.resultBytes()),
                    formatMib(usage.limitBytes())));
        }
        return storage.isEmpty() ? "" : "\n" + formatTable(rows);
    }

    private static String formatMib(long byteCount) {
        return TerminalText.formatCount(byteCount >> 20) + " MiB";
    }

    static String formatRuns(List<RunStatus> runs) {
        List<List<String>> rows =
                new ArrayList<>(List.of(List.of("RUN", "TEAM", "ENGINE", "PROFILE", "SEED", "STATUS")));
        for (RunStatus run : runs) {
            Submission submission = run.submission();
            rows.add(List.of(
                    run.runId(),
                    submission.team(),
                    submission.engine(),
                    submission.profile(),
                    Long.toString(submission.seed()),
                    formatState(run)));
        }
        return runs.isEmpty() ? "No runs\n" : formatTable(rows);
    }

    static String formatHistory(BuildHistory history) {
        Outcome outcome = history.outcome();
        int unlistedCount = history.runCount() - history.runs().size();
        return "Build %s: %s, %s\n%s\n%s%s"
                .formatted(
                        history.buildDigest(),
                        outcome == null ? "no verdict yet" : outcome.getCode(),
                        history.certified() ? "certified" : "not certified",
                        history.undecidedFindings().stream()
                                .map(finding -> "Undecided: " + TerminalText.escapeControls(finding) + "\n")
                                .collect(Collectors.joining()),
                        formatRuns(history.runs()),
                        unlistedCount == 0 ? "" : unlistedCount + " older runs are not listed\n");
    }

    static String formatRun(RunStatus run) {
        Submission submission = run.submission();
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("Run", run.runId());
        fields.put("Status", formatState(run));
        RunProgress progress = Objects.requireNonNullElse(run.progress(), RunProgress.STARTING);
        Finding violation = progress.provisionalViolation();
        fields.put(
                "Time left",
                progress.remaining() == null ? null : TerminalText.formatRemainingTime(progress.remaining()));
        fields.put("Provisional violation", violation == null ? null : violation.message());
        fields.put("Team", submission.team());
        fields.put("Engine", submission.engine());
        fields.put("Build", submission.buildDigest());
        fields.put("Profile", submission.profile());
        fields.put("Seed", submission.seed());
        fields.put("Hosts", run.hostsByAgent().isEmpty() ? null : new TreeMap<>(run.hostsByAgent()));
        fields.put("Rerun of", run.rerunOf());
        fields.put("Cancelled by", run.cancelledBy());
        fields.put("Lab problem", run.problem());
        fields.put("Queued", run.queuedAt());
        fields.put("Started", run.startedAt());
        Completion completion = run.completion();
        if (completion != null) {
            fields.put("Finished", completion.finishedAt());
            fields.put("Verdict", completion.summary());
            fields.put("Aborted", completion.abortCause());
            fields.put("Rerun", completion.rerunId());
            fields.put("Warning", completion.warnings().isEmpty() ? null : String.join(" ", completion.warnings()));
            fields.put("Evidence", run.evidencePurged() ? "purged" : null);
        }
        return formatTable(fields.entrySet().stream()
                .filter(field -> field.getValue() != null)
                .map(field -> List.of(field.getKey() + ":", formatValue(field.getValue())))
                .toList());
    }

    /** Returns a warning if {@code run} did not fail but another run of its build did, and else nothing. */
    static String formatOtherFailures(RunStatus run, BuildHistory history) {
        List<String> failedIds = history.runs().stream()
                .filter(other ->
                        other.completion() != null && other.completion().outcome() == Outcome.FAIL)
                .map(RunStatus::runId)
                .toList();
        return failedIds.isEmpty() || failedIds.contains(run.runId())
                ? ""
                : "\nThis build FAILED in other runs: " + String.join(", ", failedIds) + "\n";
    }

    private static String formatValue(@Nullable Object value) {
        return String.valueOf(value instanceof Instant time ? time.truncatedTo(ChronoUnit.SECONDS) : value);
    }

    private static String formatState(RunStatus run) {
        Completion completion = run.completion();
        RunProgress progress = run.progress();
        String state = run.state().getCode();
        if (completion != null) {
            state = completion.outcome().getCode()
                    + (completion.outcome() == Outcome.PASS && !completion.certifying() ? ", not certifying" : "");
        } else if (progress != null && progress.outcome() != null) {
            state = progress.outcome().getCode() + ", " + state + ", " + progress.stage();
        } else if (progress != null) {
            state += ", " + progress.stage() + ", "
                    + TerminalText.formatCount(progress.counts().effects()) + " effects"
                    + (progress.provisionalViolation() == null ? "" : ", provisional violation");
        } else if (run.queuePosition() != null) {
            state += ", position " + run.queuePosition();
        }
        return state + (run.cancelRequested() && run.state() != RunState.CANCELLED ? ", cancel requested" : "");
    }

    private static String formatUsage(NodeStatus node, Function<Capacity, Integer> field) {
        return node.capacity() == null || node.used() == null
                ? ""
                : field.apply(node.used()) + "/" + field.apply(node.capacity());
    }

    private static String formatTable(List<List<String>> rows) {
        return TerminalText.escapeControls(TerminalText.formatTable(rows));
    }
}
