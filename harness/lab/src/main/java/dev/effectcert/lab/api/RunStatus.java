package dev.effectcert.lab.api;

import dev.effectcert.coordinator.RunProgress;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One run as the API shows it.
 *
 * @param attempt 1 for a submitted run, and one more for each rerun
 * @param queuePosition the expected order of admission among all teams' queued runs, from 1
 * @param estimate absent in a final state, and behind a run of unknown duration
 * @param hostsByAgent empty until the run is admitted
 * @param progress present while the run is running or published
 * @param problem a failure or a shortage of the lab that delays the run, or why the lab cancelled it
 * @param cancelledBy the team that asked for the cancellation, which may be {@code admin}, or a phrase that begins with "the lab"
 */
public record RunStatus(
        String runId,
        RunState state,
        Submission submission,
        Instant queuedAt,
        int attempt,
        @Nullable String rerunOf,
        @Nullable Integer queuePosition,
        @Nullable Estimate estimate,
        @Nullable Instant startedAt,
        Map<String, Integer> hostsByAgent,
        @Nullable RunProgress progress,
        @Nullable String problem,
        boolean cancelRequested,
        @Nullable String cancelledBy,
        @Nullable Completion completion,
        boolean evidencePurged) {}
