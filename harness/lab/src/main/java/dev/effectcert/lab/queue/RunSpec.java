package dev.effectcert.lab.queue;

import dev.effectcert.lab.api.Submission;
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
        @Nullable String previousArchiveDigest) {
    public static final Comparator<RunSpec> OLDEST_FIRST =
            Comparator.comparing(RunSpec::queuedAt).thenComparing(RunSpec::runId);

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
                previousArchiveDigest);
    }
}
