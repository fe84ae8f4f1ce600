package dev.effectcert.verdict;

import dev.effectcert.evidence.event.RecordId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thing that the judge found.
 *
 * @param id such as {@code F1}, unique within the verdict; null if the verdict does not list the finding
 * @param task the task that has {@code records}; null if that is {@code cell}, or if the finding compares several tasks
 * @param cell the cell to which {@code step} and the hosts of {@code message} belong; null for the main deployment
 * @param experiment the id of the experiment in which it was found, if any
 * @param step null if the finding is about no single step of the engine
 * @param message may quote text from the engine
 * @param records the first 12 records that show it; empty only if the finding is that records are absent
 */
public record Finding(
        @Nullable String id,
        Reason reason,
        @Nullable Integer task,
        @Nullable Integer cell,
        @Nullable String experiment,
        @Nullable Integer step,
        String message,
        List<RecordId> records) {
    /** The length of each list of findings in {@link Coverage}. */
    public static final int MAX_LISTED_COUNT = 100;

    private static final int MAX_RECORDS = 12;

    public Finding {
        records = records.stream().distinct().limit(MAX_RECORDS).toList();
    }

    public Finding(Reason reason, @Nullable Integer step, String message, List<RecordId> records) {
        this(null, reason, null, null, null, step, message, records);
    }

    /** Returns whether this is a repeat, a late resend or a missing effect that the records neither excuse nor prove to be a violation. */
    public boolean leavesStepUndecided() {
        return switch (reason) {
            case REPEAT_DURING_LAB_NOISE, UNDETERMINED_REPEAT, UNDECLARED_SETTING, UNDETERMINED_LOSS -> true;
            case HARNESS_STALLED -> step != null;
            default -> false;
        };
    }

    public Finding withId(@Nullable String newId) {
        return new Finding(newId, reason, task, cell, experiment, step, message, records);
    }

    /** Returns this finding as one of {@code newCell}, with a message that says where it was found. */
    public Finding withCell(int newCell, @Nullable String newExperiment) {
        String location =
                newExperiment == null ? "Cell " + newCell : "Experiment " + newExperiment + ", cell " + newCell;
        return new Finding(id, reason, null, newCell, newExperiment, step, location + ": " + message, records);
    }

    public Finding withExperiment(String newExperiment) {
        return new Finding(id, reason, task, cell, newExperiment, step, message, records);
    }

    public Finding withTask(@Nullable Integer newTask) {
        return new Finding(id, reason, newTask, cell, experiment, step, message, records);
    }

    /** Returns the first {@link #MAX_LISTED_COUNT} of {@code findings}, with ids that count from 1 after {@code prefix}. */
    public static List<Finding> numberFindings(String prefix, Stream<Finding> findings) {
        List<Finding> listed = findings.limit(MAX_LISTED_COUNT).toList();
        return IntStream.range(0, listed.size())
                .mapToObj(index -> listed.get(index).withId(prefix + (index + 1)))
                .toList();
    }

    /** Lists each finding of {@code rows} once, in the order of the ids. */
    public static List<Finding> listDistinctFindings(List<RequirementResult> rows) {
        return rows.stream()
                .flatMap(row -> row.findings().stream())
                .distinct()
                .sorted(Comparator.comparing(Finding::reason))
                .toList();
    }

    public static Finding createForRun(Reason reason, String message, RecordId... records) {
        return new Finding(reason, null, message, List.of(records));
    }

    public static Finding createForStep(Reason reason, int step, String predicate, List<RecordId> records) {
        return new Finding(reason, step, "Step " + step + " " + predicate + ".", records);
    }
}
