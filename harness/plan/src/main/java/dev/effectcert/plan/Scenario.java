package dev.effectcert.plan;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A forced interleaving on two reserved hosts. The workflow is started and dispatched on {@code owner}.
 *
 * @param id the index in {@link Plan#getScenariosAndSpares}
 * @param name equal for the scenarios that force the same interleaving
 * @param step the step under test
 * @param fault present for the kinds that crash, stop or otherwise disrupt a process
 * @param successorFault present for the kind {@code SUCCESSOR_CRASH}
 */
public record Scenario(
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

    /** Returns the branch that runs beside {@code step}, if the workflow is branched. */
    public OptionalInt findSibling(Plan plan) {
        PlannedWorkflow planned = plan.getWorkflows().get(workflow);
        int firstBranch = planned.firstStep() + 1;
        return planned.branched()
                ? OptionalInt.of(step == firstBranch ? firstBranch + 1 : firstBranch)
                : OptionalInt.empty();
    }

    public enum Kind {
        /**
         * The fault hits the owner for its {@link ScenarioHold}. The owner is released at once, except after a graceful
         * stop, so that it drains for longer than its lease.
         */
        FAULT,
        /** The gate stays closed for {@link ScenarioHold#createForLiveOwner} while the step is dispatched to the rival. */
        SLOW_STEP,
        /** A pause or a reset displaces the owner at the gate. It continues while its successor waits for the ack. */
        STALE_OWNER,
        /** The rival is stopped and started again while the owner waits at the gate. */
        RIVAL_RESTART,
        /** The services crash and restart while the owner waits at the gate. */
        SERVICE_RESTART,
        /** The workflow is started on both hosts at once, again at the gate, and again after completion. */
        REPEATED_SUBMISSION,
        /** Step 1 waits at the gate until its sibling, step 2, has been acknowledged and has had time to complete. */
        PARALLEL_BRANCHES,
        /** The host that waits at one branch's gate crashes after the sibling's ack, together with the services. */
        BRANCH_CRASH,
        /**
         * The owner and the services crash while the effect is stored but not acknowledged. The next sender of the step
         * crashes at the same anchor.
         */
        SUCCESSOR_CRASH,
        /** A repeatedly submitted workflow completes just before the services crash, and is submitted again after. */
        RESUBMISSION_AFTER_RESTART;

        /** Returns whether scenarios of this kind run concurrently around one crash of the services. */
        public boolean sharesServiceCrash() {
            return switch (this) {
                case SERVICE_RESTART, BRANCH_CRASH, SUCCESSOR_CRASH, RESUBMISSION_AFTER_RESTART -> true;
                case FAULT, SLOW_STEP, STALE_OWNER, RIVAL_RESTART, REPEATED_SUBMISSION, PARALLEL_BRANCHES -> false;
            };
        }
    }
}
