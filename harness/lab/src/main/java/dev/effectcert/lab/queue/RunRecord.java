package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.verdict.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a lab run.
 *
 * @param completion present from the publication of the verdict, and complete once the run is finished
 * @param rejection why the lab itself cancelled the run
 * @param rolledBack whether the operator has accepted that a rollback of the registry lost this run's verdict
 * @param cancelledBy the team that first asked for the cancellation; null if none did, or a release before 0.5.0 stored it
 */
public record RunRecord(
        RunSpec spec,
        @Nullable Allocation allocation,
        boolean cancelRequested,
        RunArchives archives,
        @Nullable Completion completion,
        @Nullable String rejection,
        boolean rolledBack,
        @Nullable String cancelledBy) {
    public static final DocumentFormat<RunRecord> FORMAT = new DocumentFormat<>(RunRecord.class, 2, 6);

    public static RunRecord createQueued(RunSpec spec) {
        return new RunRecord(spec, null, false, RunArchives.NONE, null, null, false, null);
    }

    public String getId() {
        return spec.runId();
    }

    public String getTeam() {
        return spec.submission().team();
    }

    public RunState getState() {
        if (allocation == null) {
            return cancelRequested ? RunState.CANCELLED : RunState.QUEUED;
        }
        if (completion == null) {
            return RunState.RUNNING;
        }
        return archives.reports() != null || rolledBack ? RunState.FINISHED : RunState.PUBLISHED;
    }

    public boolean hasLostResults() {
        return rolledBack && archives.reports() == null;
    }

    public List<Allocation.Share> listShares() {
        return allocation == null ? List.of() : allocation.shares();
    }

    public @Nullable Outcome getOutcome() {
        return completion == null ? null : completion.outcome();
    }

    /** No archive of a run with lost results is read again, and the backup may lack them. */
    public Stream<String> listRequiredArchives() {
        return hasLostResults() ? Stream.empty() : archives.listStored().map(Archive::digest);
    }

    public Stream<String> listPurgedArchives() {
        return archives.listPurged().map(Archive::digest);
    }

    long getResultBytes() {
        return archives.listStored().mapToLong(Archive::byteCount).sum();
    }

    /** Has no effect on a run that has left the queue. */
    public RunRecord withAllocation(Allocation newAllocation) {
        return getState() == RunState.QUEUED
                ? new RunRecord(spec, newAllocation, false, archives, null, rejection, rolledBack, cancelledBy)
                : this;
    }

    /** Has no effect on a run that is not running. */
    public RunRecord withShares(List<Allocation.Share> shares) {
        return allocation != null && getState() == RunState.RUNNING
                ? new RunRecord(
                        spec,
                        new Allocation(allocation.startedAt(), shares, allocation.laneCount()),
                        cancelRequested,
                        archives,
                        completion,
                        rejection,
                        rolledBack,
                        cancelledBy)
                : this;
    }

    /** Returns whether the registry may already hold a verdict that this record lacks. The evidence is recorded just before it. */
    public boolean isBeingPublished() {
        return getState() == RunState.RUNNING && archives.evidence() != null;
    }

    /** Has no effect the second time, on a run in a final state, or on one that may have passed. */
    public RunRecord withCancellation(String team) {
        return cancelRequested || getState().isFinal() || isBeingPublished() || getOutcome() == Outcome.PASS
                ? this
                : new RunRecord(spec, allocation, true, archives, completion, rejection, rolledBack, team);
    }

    /** Cancels a run that has no verdict. */
    public RunRecord withRejection(String cause) {
        return new RunRecord(spec, null, true, archives, null, cause, rolledBack, cancelledBy);
    }

    public RunRecord withSchedule(Archive schedule) {
        return withArchives(archives.withSchedule(schedule));
    }

    public RunRecord withEvidence(Archive evidence) {
        return withArchives(archives.withEvidence(evidence));
    }

    /** Has no effect on a run that is not running. */
    public RunRecord withPublication(Completion published) {
        return getState() == RunState.RUNNING
                ? new RunRecord(
                        spec, allocation, cancelRequested, archives, published, rejection, rolledBack, cancelledBy)
                : this;
    }

    public RunRecord withCompletion(Archive reports, Completion newCompletion) {
        return new RunRecord(
                spec,
                allocation,
                cancelRequested,
                archives.withReports(reports),
                newCompletion,
                rejection,
                rolledBack,
                cancelledBy);
    }

    /** Has no effect on a run without a verdict. */
    public RunRecord withWarning(String warning) {
        return completion == null
                ? this
                : new RunRecord(
                        spec,
                        allocation,
                        cancelRequested,
                        archives,
                        completion.withWarning(warning),
                        rejection,
                        rolledBack,
                        cancelledBy);
    }

    /** Adds {@code warning}, and finishes a published run without its reports. */
    public RunRecord withLostFiles(String warning) {
        return new RunRecord(
                        spec,
                        allocation,
                        cancelRequested,
                        archives,
                        completion,
                        rejection,
                        rolledBack || getState() == RunState.PUBLISHED,
                        cancelledBy)
                .withWarning(warning);
    }

    public RunRecord withPurgedEvidence() {
        return withArchives(archives.withPurgedEvidence());
    }

    /** Replaces the report archive with a copy that has no logs. Has no effect the second time, or if there were none. */
    public RunRecord withPurgedLogs(Archive reportsWithoutLogs) {
        return withArchives(archives.withPurgedLogs(reportsWithoutLogs));
    }

    private RunRecord withArchives(RunArchives newArchives) {
        return new RunRecord(
                spec, allocation, cancelRequested, newArchives, completion, rejection, rolledBack, cancelledBy);
    }
}
