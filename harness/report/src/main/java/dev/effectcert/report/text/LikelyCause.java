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
    STALE_OWNER_WRITE(
            "A late write of an owner whose claim had expired took the step from its successor",
            "Make each write that fails, releases, requeues or completes a step conditional on the writer's own claim, such as its attempt number, and not only on the step's state."),
    STORE_LOST_DATA(
            "After its crash, the store had no record of a step that had run",
            "Make the service persist claims, deliveries and completions before it replies."),
    FAILOVER_LOST_WRITE(
            "After a fault of one member, the store served a state that lacked a confirmed write",
            "Confirm a claim or a completion only once every member that can take over has it, and let a replaced primary serve nothing."),
    LAGGING_REPLICA_READ(
            "A successor acted on the state of a lagging replica",
            "Read claims and checkpoints from the primary, in the transaction of the claim."),
    START_NOT_IDEMPOTENT(
            "Submitting a workflow again reran it",
            "Store the id of every workflow durably, completed ones included, and ignore a start request for a known id."),
    STARTUP_RECOVERY(
            "A starting host recovered a step that a live host owned",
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
            "A step was claimed after its workflow had completed",
            "Record the step's completion before its lease ends, keep that record, and make every claim and recovery check it."),
    LEASE_NOT_RENEWED(
            "A live, connected owner lost its step while the body was running",
            "Start a full lease at each claim and takeover, and renew it until the step's completion is recorded."),
    BRANCH_SCHEDULED_TWICE(
            "A step of a branched workflow was scheduled again while it was running",
            "When a branch completes or is recovered, start only the steps that are neither running nor complete, and claim each one."),
    RESTART_RERUNS_COMPLETED_STEP(
            "A restarted host ran a step of a completed workflow",
            "At start-up, trust no assignment or pending effect that the host had saved for itself. Claim each step in the store first."),
    STORE_REOPENED_WORKFLOW(
            "A restart of the store made a completed workflow runnable again",
            "Make the service persist a completion before it replies, and keep its crash recovery from resetting completed work."),
    CLAIM_SHARED_WITHIN_HOST(
            "Two executors of one host both ran the step",
            "Identify a claim's owner by its execution and not by its host, and start a step only once for each claim."),
    RECOVERY_REPLAYS_FINISHED_STEP(
            "Recovery reran a step that had finished before the crash",
            "Record each step's completion durably before the next begins. After a takeover, read all of those records, in every branch and beyond any page limit."),
    RECOVERY_NOT_CRASH_SAFE(
            "A first recovery resent the stored effect, and a second one no longer found it",
            "Keep a stored effect until its ack, also while a successor resends it."),
    DISPLACED_OWNER_CONTINUES(
            "A host started a step after it had lost the workflow",
            "Check the result of each write for a step, and abandon the workflow if the store rejects it or reports a conflict."),
    FENCE_CHECKED_TOO_EARLY(
            "An owner was displaced between its check of the claim and its write or effect",
            "Check the claim and commit the effect in one transaction or conditional write."),
    STALE_READ(
            "A host acted on a read or a claim that had become stale while it was delayed",
            "Make the write that follows the read conditional on the version that was read, and start the step only if that write took effect."),
    LEASE_EXPIRED_IN_QUEUE(
            "A claimed step lost its lease while it waited for a worker",
            "Claim a step only when a worker is free, or renew the leases of queued steps and check each before its body starts."),
    SHARED_RENEWAL_ENDED(
            "A fault in one workflow cost another workflow on the same host its lease",
            "Keep renewing the leases of a host's other steps when one step or one request fails."),
    LOCK_RELEASED_EARLY(
            "A live owner gave up its lock or its connection while the body was running",
            "Keep the connection that holds the lock open, and out of any idle timeout or pool, until the step's completion is recorded."),
    STOP_REQUEUES_FINISHED_STEP(
            "After an error of the store, a finished step stayed marked as running, and a graceful stop ran it again",
            "Retry each write until it succeeds. At shutdown, requeue only the steps that the store shows as unfinished."),
    INCOMPATIBLE_RELEASES(
            "A host of one release did not see the lease or the checkpoint of the other",
            "Make the new release read and write the previous one's keys too, until no host of the previous release can run."),
    STORE_ERROR_MISHANDLED(
            "An error, a lost reply or a lost connection to the store made the step run once too often",
            "Make each store request idempotent and retry it. After an unknown outcome, read the step's state before requeuing or running it."),
    COMPLETION_NOT_RECORDED(
            "A healthy host sent the effect, but the step's completion was not recorded",
            "Look for a completion write that failed or was rejected, as by a conflict with a lease renewal, and retry it while the lease lasts."),
    SLOW_STEP_NOT_RECORDED(
            "A slow step kept its lease and sent its effect, but its completion was not recorded",
            "Give the completion write its own timeout and a live connection, and do not let a lease renewal invalidate it."),
    FAILURE_RETRIED_TWICE(
            "One failure of the step's body led to two retries",
            "Record the failure, release the claim and schedule the retry in one conditional write."),
    TIMER_FIRED_TWICE(
            "A timer made its step runnable twice",
            "Remove the timer and enqueue its step in one transaction, or enqueue the step under a unique key."),
    SIGNAL_RESUMES_TWICE(
            "A signal scheduled a step that was already running or done",
            "End a wait with one conditional write. A further or an early signal must only be stored."),
    TICK_FIRED_TWICE(
            "A schedule fired one tick twice",
            "Store each tick under a unique key of the schedule and its time, and read the last fired tick from the store after a restart."),
    UNSYNCED_WRITE(
            "A loss of power undid a write that the engine had already acted on",
            "Sync each write before it is confirmed, as with synchronous_commit=on in PostgreSQL or appendfsync always in Redis. After creating, renaming or deleting a file, sync its directory."),
    CLOCK_COMPARISON(
            "The engine compares the wall clocks of different hosts",
            "Order claims and results by a version or by the store's clock, never by a timestamp that another host took."),
    PERIODIC_TASK(
            "A rescuer or clean-up that runs hours later reran a completed step",
            "Make each periodic task skip completed work, and delete a workflow's pending entries no later than its completion records."),
    REFUSAL_IGNORED(
            "An attempt that the receiver refused was treated as delivered",
            "Complete a step only after a 2xx response. Retry any other result, and report the step as abandoned if the retries run out."),
    EFFECT_SKIPPED(
            "A step sent no effect, although no fault touched it",
            "Send each step's effect before recording its completion. Deduplicate by the step's identity, never by its payload."),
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
    static Optional<LikelyCause> inferCause(
            Reason reason, Plan plan, int step, List<StepEvent> events, List<StoreRequest> requests) {
        if (reason != Reason.LOST_EFFECT) {
            return RepeatDiagnosis.findCause(reason, plan, step, events, requests);
        }
        if (events.stream().anyMatch(event -> event.getEvent() instanceof AttemptRefused)) {
            return Optional.of(REFUSAL_IGNORED);
        }
        return events.stream().anyMatch(event -> event.getEvent() instanceof FaultLanded)
                ? Optional.of(COMPLETED_BEFORE_DELIVERY)
                : Optional.of(EFFECT_SKIPPED);
    }

    public String getTitle() {
        return title;
    }

    public String getAdvice() {
        return advice;
    }
}
