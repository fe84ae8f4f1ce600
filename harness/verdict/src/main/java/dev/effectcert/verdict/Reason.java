package dev.effectcert.verdict;

import static dev.effectcert.verdict.Party.ENGINE;
import static dev.effectcert.verdict.Party.HARNESS;
import static dev.effectcert.verdict.Party.INTEGRATION;
import static dev.effectcert.verdict.Party.UNDETERMINED;
import static dev.effectcert.verdict.Status.INAPPLICABLE;
import static dev.effectcert.verdict.Status.MET;
import static dev.effectcert.verdict.Status.RUNNER_BLOCKED;
import static dev.effectcert.verdict.Status.UNMET;
import static dev.effectcert.verdict.Status.UNOBSERVABLE;

import dev.effectcert.verdict.text.Messages;

/** Why a requirement has its status. Of several reasons the first applies, so causes precede their consequences. */
public enum Reason {
    REPEATED_EFFECT(
            UNMET,
            "A step had several effects, which differ in deliveryId or executionId.",
            "Read the step's history. If several racers won, make the claim atomic."
                    + " If a fault or a resubmission came between, resend the committed delivery"
                    + " instead of running the step again."),
    UNJUSTIFIED_REPEAT(
            UNMET,
            "A step ran again although it was settled, or although no execution of it had been lost.",
            "Make claims and recovery atomic, renew the lease until the step is recorded,"
                    + " and never claim a complete step or restart a running one."),
    UNSTABLE_LOGICAL_ID(
            UNMET, "A step had more than one logicalId.", "Derive logicalId from the workflow and the step alone."),
    SHARED_LOGICAL_ID(
            UNMET,
            "Different steps had the same logicalId.",
            "Include both the workflow and the step's position in logicalId."),
    SHARED_DELIVERY_ID(
            UNMET,
            "Different steps had the same deliveryId.",
            "Make deliveryId unique across steps, hosts and restarts."),
    LOST_EFFECT(
            UNMET,
            "A workflow was reported complete although a step's effect never arrived.",
            "Keep a delivery pending until the gateway has acknowledged it."),
    ENDLESS_REDELIVERY(
            UNMET,
            "A responsive host kept resending an acknowledged delivery past redeliveryHorizon.",
            "Stop resending a delivery once it is acknowledged."),

    UNDECIDED_FINDING(
            RUNNER_BLOCKED,
            "A step ran again or lost its effect in a task that the lab interrupted, and the records that could decide it are missing.",
            Advice.RUN_AGAIN),
    NOT_JUDGED(RUNNER_BLOCKED, "The harness did not judge the evidence.", Advice.RUN_AGAIN),
    HARNESS_FAILED(RUNNER_BLOCKED, "The run was cancelled, or a part of the harness failed.", Advice.RUN_AGAIN),
    STREAM_DEFECTIVE(RUNNER_BLOCKED, "A file of the evidence is missing, damaged or not closed.", Advice.RUN_AGAIN),
    RECORDS_MISSING(RUNNER_BLOCKED, "An agent's records have a gap or do not end with its seal.", Advice.RUN_AGAIN),
    CHECKER_FAILED(RUNNER_BLOCKED, "The judge did not finish checking this requirement.", Advice.REPORT_DEFECT),
    CANARY_INFLATED(
            RUNNER_BLOCKED,
            "A canary shows more duplicates than were planted, so no finding can be trusted.",
            Advice.REPORT_DEFECT),
    CANARY_MISMATCH(RUNNER_BLOCKED, "A canary's effects or attempts differ from those planted.", Advice.REPORT_DEFECT),
    FAULT_LOG_MISMATCH(RUNNER_BLOCKED, "The recorded faults differ from the planned ones.", Advice.REPORT_DEFECT),
    PLAN_INCOMPLETE(RUNNER_BLOCKED, "The harness left out a planned part of the run.", Advice.RUN_AGAIN),
    EVIDENCE_INCOMPLETE(
            RUNNER_BLOCKED,
            "This requirement cannot be judged, because evidence-complete is not met.",
            Advice.RUN_AGAIN),
    CONTROL_RACE_MISSED(
            RUNNER_BLOCKED,
            "The harness raced a deliberately broken claim of its own and saw no duplicate, so its races prove nothing.",
            Advice.RUN_AGAIN),
    QUIET_NOT_OBSERVED(RUNNER_BLOCKED, "The run was sealed without a full quiet window.", Advice.RUN_AGAIN),
    HARNESS_STALLED(
            RUNNER_BLOCKED,
            "A requirement was not shown to hold, and a stall of the harness may be the cause.",
            Advice.RUN_AGAIN),

