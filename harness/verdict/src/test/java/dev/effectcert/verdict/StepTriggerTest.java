package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A loss before a step was due leaves doubt, since the step may have been claimed ahead. The takeover timeout is 2 s. */
class StepTriggerTest {
    private static final long DUE_MS = 6000;

    /** Scripts a step that is due at {@link #DUE_MS}, in a workflow that host A has owned since time 0. */
    private static StepScript scriptWait(WaitKind kind, Guarantee guarantee, Duration stepTimeout) {
        return scriptWait(kind, Runs.createManifestWithStepTimeout(guarantee, Runs.TAKEOVER_TIMEOUT, stepTimeout));
    }

    private static StepScript scriptWait(WaitKind kind, Manifest manifest) {
        History history = History.createWithWait(manifest, kind);
        StepScript script = history.scriptLoadStep().sendNeighbor(-1, A, 0);
        int workflow = history.plan.getWorkflowOfStep(script.step).index();
        long dueNs = TimeUnit.MILLISECONDS.toNanos(DUE_MS);
        return switch (kind) {
            case SIGNAL -> script.addEvent(DUE_MS, new SignalSent(workflow, 2));
            case TICK -> script.addEvent(-10, new ScheduleDeclared(workflow, History.readClockNs(0, 0), dueNs));
            case SHORT_TIMER, LONG_TIMER -> script.addEvent(-10, new TimerDeclared(workflow, dueNs));
        };
    }

    private static StepScript scriptWait(WaitKind kind) {
        return scriptWait(kind, Guarantee.EFFECTIVELY_ONCE, null);
    }

    private static StepScript runTwice(StepScript script, long firstMs, Sender second, long secondMs) {
        return script.holdAtGate(A, "first", firstMs, firstMs)
                .sendEffect(A, "first", firstMs + 5)
                .holdAtGate(second, "second", secondMs, secondMs)
                .sendEffect(second, "second", secondMs + 5);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotExcuseARepeatByAResetDuringTheWait(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 10, A, DUE_MS + 13)
                .addEvent(DUE_MS - 1200, new ConnectionsReset(A, 1, 0))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotExcuseARepeatByAHoldThatEndedBeforeTheStepWasDue(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 10, A, DUE_MS + 13)
                .partitionHost(A, Partition.Target.SERVICES, 100, DUE_MS - 2000)
                .assertRepeat(Reason.UNDECLARED_SETTING);
        runTwice(scriptWait(kind), DUE_MS + 10, A, DUE_MS + 13)
                .partitionHost(A, Partition.Target.SERVICES, 100, DUE_MS - 440)
                .assertRepeat(Reason.UNDECLARED_SETTING);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNeitherPassNorFailAnOwnerThatCanHaveClaimedTheStepAhead(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 1000, B, DUE_MS + 10)
                .injectFault(Fault.Kind.PAUSE, A, 1000, DUE_MS + 990)
                .assertRepeat(Reason.UNDECLARED_SETTING);
    }

    /** An owner that runs a step which it never claimed leaves the same records as one that claimed it ahead. */
    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldJudgeAnOwnerThatWasDisplacedInTheWaitByClaimsAhead(boolean claimsAhead, Reason expected) {
        Manifest manifest = RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", claimsAhead));
        for (WaitKind kind : WaitKind.values()) {
            runTwice(scriptWait(kind, manifest), DUE_MS + 1000, B, DUE_MS + 10)
                    .injectFault(Fault.Kind.PAUSE, A, 1000, DUE_MS + 990)
                    .assertRepeat(expected);
        }
    }

