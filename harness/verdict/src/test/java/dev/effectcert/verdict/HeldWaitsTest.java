package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.RunEvent.HeldRequestsExcluded;
import dev.effectcert.plan.Partition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wait that the harness caused is no slow store. The held message belongs to the step before the repeated one. */
class HeldWaitsTest {
    @ParameterizedTest
    @CsvSource({
        "POST /complete, POST /complete",
        "EVAL f5d2ec3b lock:wf?, EVALSHA",
        "EVAL f5d2ec3b lock:wf?, EVAL_RO",
        "HSET job:?, HSET",
        "MULTI; HSET job:?; EXEC, EXEC",
        "COMMIT after UPDATE jobs SET owner = ?, COMMIT",
        "POST /rpc complete, POST /rpc",
        "update jobs filter owner, update"
    })
    void shouldNotTakeAHoldForASlowStoreInEvidenceOfVersion030(String messageShape, String waitShape) {
        scriptHold(messageShape, waitShape, -2500).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfEvidenceOfVersion030CannotTellAWaitFromTheHold() {
        scriptHold("SYNC", "empty statement", -2500).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldAcceptAWaitOfAnotherRequestInEvidenceOfVersion030() {
        scriptHold("EVAL f5d2ec3b lock:wf?", "EVALSHA", -2200).assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldAcceptEveryWaitOfAnAgentThatExcludesHeldRequests() {
        scriptHold("POST /complete", "POST /complete", -2500)
                .addEvent(History.SETUP_MS, new HeldRequestsExcluded())
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldNotTakeAPartitionForASlowStore() {
        // Host A is cut off from before the step was claimable until after both executions.
        var script = RepeatScripts.scriptStep()
                .profileRequests(List.of("poll"), List.of())
                .partitionHost(A, Partition.Target.SERVICES, -2500, 1000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 15);
        Reason withoutWait = script.getRepeat().reason();

        assertThat(withoutWait.getStatus()).isNotEqualTo(Status.MET);
        script.delayService(A, "poll", -2400, 1001, 3401).assertRepeat(withoutWait);
    }

    private static StepScript scriptHold(String messageShape, String waitShape, long waitStartMs) {
        return RepeatScripts.scriptStep()
                .profileRequests(List.of(waitShape), List.of())
                .addEvent(20, new MessageHeld(A, messageShape, true, false, 0, false, 2_520_000_000L))
                .delayService(A, waitShape, waitStartMs, 21, 21 - waitStartMs)
                .sendNeighbor(-1, B, 0)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 15);
    }
}
