package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.lab.api.Submission;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a lab run that is fixed when it is queued.
 *
 * @param groupSizes the host count of each group of the plan; a group cannot be split between agents
 * @param requestDigest tells a retry from another request with the same {@code idempotencyKey}
 * @param previousArchiveDigest that of the build from which the run upgrades, if it does
 * @param estimate on the idle lab; null if a release before 0.5.0 queued the run
 */
public record RunSpec(
        String runId,
        Instant queuedAt,
        int attempt,
        @Nullable String rerunOf,
        Submission submission,
        String buildId,
        String archiveDigest,
        String profileDigest,
        List<Integer> groupSizes,
        @Nullable String idempotencyKey,
        String requestDigest,
        @Nullable String previousArchiveDigest,
        @Nullable RunEstimate estimate) {
    public static final Comparator<RunSpec> OLDEST_FIRST =
            Comparator.comparing(RunSpec::queuedAt).thenComparing(RunSpec::runId);

    // The profiles quick and pull-request are within these, for an engine with short timings.
    private static final Duration MAX_SMALL_DURATION = Duration.ofMinutes(10);
    private static final double MAX_SMALL_CORE_HOURS = 0.5;

    /** Returns whether the run may use the room that large runs must leave free. */
    public boolean isSmall() {
        return estimate != null
                && RunSizes.isSmall(submission.steps())
                && estimate.duration().compareTo(MAX_SMALL_DURATION) <= 0
                && estimate.coreHours() <= MAX_SMALL_CORE_HOURS;
    }

    /** Assumes that the engine has services, which at worst costs one more agent until the run is submitted to the scheduler. */
    public MainRequest createRequest() {
        return new MainRequest(
                runId, groupSizes, 1, !RunSizes.isSmall(submission.steps()), isSmall(), /* hasServices= */ true);
    }

    /** The id is derived, so that a successor that repeats a step does not queue a second rerun. */
    public String getRerunId() {
        return runId.replaceFirst("-attempt\\d+$", "") + "-attempt" + (attempt + 1);
    }

    Stream<String> streamArchiveDigests() {
        return Stream.concat(Stream.of(archiveDigest), Stream.ofNullable(previousArchiveDigest));
    }

    RunSpec createRerun() {
        return new RunSpec(
                getRerunId(),
                Instant.now(),
                attempt + 1,
                runId,
                submission,
                buildId,
                archiveDigest,
                profileDigest,
                groupSizes,
                null,
                requestDigest,
                previousArchiveDigest,
                estimate);
    }
}
