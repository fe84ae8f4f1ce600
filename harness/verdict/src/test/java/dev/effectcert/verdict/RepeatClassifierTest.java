package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.LOST_REPLY;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Fault.Kind.STOP;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.REPEATED_EFFECT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.RepeatScripts.scriptWithoutTakeover;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The class of a repeat under each guarantee, and how its finding describes it. */
class RepeatClassifierTest {

    @ParameterizedTest
    @EnumSource(names = {"EXACTLY_ONCE", "AT_MOST_ONCE"})
    void shouldFailEvenAnExplainableRepeatUnderAStrictGuarantee(Guarantee guarantee) {
        History.create(guarantee)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 11, 3000)
                .sendEffect(B, "second", 2500)
                .assertRepeat(REPEATED_EFFECT);
    }

    @Test
    void shouldNotCountASuccessorsResendAsARepeat() {
        History.create()
                .scriptLoadStep()
                .sendEffect(A, "first", 10, 20)
                .sendEffect(REMOTE, "first", 2500)
                .assertReasons(SINGLE_EFFECT);
    }

    @ParameterizedTest
    @CsvSource({"delivery, other, 834", "other, execution, 835"})
    void shouldFindARepeatWhenOnlyOneIdDiffers(String deliveryId, String executionId, long effectCount) {
        var script = History.create().scriptLoadStep();
        script.addEvent(10, new Attempt(script.step, A, "logical", "delivery", "execution", ""))
                .addEvent(20, new Attempt(script.step, A, "logical", deliveryId, executionId, ""))
                .assertRepeat(REPEATED_EFFECT);
        assertThat(script.history.judgeRun().counts().effects()).isEqualTo(effectCount);
    }

    @Test
    void shouldFailARepeatUnderANewLogicalId() {
        var script = scriptStep().sendEffect(A, "first", 10).injectFault(CRASH, A, 11, 3000);
        script.addEvent(2500, new Attempt(script.step, B, "other", "second", "second", ""))
                .assertRepeat(REPEATED_EFFECT);
    }

    @Test
    void shouldFailAFollowerThatWinsOnAnOldRead() {
        scriptScenario()
                .claimStep(A, true, 0, 20)
                .sendEffect(A, "first", 30)
                .claimStep(B, true, 0, 1200)
                .sendEffect(B, "second", 1210)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailARestartedRivalThatAdoptsLiveWorkWithoutTakeover() {
        scriptWithoutTakeover()
                .holdAtGate(B, "first", 10, 30_000)
                .injectFault(STOP, A, 20, 20_000)
                .addEvent(100, new HostExited(A, 0, true))
                .holdAtGate(RESTARTED_A, "second", 19_000, 19_000)
                .sendEffect(RESTARTED_A, "second", 19_010)
                .sendEffect(B, "first", 30_010)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARestartedOwnerThatResumesItsOwnWorkWithoutTakeover() {
        var script = scriptWithoutTakeover()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 20_000)
                .holdAtGate(RESTARTED_A, "second", 18_990, 18_990)
                .sendEffect(RESTARTED_A, "second", 19_000);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(B, "third", 25_000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "700, UNJUSTIFIED_REPEAT",
        "1900, UNDETERMINED_REPEAT",
        "1955, UNDETERMINED_REPEAT",
        "1965, UNDETERMINED_REPEAT",
        "2000, EXPLAINED_REPEAT"
    })
    void shouldJudgeAcrossAgentsOnlyWithinClockBounds(long repeatMs, Reason expected) {
        var script = scriptStep()
                .sendEffect(A, "first", 10)
                .injectFault(PAUSE, A, 11, 3000)
                .sendEffect(REMOTE, "second", repeatMs);
        script.assertRepeat(expected);
        script.history.removeEvents(ClockMarker.class, _ -> true);
        script.assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldExplainEveryStepThatOneCrashInterrupted() {
        var history = new History(
                Runs.describeRun(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT), 400, 2000));
        List<StepScript> scripts = history.plan.getWorkflows().reversed().stream()
                .limit(150)
                .map(workflow -> new StepScript(history, workflow.firstStep() + workflow.stepCount() - 1)
                        .sendEffect(A, "first", 100)
                        .sendEffect(REMOTE, "second", 2500))
                .toList();
        scripts.getFirst().injectFault(CRASH, A, 110, 3000);
        Verdict verdict = history.judgeRun();

        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        assertThat(verdict.coverage().explainedRepeatCount()).isEqualTo(150);
        assertThat(verdict.coverage().explainedRepeats()).hasSize(100);
    }

    @Test
    void shouldNumberEffectsAndNameCausesInOrderOfExecution() {
        var script = scriptScenario()
                .holdAtGate(A, "first", 10, 9000)
                .injectFault(PAUSE, A, 20, 9000)
                .sendEffect(B, "second", 2100)
                .injectFault(CRASH, B, 2110, 9000)
                .sendEffect(C, "third", 4200)
                .sendEffect(A, "first", 9010);
        assertThat(script.listFindings(SINGLE_EFFECT).getFirst().message())
                .contains(
                        "effect 1 from host 0 (incarnation 1), effect 2 from host 1 (incarnation 1) and effect 3 from host 2")
                .endsWith(
                        "because host 0 (incarnation 1) lost its lease through a pause of 8980 ms (rule lease-expiry), and host 1 (incarnation 1) lost the step through its exit (rule host-exit).");
    }

    @Test
    void shouldCountAvoidableRepeatsApartAndCiteTheirLoss() {
        var history = scriptRepeat(50).injectFault(LOST_REPLY, A, 20, 3000).history;

        Verdict verdict = history.judgeRun();
        assertThat(verdict.summary())
                .isEqualTo(
                        "pass (effectively-once): every repeat was explained (1 steps, 1 avoidable) in 835 effects and 4 proven races.");
        assertThat(history.listCitedEvents(verdict.coverage().explainedRepeats().getFirst()))
                .hasExactlyElementsOfTypes(Attempt.class, Attempt.class, FaultStarted.class);
        assertThat(scriptRepeat(50)
                        .injectFault(CRASH, A, 20, 3000)
                        .history
                        .judgeRun()
                        .coverage()
                        .avoidableRepeatCount())
                .isZero();
    }

    @Test
    void shouldNumberEffectsOfDifferentAgentsByTheirEstimatedTimes() {
        assertThat(scriptStep()
                        .sendEffect(REMOTE, "first", 10)
                        .sendEffect(A, "second", 12)
                        .listFindings(SINGLE_EFFECT)
                        .getFirst()
                        .message())
                .contains("effect 1 from host 4 (incarnation 1) and effect 2 from host 0");
        assertThat(scriptStep()
                        .sendEffect(A, "first", 10)
                        .sendEffect(REMOTE, "second", 12)
                        .listFindings(SINGLE_EFFECT)
                        .getFirst()
                        .message())
                .contains("effect 1 from host 0 (incarnation 1) and effect 2 from host 4");
    }
}
