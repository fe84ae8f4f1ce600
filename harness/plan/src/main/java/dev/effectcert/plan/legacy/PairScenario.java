package dev.effectcert.plan.legacy;

import dev.effectcert.plan.Fault;
import org.jspecify.annotations.Nullable;

/**
 * A scenario that ran on two hosts of the main deployment.
 *
 * @param id the index in {@link PairSchedule#listScenariosAndSpares}
 * @param step the step under test
 */
public record PairScenario(
        int id,
        String name,
        Kind kind,
        int group,
        int workflow,
        int step,
        int owner,
        int rival,
        @Nullable Fault fault,
        @Nullable Fault successorFault) {

    public enum Kind {
        FAULT,
        SLOW_STEP,
        STALE_OWNER,
        RIVAL_RESTART,
        SERVICE_RESTART,
        REPEATED_SUBMISSION,
        PARALLEL_BRANCHES,
        BRANCH_CRASH,
        SUCCESSOR_CRASH,
        RESUBMISSION_AFTER_RESTART
    }
}
