package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Fault.Kind.STOP;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.plan.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ExitAndStopRulesTest {
    @ParameterizedTest
    @EnumSource(names = {"CRASH", "STOP"})
    void shouldExplainARepeatOnlyByAnEarlierEndOfItsPredecessor(Fault.Kind kind) {
        scriptRepeat(50).injectFault(kind, A, 20, 3000).assertRepeat(EXPLAINED_REPEAT);
        scriptRepeat(50).injectFault(kind, A, 51, 3000).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(50).injectFault(kind, C, 20, 3000).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(50).injectFault(kind, A, 20, 3000).unconfirmFaults().assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByAnExitThatWasRecordedJustAfterIt() {
        scriptRepeat(50).addEvent(60, new HostExited(A, 1, false)).assertRepeat(EXPLAINED_REPEAT);
        scriptRepeat(50).addEvent(551, new HostExited(A, 1, false)).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheExitOfAHostThatHadCrashedBefore() {
        var script = scriptStep()
                .injectFault(CRASH, A, -9000, -8000)
                .addEvent(-8990, new HostExited(A, 137, true))
                .sendEffect(RESTARTED_A, "first", 10)
                .sendEffect(B, "second", 50);
        script.assertRepeat(UNJUSTIFIED_REPEAT);
        script.addEvent(20, new HostExited(RESTARTED_A, 1, false)).assertRepeat(EXPLAINED_REPEAT);
    }

    @Test
    void shouldNotExplainARepeatByTheCrashOfItsOwnExecutor() {
        scriptRepeat(50)
                .injectFault(CRASH, B, 51, 3000)
                .delayAck(B, AckOutcome.CONNECTION_CLOSED, 50, 52)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotExplainARepeatByTheStopOfItsOwnExecutor() {
        scriptScenario()
                .claimStep(A, true, 0, 5)
                .sendEffect(A, "first", 10)
                .injectFault(STOP, B, 20, 9000)
                .claimStep(B, true, 30, 40)
                .sendEffect(B, "second", 50)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2000, EXPLAINED_REPEAT", "2200, UNJUSTIFIED_REPEAT"})
    void shouldFailADrainingHostThatFirstSendsAfterItsSuccessorBegan(long sendMs, Reason expected) {
        scriptScenario()
                .holdAtGate(A, "first", 10, sendMs)
                .injectFault(STOP, A, 20, 9000)
                .holdAtGate(B, "second", 2100, 2100)
                .sendEffect(B, "second", 2300)
                .sendEffect(A, "first", sendMs)
                .addEvent(sendMs + 10, new HostExited(A, 0, true))
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainOnlyOneRepeatByOneStop() {
        var script = scriptRepeat(2100)
                .injectFault(PAUSE, A, 20, 9000)
                .injectFault(STOP, B, 2105, 9000)
                .sendEffect(B, "third", 2200);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(B, "fourth", 2300).assertRepeat(UNJUSTIFIED_REPEAT);
        script.sendEffect(B, "fifth", 2400).assertRepeat(UNJUSTIFIED_REPEAT);
    }
}
