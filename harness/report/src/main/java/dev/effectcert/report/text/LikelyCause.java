package dev.effectcert.report.text;

import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Reason;
import java.util.List;
import java.util.Optional;

/** The defect that most probably caused a forbidden repeat or a lost effect. It is advice, and no verdict depends on it. */
public enum LikelyCause {
    NEW_DELIVERY_ID(
            "One execution sent its effect under two delivery ids",
            "Generate deliveryId once, store it with the effect, and reuse it in every retry and recovery."),
    NON_ATOMIC_CLAIM(
            "The claim is not atomic",
            "Claim with one conditional write or under a lock, identify the owner by its execution, and run the step only if that write took effect."),
    NON_ATOMIC_TAKEOVER(
            "One lost execution was replaced more than once",
            "Make the takeover or the requeue conditional on the expired lease that it read, so that only one rescuer succeeds."),
    STORE_LOST_DATA(
            "After its crash, the store had no record of a step that had run",
            "Make the service persist claims, deliveries and completions before it replies."),
    START_NOT_IDEMPOTENT(
            "Submitting a workflow again reran it",
            "Store the id of every workflow durably, completed ones included, and ignore a start request for a known id."),
    STARTUP_RECOVERY(
            "A restarted host recovered a step that was not its own to run",
            "At start-up, recover only unfinished steps whose lease has expired, and claim each one in the store first."),
    RETRY_RERUNS_BODY(
            "A failed delivery was retried by running the step again",
            "Resend the stored effect with the same ids. If the body must run again, schedule exactly one retry for each failure."),
    RERUN_AFTER_CRASH(
            "Recovery reran a step whose effect had already been sent",
            "Commit the effect before sending it, to an outbox that survives a crash of the store, and keep it there until its ack. Recovery must resend it, and skip every finished step. An engine that reruns the body provides only effectively-once."),
    UNSAFE_DRAIN(
            "A stopping host gave up a step that it was still running",
            "During a graceful stop, keep renewing the lease, and release or requeue a step only after its body has ended without an effect."),
    MISSING_FENCE(
            "A displaced owner is not fenced off",
            "Make every write for a step, and the start of the next step, conditional on the claim that the host holds. Commit the effect before sending it."),
    SETTLED_STEP_RERUN(
            "A step was claimed after it had been delivered",
            "Record the step's completion before its lease ends, keep that record, and make every claim and recovery check it."),
    LEASE_NOT_RENEWED(
            "A live, connected owner lost its step while the body was running",
            "Start a full lease at each claim and takeover, and renew it until the step's completion is recorded."),
    BRANCH_SCHEDULED_TWICE(
            "A step of a branched workflow was scheduled again while it was running",
            "When a branch completes or is recovered, start only the steps that are neither running nor complete, and claim each one."),
    REFUSAL_IGNORED(
            "An attempt that the receiver refused was treated as delivered",
            "Complete a step only after a 2xx response. Retry any other result, and report the step as abandoned if the retries run out."),
    COMPLETED_BEFORE_DELIVERY(
            "A step that was interrupted before its effect was treated as delivered",
            "Keep a step pending in the store until its effect is acknowledged, and have recovery send every pending effect.");

    private final String title;
    private final String advice;

    LikelyCause(String title, String advice) {
        this.title = title;
        this.advice = advice;
    }

    /** {@code events} is the history of {@code step}, which has a finding of {@code reason}. */
    static Optional<LikelyCause> inferCause(Reason reason, Plan plan, int step, List<StepEvent> events) {
        if (reason != Reason.LOST_EFFECT) {
            return RepeatDiagnosis.findCause(
                    reason, plan, plan.getWorkflowOfStep(step).branched(), events);
        }
        if (events.stream().anyMatch(event -> event.getEvent() instanceof AttemptRefused)) {
            return Optional.of(REFUSAL_IGNORED);
        }
        return events.stream().anyMatch(event -> event.getEvent() instanceof FaultLanded)
                ? Optional.of(COMPLETED_BEFORE_DELIVERY)
                : Optional.empty();
    }

    public String getTitle() {
        return title;
    }

    public String getAdvice() {
        return advice;
    }
}
