package dev.effectcert.verdict;

import dev.effectcert.evidence.RecordId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thing that the judge found.
 *
 * @param id such as {@code F1}, unique within the verdict; null if the verdict does not list the finding
 * @param cell the cell to which {@code step} and the hosts of {@code message} belong; null for the main deployment
 * @param experiment the id of the experiment in which it was found, if any
 * @param step null if the finding is about no single step of the engine
 * @param message may quote text from the engine
 * @param records the first 12 records that show it; empty only if the finding is that records are absent
 */
public record Finding(
        @Nullable String id,
        Reason reason,
        @Nullable Integer cell,
        @Nullable String experiment,
        @Nullable Integer step,
        String message,
        List<RecordId> records) {
    private static final int MAX_RECORDS = 12;

    public Finding {
        records = records.stream().distinct().limit(MAX_RECORDS).toList();
    }

    public Finding(Reason reason, @Nullable Integer step, String message, List<RecordId> records) {
        this(null, reason, null, null, step, message, records);
    }

    public Finding withId(@Nullable String newId) {
        return new Finding(newId, reason, cell, experiment, step, message, records);
    }

    /** Returns this finding as one of {@code newCell}, with a message that says where it was found. */
    public Finding withCell(int newCell, @Nullable String newExperiment) {
        String location =
                newExperiment == null ? "Cell " + newCell : "Experiment " + newExperiment + ", cell " + newCell;
        return new Finding(id, reason, newCell, newExperiment, step, location + ": " + message, records);
    }

    public Finding withExperiment(String newExperiment) {
        return new Finding(id, reason, cell, newExperiment, step, message, records);
    }

    public static Finding createForRun(Reason reason, String message, RecordId... records) {
        return new Finding(reason, null, message, List.of(records));
    }

    public static Finding createForStep(Reason reason, int step, String predicate, List<RecordId> records) {
        return new Finding(reason, step, "Step " + step + " " + predicate + ".", records);
    }
}
