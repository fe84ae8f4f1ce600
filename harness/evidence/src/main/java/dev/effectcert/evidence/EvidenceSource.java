package dev.effectcert.evidence;

import dev.effectcert.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The sealed evidence of one task, or of a run, whose streams are those of its tasks. Streams may be read concurrently, and more than once. */
public interface EvidenceSource {
    /** Ends the defect of a stream that was fenced and recovered, and that is intact up to its seal. */
    String UNCLOSED_STREAM_DEFECT = " was not closed by its writer";

    static boolean isUnclosed(String defect) {
        return defect.endsWith(UNCLOSED_STREAM_DEFECT);
    }

    RunDescription getRun();

    /** Returns the plan that the run executed, which today's planner might not draw. */
    Plan getPlan();

    /** Returns a digest of the run description, of the stored schedule and of every stream's seal, which commits to every record. */
    String getDigest();

    /** Lists the tasks in the order of their numbers. A task, and a run of an earlier release, lists itself. */
    default List<? extends EvidenceSource> listTasks() {
        return List.of(this);
    }

    /** Returns the last task that ran the main deployment. */
    default Optional<? extends EvidenceSource> findMainTask() {
        return listTasks().reversed().stream()
                .filter(task -> task.getRun().hasMainDeployment())
                .findFirst();
    }

    /**
     * Passes each intact record of {@code stream} to {@code consumer}, in stream order.
     *
     * @return the defect, if the stream is missing, damaged, not closed by its writer, or differs from its seal
     */
    Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer);

    /**
     * Like {@link #readStream}, but passes only the records that match {@code filter}, in any order and on any number of
     * threads. A result of {@code consumers} is used only by the thread that obtained it.
     */
    default Optional<String> scanStream(
            StreamId stream, RecordFilter filter, Supplier<Consumer<EvidenceRecord>> consumers) {
        Consumer<EvidenceRecord> consumer = consumers.get();
        return readStream(stream, record -> {
            if (filter.matchesRecord(record)) {
                consumer.accept(record);
            }
        });
    }

    /** Scans all streams in parallel, without regard to their defects. {@code consumer} must be thread-safe. */
    default void scanRecords(RecordFilter filter, Consumer<EvidenceRecord> consumer) {
        getRun().listStreams().parallelStream().forEach(stream -> scanStream(stream, filter, () -> consumer));
    }
}