    /** The successor begins a whole lease after the step was due, when a claim at that time would have expired. */
    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", ", UNDECLARED_SETTING", "false, UNJUSTIFIED_REPEAT"})
    void shouldNotLetAPausedHostClaimAStepThatFallsDue(Boolean claimsAhead, Reason expected) {
        Manifest manifest = RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", claimsAhead));
        runTwice(scriptWait(WaitKind.LONG_TIMER, manifest), DUE_MS + 3000, B, DUE_MS + 2100)
                .injectFault(Fault.Kind.PAUSE, A, DUE_MS - 1000, DUE_MS + 2990)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @EnumSource
    void shouldExplainAnOwnerWhoseLeaseEndedInTheWaitUnnoticed(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 1000, B, DUE_MS + 1010)
                .injectFault(Fault.Kind.PAUSE, A, 1000, DUE_MS + 990)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldExplainALossOnceTheStepIsDue(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 3000, B, DUE_MS + 2000)
                .injectFault(Fault.Kind.PAUSE, A, DUE_MS + 5, DUE_MS + 2990)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotBoundAnEngineThatRanTheStepBeforeItWasDue(WaitKind kind) {
        runTwice(scriptWait(kind), 3010, B, 2100)
                .injectFault(Fault.Kind.PAUSE, A, 50, 3000)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotExplainADisplacedOwnerThatAloneSkipsTheWait(WaitKind kind) {
        runTwice(scriptWait(kind), 3010, B, DUE_MS + 10)
                .injectFault(Fault.Kind.PAUSE, A, 50, 3000)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    /** Both executions are early. The second shows early timers only if its host cannot have been displaced too. */
    @ParameterizedTest
    @CsvSource({"false, EXPLAINED_REPEAT", "true, UNDETERMINED_REPEAT"})
    void shouldNotTakeASecondExecutorOfThePreviousStepForAnEarlyTimer(boolean repeatsDependency, Reason expected) {
        StepScript script =
                runTwice(scriptWait(WaitKind.LONG_TIMER), 3010, B, 3020).injectFault(Fault.Kind.PAUSE, A, 50, 3000);
        if (repeatsDependency) {
            script.sendNeighbor(-1, B, 2500);
        }

        assertThat(script.getRepeat().reason()).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotCountTheWaitTowardTheStepTimeout(WaitKind kind) {
        runTwice(scriptWait(kind, Guarantee.EFFECTIVELY_ONCE, Duration.ofSeconds(3)), DUE_MS + 10, B, DUE_MS + 13)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "6005, true"})
    void shouldExcuseAnAbandonmentOnlyByALossAfterTheSignal(long crashMs, boolean isExcused) {
        StepScript script = scriptWait(WaitKind.SIGNAL, Guarantee.AT_MOST_ONCE, null)
                .addEvent(crashMs, new HostExited(A, 137, false))
                .addEvent(crashMs + 100, new HostReady(History.RESTARTED_A))
                .abandonStep(9000);

        assertThat(script.listFindings(Requirement.NO_LOST_EFFECT))
                .extracting(Finding::reason)
                .isEqualTo(isExcused ? List.of() : List.of(Reason.UNDETERMINED_LOSS));
        assertThat(script.listFindings(Requirement.NO_LOST_EFFECT))
                .allMatch(finding -> finding.message().contains("declare claimsAhead: true"));
    }

    @ParameterizedTest
    @EnumSource
    void shouldFailARepeatAfterAWaitWithoutAnyLoss(WaitKind kind) {
        runTwice(scriptWait(kind), DUE_MS + 10, A, DUE_MS + 13).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotFailAnOwnerWhoseRenewalsAnEarlierMessageBlockedInTheWait() {
        runTwice(scriptWait(WaitKind.LONG_TIMER), DUE_MS + 10, A, DUE_MS + 50)
                .holdRequest(A, 0, false, -2100, 3000)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotFailAnOwnerWhoseGrantToALongPollPrecededTheFailedExecution() {
        StepScript script = RepeatScripts.scriptScenario()
                .profileRequests(List.of(), List.of("poll"))
                .profileRequests(List.of(), List.of("poll"))
                .delayService(A, "poll", 0, 2600, 2600);
        script.addEvent(2500, new GateEntered(script.step, B, "failed"))
                .addEvent(2505, new BodyFailed(script.step, B, "failed"));

        runTwice(script, 2605, B, 6000).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void shouldNotExcuseARepeatedRetryByALossBeforeTheFailedExecution(boolean isRefused) {
        StepScript script = RepeatScripts.scriptScenario();
        Event failure = isRefused
                ? new AttemptRefused(script.step, B, "step" + script.step, "failed", "failed", Refusal.UNAVAILABLE)
                : new BodyFailed(script.step, B, "failed");
        script.addEvent(2000, new GateEntered(script.step, B, "failed"))
                .addEvent(2005, failure)
                .addEvent(100, new ConnectionsReset(A, 1, 0));

        runTwice(script, 2100, B, 2103).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainAnOwnerThatWasDisplacedBeforeTheFailedExecution() {
        StepScript script = RepeatScripts.scriptScenario().injectFault(Fault.Kind.PAUSE, A, 5, 3000);
        script.addEvent(2100, new GateEntered(script.step, B, "failed"))
                .addEvent(2105, new BodyFailed(script.step, B, "failed"));

        runTwice(script, 3010, B, 2200).assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1000, 5200, EXPLAINED_REPEAT", "3000, 5200, EXPLAINED_REPEAT", "3000, 500, UNJUSTIFIED_REPEAT"})
    void shouldSettleABranchOnlyOnceItsJoinHasBegun(long crashMs, long joinMs, Reason expected) {
        History history = History.create(Guarantee.EFFECTIVELY_ONCE);
        PlannedWorkflow diamond = history.plan.getWorkflows().stream()
                .filter(workflow -> workflow.branched() && workflow.group() == 0)
                .findFirst()
                .orElseThrow();

        new StepScript(history, diamond.firstStep() + 1)
                .sendEffect(A, "first", 10)
                .injectFault(Fault.Kind.CRASH, A, crashMs, 9000)
                .sendEffect(B, "second", 5100)
                .sendNeighbor(2, B, joinMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotTakeTheWinOfAFailedBodyForThatOfALaterExecution() {
        StepScript script = RepeatScripts.scriptScenario().claimStep(B, true, 1, 5);
        script.addEvent(6, new GateEntered(script.step, B, "failed"))
                .addEvent(7, new BodyFailed(script.step, B, "failed"))
                .injectFault(Fault.Kind.CRASH, A, 120, 9000);

        runTwice(script, 100, B, 200).assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2100, true", "100, false"})
    void shouldLetAnyHostLoseTheRetryOfAFailedBody(long crashMs, boolean isExcused) {
        StepScript script = History.create(Runs.createManifest(Guarantee.AT_MOST_ONCE, Runs.TAKEOVER_TIMEOUT))
                .scriptLoadStep();
        script.addEvent(2000, new GateEntered(script.step, A, "failed"))
                .addEvent(2005, new BodyFailed(script.step, A, "failed"))
                .addEvent(crashMs, new HostExited(B, 137, false))
                .addEvent(crashMs + 100, new HostReady(new Sender(B.host(), 2)))
                .abandonStep(9000);

        assertThat(script.listFindings(Requirement.NO_LOST_EFFECT))
                .extracting(Finding::reason)
                .isEqualTo(isExcused ? List.of() : List.of(Reason.LOST_EFFECT));
    }

    @Test
    void shouldNotFailAHostThatCanHaveClaimedOnASignalBeforeItsPauseTookEffect() {
        Manifest manifest = RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", false));
        runTwice(scriptWait(WaitKind.SIGNAL, manifest), DUE_MS + 3000, B, DUE_MS + 2100)
                .injectFault(Fault.Kind.PAUSE, A, DUE_MS - 20, DUE_MS + 2990)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    /** The scripted tick is due at 6 s, and the one before it at 5 s. */
    @ParameterizedTest
    @CsvSource({
        "true, 4500, EXPLAINED_REPEAT",
        ", 4500, UNDECLARED_SETTING",
        "true, 3400, UNJUSTIFIED_REPEAT",
        ", 3400, UNJUSTIFIED_REPEAT"
    })
    void shouldLetAHoldExcuseNoTickThatIsDueALeaseAfterItsEnd(Boolean claimsAhead, long endMs, Reason expected) {
        History history = History.createWithWait(
                RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", claimsAhead)), WaitKind.TICK);
        StepScript script = history.scriptLoadStep();
        int workflow = history.plan.getWorkflowOfStep(script.step).index();
        script.addEvent(-10, new ScheduleDeclared(workflow, History.readClockNs(0, 5000), TimeUnit.SECONDS.toNanos(1)))
                .addEvent(
                        endMs, new MessageHeld(A, "renew", true, true, 0, false, TimeUnit.MILLISECONDS.toNanos(3300)));
        runTwice(script, DUE_MS + 10, B, DUE_MS + 13).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "6005, false"})
    void shouldTellWhetherARepeatNeedsAClaimBeforeItsStepWasDue(long pauseMs, boolean expected) {
        Manifest manifest = RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", true));
        StepScript script = runTwice(scriptWait(WaitKind.SIGNAL, manifest), DUE_MS + 3000, B, DUE_MS + 2100)
                .injectFault(Fault.Kind.PAUSE, A, pauseMs, DUE_MS + 2990);
        script.assertRepeat(Reason.EXPLAINED_REPEAT);
        EvidenceSource evidence = script.history.toEvidence();
        RunHistory history = RunHistory.scanEvidence(evidence, evidence.getPlan());
        List<Boolean> results = new ArrayList<>();

        new StepReader(evidence, history, IntStream.of(script.step), Integer.MAX_VALUE)
                .readSteps(1, new RepeatClassifier(history)::needsClaimAhead, results::add);

        assertThat(results).containsExactly(expected);
    }
}