    REPEAT_DURING_LAB_NOISE(
            RUNNER_BLOCKED,
            "A step ran again, possibly only because the harness stalled or acknowledged an effect late.",
            "Run again with the same seed, on a machine with more idle cores."),
    EXPERIMENT_DISTURBED(
            RUNNER_BLOCKED, "The harness stalled during too many attempts at an experiment.", Advice.RUN_AGAIN),
    LIMIT_EXCEEDED(
            UNOBSERVABLE,
            ENGINE,
            "The engine was stopped, because it exceeded a resource limit of the lab.",
            "Use less of the resource that the finding names, or ask the lab's operator to raise its limit."),
    ENGINE_NOT_STARTED(
            UNOBSERVABLE,
            INTEGRATION,
            "A host or service did not start.",
            "Read the output that the finding quotes, or all of it in logs/, and correct its command, readiness check or startTimeout in engine.yaml."),
    INVALID_REQUEST(
            UNOBSERVABLE,
            INTEGRATION,
            "The gateway refused a request as invalid.",
            "Correct the problem that each finding names."),
    NOTHING_DELIVERED(
            UNOBSERVABLE,
            INTEGRATION,
            "The engine delivered no effect.",
            "Make each step's body post its effect to /v1/effects on the gateway."),
    CONTROL_NOT_DELIVERED(
            UNOBSERVABLE,
            ENGINE,
            "A fault-free control workflow did not deliver every effect.",
            "Run a started workflow to its end, and deliver each step even if its payload equals another's."),
    PAYLOAD_ALTERED(
            UNOBSERVABLE,
            ENGINE,
            "An effect's payload differs from its step's.",
            "Send each step's payload unchanged, in retries and recoveries too."),
    EXECUTION_ID_REUSED(
            UNOBSERVABLE,
            INTEGRATION,
            "An executionId named more than one run of a body, so a repeat would count as a retry.",
            "Generate a random executionId each time a step's body runs."),
    GATE_NOT_AWAITED(
            UNOBSERVABLE,
            INTEGRATION,
            "A gated step's effect did not follow the response to its own gate entry.",
            "Wait for /v1/gate-entries without a timeout, and send the effect with the entry's executionId."),
    COMPLETION_PREMATURE(
            UNOBSERVABLE,
            ENGINE,
            "A workflow was reported complete before a step's body had finished.",
            "Report completed only when every step is complete or abandoned."),
    HOST_OUTLIVED_COMMAND(
            UNOBSERVABLE,
            INTEGRATION,
            "A host continued after every process of its command had exited, so faults did not reach it.",
            "Run the host as a descendant of host.command, not through a daemon such as Docker or systemd."),
    UNDECLARED_TAKEOVER(
            UNOBSERVABLE,
            INTEGRATION,
            "Another host took over or abandoned a step, but the manifest has no takeoverTimeout.",
            "Declare timings.takeoverTimeout, so that displaced owners are tested."),
    OWNERSHIP_IS_CONNECTION(
            UNOBSERVABLE,
            INTEGRATION,
            "Steps were taken over after a crash, but never from a paused owner.",
            "Declare ownership: connection, if an owner keeps its step for as long as its connection lives."),
    OWNERSHIP_IS_LEASE(
            UNOBSERVABLE,
            INTEGRATION,
            "A step was taken over from a paused owner whose connections were open.",
            "Declare ownership: lease."),
    RECOVERY_DEADLINE_EXCEEDED(
            UNOBSERVABLE,
            INTEGRATION,
            "A restarted host resumed its step later than recoveryDeadline.",
            "Raise recoveryDeadline to the engine's longest recovery."),
    STEP_TIMEOUT_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "The manifest declares stepTimeout, but no step that was held far longer ran again.",
            "Remove timings.stepTimeout, or declare the value that the engine is configured with."),
    SESSION_TIMEOUT_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "The manifest declares sessionTimeout, but no owner that was unreachable for longer lost its connection and its step.",
            "Remove timings.sessionTimeout, or declare the value that the service or the driver is configured with."),
    SERVER_ASSIGNMENT_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "The manifest declares assignment: server, but the winner of every race also ran its step.",
            "Remove assignment, unless a server selects the host of a step regardless of the host that submitted it."),
    SERVER_ASSIGNMENT_UNDECLARED(
            UNOBSERVABLE,
            INTEGRATION,
            "A service calls the hosts, and a step ran on another host than the winner of its race, but the manifest says that hosts claim.",
            "Declare assignment: server, so that the run also races the server's members."),
    CLAIMS_AHEAD_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "The manifest declares claimsAhead, but the loss of a host during a wait did not delay the waiting step.",
            "Remove claimsAhead, unless an executor owns a step before its timer, signal or tick is due."),
    ACK_TIMEOUT_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "A host kept waiting for a withheld ack long after ackTimeout, so its reaction to a timeout was not tested.",
            "Give each attempt a timeout, and declare it as timings.ackTimeout."),
    WORK_SKIPPED(
            UNOBSERVABLE,
            UNDETERMINED,
            "The run skipped its remaining work, because it was aborted or --fail-fast saw a violation.",
            "Run again without --fail-fast. If the run was aborted, logs/ says why."),
    TRAFFIC_ENCRYPTED(
            UNOBSERVABLE,
            INTEGRATION,
            "A host encrypted its traffic, so the harness could not see which messages to race and to fault.",
            "Turn off TLS and GSSAPI encryption between the engine's processes for the run, as with sslmode=disable. That traffic stays on the lab's machines."),
    TRAFFIC_UNREADABLE(
            UNOBSERVABLE,
            INTEGRATION,
            "A host turned on compression or another option of its store's protocol, which hides the messages to fault.",
            "Turn that option off in the engine's driver for the run."),
    CLAIM_NOT_PROBED(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because executors did not report entering the claim.",
            "On each dispatch, post to /v1/claim-entries and claim only after the response."),
    NO_OVERLAP(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because executors were not at the claim point together before the effect.",
            "Handle dispatches concurrently, post the claim entry before taking any lock, and honor awaitsDispatch."),
    RACERS_DISAGREE(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because racers reported different logical ids.",
            "Report the step's own logicalId in every claim entry."),
    CLAIM_NOT_REPORTED(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because racers reported no result or no winner.",
            "Post every claim's result, won or lost, to /v1/claim-results."),
    LOCKSTEP_BROKEN(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because racers timed out between the requests of their claims.",
            "Remove waits from the claim, or raise windows.barrierTimeout in the profile."),
    CLAIM_NOT_OBSERVED(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because claim results did not wait for the reply to a request that names the step.",
            "Claim through a proxied service address between the entry and the result, and put the workflow id, the step token or the logical id verbatim in the claim's request."),
    RACE_NOT_DELIVERED(
            UNOBSERVABLE,
            ENGINE,
            "Too few races were proven, because the raced steps were not delivered.",
            "Run the step after winning its claim."),
    RACE_OUTLASTED_LEASE(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, because failures or expired leases let the raced steps run again.",
            "Lengthen the engine's lease and ack timeout, and declare them in timings."),
    RUN_ABANDONED(
            UNOBSERVABLE,
            ENGINE,
            "The run was cut short, because the engine had stopped making progress.",
            "Correct the cause that the finding names; the hosts' output is in logs/."),
    TOO_FEW_RACES(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few races were proven, overall or with the most executors.",
            "Make every dispatched executor enter the claim and report its result within windows.barrierTimeout."),
    PROCESS_FAILED(
            UNOBSERVABLE,
            ENGINE,
            "A host or service of a cell did not become ready, or kept exiting.",
            "Read the output that the finding quotes. Make the process start on the data that a crash has left, or raise its startTimeout if it is only slow."),
    ENGINE_UNRESPONSIVE(
            UNOBSERVABLE,
            ENGINE,
            "A host or service was down or hung at the end of the run, so the absence of late duplicates proves nothing.",
            "Look in logs/ for why the process or the workflow that the finding names stopped, and keep it running while it is idle."),
    NEVER_QUIET(
            UNOBSERVABLE,
            ENGINE,
            "The engine was still sending requests at the drain deadline, so the run had no quiet window.",
            "Bound the engine's retries, and stop resending an effect once it is acknowledged."),
    UNDECLARED_SETTING(
            UNOBSERVABLE,
            INTEGRATION,
            "A step ran again, and a setting that the manifest omits would explain it.",
            "Declare the setting that the finding names, if the engine works that way. The run then tests the declaration."),
    UNDETERMINED_REPEAT(
            UNOBSERVABLE,
            UNDETERMINED,
            "A step ran again, and the evidence shows neither a lost execution nor that there was none.",
            "If the machine was overloaded, run again on an idle one. Otherwise treat it as a defect until the engine's logs show why the owner lost the step: longer timeouts would only hide one."
                    + " Check that takeoverTimeout is at most the lease less its renewal interval."),
    LOW_DETECTION_POWER(
            UNOBSERVABLE,
            ENGINE,
            "More than 5% of the synthetic duplicates of one kind would have passed.",
            "Remove the cause of the losses that the finding names, such as hosts that exit or connections that close."),
    WORKFLOW_UNFINISHED(
            UNOBSERVABLE,
            ENGINE,
            "A workflow was never reported complete.",
            "Resume interrupted workflows within recoveryDeadline, and report their status on every host."),
    UNDETERMINED_LOSS(
            UNOBSERVABLE,
            ENGINE,
            "A step has no effect, but it may have timed out or still have been pending.",
            "Deliver each effect before reporting completion, and abandon a step only when its executor has failed."),
    TOO_FEW_FAULT_HITS(
            UNOBSERVABLE,
            INTEGRATION,
            "Too few faults hit a step while it was running.",
            "Run a dispatched step on the host that won it, and make a gated step's body wait for /v1/gate-entries."),
    RECOVERY_NOT_OBSERVED(
            UNOBSERVABLE,
            ENGINE,
            "Too few interrupted steps were seen to be recovered.",
            "Have another host take over within recoveryDeadline, or omit takeoverTimeout if none ever does."),
    BRANCHES_NOT_CONCURRENT(
            UNOBSERVABLE,
            ENGINE,
            "No branch ran while its sibling was held at the gate.",
            "Run steps concurrently once their dependencies are complete, or remove the parallel-branches capability."),
    SCENARIO_NOT_STAGED(
            UNOBSERVABLE,
            INTEGRATION,
            "A scenario never landed: in none of its attempts did its faults hit the step as planned.",
            "Make a gated step's body call /v1/gate-entries, and recover an interrupted step within recoveryDeadline."),
    EXPERIMENT_NOT_LANDED(
            UNOBSERVABLE,
            UNDETERMINED,
            "A required experiment never landed: its point was not reached, its action was not applied, or the engine stalled in every attempt.",
            "Pass the experiment's id to the command explain, which lists its attempts. If a host stalled or exited, read its output in logs/. If the engine sends the targeted request only sometimes, run again, and tell the maintainers of effectcert if this recurs."),
    HORIZON_EXCEEDED(
            UNOBSERVABLE,
            ENGINE,
            "A step was sent again after a fault-free silence longer than the manifest allows.",
            "Fix any forbidden repeat of that step first. If it was only a retry, raise redeliveryHorizon to the engine's longest retry delay."),

    SATISFIED(MET, "The requirement holds.", ""),
    /** The reason of a finding only: its requirement is {@link #SATISFIED}. */
    EXPLAINED_REPEAT(MET, "A step ran again under the same logicalId, to replace an execution that was lost.", ""),
    AVOIDABLE_REPEAT(
            MET,
            "A step ran again after a fault, although its executor still had the lease and could have retried instead.",
            ""),
    NOT_REPLAYED(INAPPLICABLE, "A replay of one experiment does not test this requirement.", ""),
    CAPABILITY_NOT_TESTED(INAPPLICABLE, "The profile selects no experiment on the capability.", ""),
    CAPABILITY_NOT_DECLARED(INAPPLICABLE, "The manifest does not declare the capability.", "");

    private static final class Advice {
        static final String RUN_AGAIN =
                "Run again with the same seed. If this recurs, give logs/ to whoever operates the machine or the lab.";
        static final String REPORT_DEFECT =
                "Report this defect to the maintainers of effectcert, with the run's output directory.";
    }

    private final Status status;
    private final Party party;
    private final String description;
    private final String advice;

    Reason(Status status, String description, String advice) {
        this(status, status == RUNNER_BLOCKED ? HARNESS : ENGINE, description, advice);
    }

    Reason(Status status, Party party, String description, String advice) {
        this.status = status;
        this.party = party;
        this.description = description;
        this.advice = advice;
    }

    public boolean isPermittedRepeat() {
        return this == EXPLAINED_REPEAT || this == AVOIDABLE_REPEAT;
    }

    public Status getStatus() {
        return status;
    }

    public Party getParty() {
        return party;
    }

    /** Returns one sentence that says what this reason means. */
    public String getDescription() {
        return description;
    }

    /** Returns one sentence that says what to change, which is empty if this reason allows a pass. */
    public String getAdvice() {
        return advice;
    }

    /** Returns the spelling in {@code verdict.json}, such as {@code repeated-effect}. */
    public String getCode() {
        return Messages.formatConstant(this);
    }
}
