package dev.effectcert.report.text;

/** The defect that most probably caused a forbidden repeat. It is advice, and no verdict depends on it. */
public enum RepeatCause {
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
            "The store lost a write that it had confirmed",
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
            "Commit the effect to an outbox before sending it, and have recovery resend it. An engine that reruns the body provides only effectively-once."),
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
            "Start a full lease at each claim and takeover, and renew it until the step's completion is recorded.");

    private final String title;
    private final String advice;

    RepeatCause(String title, String advice) {
        this.title = title;
        this.advice = advice;
    }

    public String getTitle() {
        return title;
    }

    public String getAdvice() {
        return advice;
    }
}
