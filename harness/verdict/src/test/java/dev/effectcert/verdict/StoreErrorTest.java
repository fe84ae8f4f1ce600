package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the error replies of a store excuse. The lease lasts 2 s. */
class StoreErrorTest {
    @ParameterizedTest
    @CsvSource({"5, UNJUSTIFIED_REPEAT", "20, AVOIDABLE_REPEAT", "2200, UNJUSTIFIED_REPEAT"})
    void shouldExcuseOnlyAnErrorBetweenTheEffectAndTheRepeat(long errorMs, Reason expected) {
        scriptRepeat(2100).addEvent(errorMs, createRejection(A, null)).assertRepeat(expected);
    }

    @Test
    void shouldNotExcuseTheErrorOfAnotherHost() {
        scriptRepeat(2100).addEvent(20, createRejection(B, null)).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldDoubtARepeatOnlyIfALinkOfItsOwnerMayHaveHiddenAnError() {
        scriptRepeat(2100)
                .addEvent(1, new FramingLost(A, StepScript.STORE, null))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptRepeat(2100)
                .addEvent(1, new TrafficEncrypted(A, StepScript.STORE))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptRepeat(2100)
                .addEvent(1, new FramingLost(B, StepScript.STORE, null))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
        scriptRepeat(2100)
                .addEvent(2200, new FramingLost(A, StepScript.STORE, null))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotExcuseARepeatAfterCompletion() {
        scriptRepeat(9000)
                .addEvent(20, createRejection(A, null))
                .holdAtGate(B, "second", 8999, 8999)
                .completeWorkflow(15)
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExcuseOneRepeatForEachError() {
        StepScript script = scriptStep()
                .sendEffect(A, "first", 10)
                .addEvent(20, createRejection(A, null))
                .sendEffect(A, "second", 30)
                .sendEffect(A, "third", 50);
        script.assertRepeat(Reason.UNJUSTIFIED_REPEAT);

        script.addEvent(40, createRejection(A, null)).assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "0, true, AVOIDABLE_REPEAT",
        "1, true, UNJUSTIFIED_REPEAT",
        "1, false, UNDETERMINED_REPEAT",
        ", true, UNDETERMINED_REPEAT"
    })
    void shouldExcuseTheStoresOwnErrorOnlyIfItNamedTheWorkflow(
            @Nullable Integer workflowOffset, boolean isConflict, Reason expected) {
        StepScript script = scriptRepeat(2100);
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();

        script.addEvent(20, createFailure(isConflict, workflowOffset == null ? null : workflow + workflowOffset))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({", UNJUSTIFIED_REPEAT", "50, UNJUSTIFIED_REPEAT", "98, AVOIDABLE_REPEAT"})
    void shouldExcuseAnErrorInTheBodyOnlyIfItsTransactionBeganBeforeTheGate(
            @Nullable Long transactionAgeMs, Reason expected) {
        scriptTakeover(scriptStep())
                .addEvent(100, createRejection(A, transactionAgeMs))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"2900, EXPLAINED_REPEAT", "200, UNJUSTIFIED_REPEAT"})
    void shouldTakeErrorsForAWholeLeaseForAHold(long durationMs, Reason expected) {
        scriptTakeover(scriptStep())
                .addEvent(100, createRejection(A, null))
                .addEvent(100 + durationMs, new RejectionsEnded(A, null, TimeUnit.MILLISECONDS.toNanos(durationMs)))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "1500, true"})
    void shouldEndTheHoldOfOneShapeSoonAfterItsLastRejection(long lastRejectionMs, boolean isExplained) {
        StepScript script = scriptTakeover(scriptStep())
                .addEvent(100, createRejection(A, null))
                .addEvent(lastRejectionMs, createRejection(A, null))
                .addEvent(3000, new RejectionsEnded(A, "UPDATE", TimeUnit.MILLISECONDS.toNanos(2900)));

        script.assertRepeat(isExplained ? Reason.EXPLAINED_REPEAT : Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"false, UNDETERMINED_REPEAT", "true, UNJUSTIFIED_REPEAT"})
    void shouldDoubtALeaseOnlyIfTheStoreWasUnavailable(boolean isConflict, Reason expected) {
        scriptTakeover(scriptStep())
                .addEvent(100, createFailure(isConflict, null))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"110, EXPLAINED_REPEAT", "1500, UNJUSTIFIED_REPEAT"})
    void shouldExcuseAnOwningConnectionThatIsClosedUponAnError(long closeMs, Reason expected) {
        scriptTakeover(History.create(changeManifest(fields -> fields.put("ownership", "connection")))
                        .scriptLoadStep())
                .addEvent(100, createRejection(A, null))
                .endConnection(A, Initiator.HOST, RequestState.IDLE, closeMs)
                .assertRepeat(expected);
    }

    static RequestRejected createRejection(Sender sender, @Nullable Long transactionAgeMs) {
        Long ageNs = transactionAgeMs == null ? null : TimeUnit.MILLISECONDS.toNanos(transactionAgeMs);
        return new RequestRejected(sender, new ErrorReply(StepScript.STORE, "UPDATE", "40P01", true, null, ageNs));
    }

    private static RequestFailed createFailure(boolean isConflict, @Nullable Integer workflow) {
        return new RequestFailed(A, new ErrorReply(StepScript.STORE, "UPDATE", "code", isConflict, workflow, null));
    }

    private static StepScript scriptTakeover(StepScript script) {
        return script.holdAtGate(A, "first", 5, 3000)
                .sendEffect(A, "first", 3010)
                .holdAtGate(B, "second", 2600, 2600)
                .sendEffect(B, "second", 2601);
    }
}
