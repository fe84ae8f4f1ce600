package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A host has not claimed a workflow before its links carried the workflow's id. */
class ClaimBoundTest {
    private static StepScript showIdsInControls(StepScript script) {
        for (PlannedWorkflow workflow : script.history.plan.getWorkflows()) {
            if (workflow.purpose() != PlannedWorkflow.Purpose.LOAD) {
                script.history.addEvents(
                        History.SETUP_MS,
                        workflow.group(),
                        new WorkflowNamed(workflow.index(), new Sender(workflow.host() ^ 1, 1), 0));
            }
        }
        return script;
    }

    private static StepScript nameWorkflow(StepScript script, Sender sender, long timeMs, long requestAgeMs) {
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        return script.addEvent(
                timeMs, new WorkflowNamed(workflow, sender, TimeUnit.MILLISECONDS.toNanos(requestAgeMs)));
    }

    @Test
    void shouldFailAClaimAfterCompletionAlthoughALinkOfTheOwnerWasUnreadable() {
        StepScript script = showIdsInControls(scriptRepeat(3000).completeWorkflow(100));

        nameWorkflow(script, B, 2990, 1)
                .addEvent(1, new FramingLost(A, StepScript.STORE, null))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    private static StepScript scriptNoisyRerun() {
        return scriptRepeat(3000).completeWorkflow(100).stallAgent(-5000, 2000);
    }

    @ParameterizedTest
    @CsvSource({
        "2900, 0, UNJUSTIFIED_REPEAT",
        "2900, 2850, REPEAT_DURING_LAB_NOISE",
        "50, 0, REPEAT_DURING_LAB_NOISE",
        "3100, 0, REPEAT_DURING_LAB_NOISE"
    })
    void shouldFailAClaimAfterCompletionWhateverNoiseCameEarlier(long namedMs, long requestAgeMs, Reason expected) {
        nameWorkflow(showIdsInControls(scriptNoisyRerun()), B, namedMs, requestAgeMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "-3100, 0, 100, EXPLAINED_REPEAT",
        "-100, 0, 100, UNDETERMINED_REPEAT",
        "-3100, 1, 100, UNDETERMINED_REPEAT",
        "-3100, 0, 1900, UNDETERMINED_REPEAT"
    })
    void shouldExplainALaterStepOfAWorkflowWhoseLeaseAPartitionHadJustEnded(
            long namedMs, int dependencyHost, long repeatMs, Reason expected) {
        var script = scriptRepeat(repeatMs)
                .partitionHost(A, SERVICES, -3000, -200)
                .sendNeighbor(-1, new Sender(dependencyHost, 1), 0);
        nameWorkflow(script, A, namedMs, 0).assertRepeat(expected);
    }

    /** Host A is partitioned until 20 ms before it sends the previous step. The message that names the workflow claims it. */
    @ParameterizedTest
    @CsvSource({
        "-3200, -3100, 0, EXPLAINED_REPEAT",
        "-35, -21, 2800, UNDETERMINED_REPEAT",
        "-2500, -21, 2800, UNDETERMINED_REPEAT",
        "-2500, -2490, 0, UNDETERMINED_REPEAT"
    })
    void shouldExplainNoLaterStepByAHoldThatPrecededTheWorkflowsLease(
            long submissionMs, long namedMs, long requestAgeMs, Reason expected) {
        var script = submitWorkflow(scriptRepeat(23), submissionMs)
                .partitionHost(A, SERVICES, -3040, -20)
                .sendNeighbor(-1, A, 0);
        nameWorkflow(script, A, namedMs, requestAgeMs).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"-4000, EXPLAINED_REPEAT", "-10, UNDETERMINED_REPEAT"})
    void shouldExplainNothingByAHostLeaseThatEndedBeforeTheSubmission(long submissionMs, Reason expected) {
        submitWorkflow(scriptRepeat(50), submissionMs)
                .partitionHost(A, SERVICES, -3000, 5)
                .assertRepeat(expected);
    }

    /** Host B answers a status request, and then waits in polls of 1 s. The last of them ends just before its executions. */
    @ParameterizedTest
    @CsvSource({"false, UNJUSTIFIED_REPEAT", "true, UNDETERMINED_REPEAT"})
    void shouldSuspectAnEarlierPollOfASuccessorOnlyIfItsReplyNamedTheWorkflow(boolean isNamed, Reason expected) {
        StepScript script = showIdsInControls(scriptStep())
                .sendEffect(A, "first", 10)
                .injectFault(Fault.Kind.CRASH, A, 20, 9000)
                .holdAtGate(B, "second", 4030, 4030)
                .sendEffect(B, "second", 4031)
                .holdAtGate(B, "third", 4035, 4035)
                .sendEffect(B, "third", 4036);
        nameWorkflow(script, B, 15, 0);
        for (long startMs = 25; startMs < 4000; startMs += 1001) {
            SimulatedCounterexamplesTest.addLongPoll(script, B, startMs, startMs + 1000);
        }
        if (isNamed) {
            nameWorkflow(script, B, 1025, 1000);
        }
        script.assertRepeat(expected);
    }

    /** Host A loses the step in a partition. Its next poll is answered after 3 s, and it starts that execution 9 s later. */
    @ParameterizedTest
    @CsvSource({"false, , UNJUSTIFIED_REPEAT", "true, , UNDETERMINED_REPEAT", "false, true, UNDETERMINED_REPEAT"})
    void shouldNotFailAPrefetcherWhoseSecondGrantWasAnsweredLate(
            boolean isNamed, Boolean claimsAhead, Reason expected) {
        StepScript script = History.create(
                        RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", claimsAhead)))
                .scriptLoadStep();
        SimulatedCounterexamplesTest.addLongPoll(showIdsInControls(script), A, 3260, 6280)
                .holdAtGate(A, "first", 50, 60)
                .sendEffect(A, "first", 70)
                .partitionHost(A, SERVICES, 75, 3250)
                .holdAtGate(B, "third", 6000, 6000)
                .sendEffect(B, "third", 6010)
                .holdAtGate(A, "second", 15_000, 15_000)
                .sendEffect(A, "second", 15_010);
        nameWorkflow(script, A, 40, 0);
        if (isNamed) {
            nameWorkflow(script, A, 6280, 3020);
        }
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"500, UNJUSTIFIED_REPEAT", "1400, UNDETERMINED_REPEAT"})
    void shouldNameTheTakeoverTimeoutThatAnEarlyTakeoverContradicts(long successorMs, Reason expected) {
        Finding finding =
                scriptRepeat(successorMs).injectFault(PAUSE, A, 20, 3000).getRepeat();
        assertThat(finding.reason()).isEqualTo(expected);
        assertThat(finding.message())
                .contains((successorMs - 20) + " ms after the owner was cut off", "timings.takeoverTimeout");
        assertThat(scriptRepeat(successorMs).getRepeat().message()).doesNotContain("takeoverTimeout");
    }

    static Stream<Arguments> streamEarlierFaults() {
        List<Named<Consumer<StepScript>>> faults = List.of(
                Named.of("pause", script -> script.injectFault(PAUSE, A, -3040, -20)),
                Named.of("partition", script -> script.partitionHost(A, SERVICES, -3040, -20)),
                Named.of("outage", script -> script.crashServices(-3040, -20)),
                Named.of("held request", script -> script.holdRequest(A, 1, true, -3040, -20)),
                Named.of("reset", script -> script.resetConnection(A, RequestState.PENDING, -20)),
                Named.of("store error", script -> script.addEvent(-20, StoreErrorTest.createRejection(A, null))),
                Named.of(
                        "slow store",
                        script -> script.profileRequests(List.of("renew"), List.of())
                                .delayService(A, "renew", -3040, -20, 3020)));
        return faults.stream()
                .flatMap(fault -> Stream.of(23, 1900, 4000).map(repeatMs -> Arguments.of(fault, repeatMs)));
    }

    /** A poll that is older than the fault names the workflow, and its host sends the previous step. */
    @ParameterizedTest
    @MethodSource("streamEarlierFaults")
    void shouldExplainNoRepeatByAFaultThatEndedBeforeTheSubmission(Consumer<StepScript> fault, long repeatMs) {
        StepScript script = submitWorkflow(scriptRepeat(repeatMs), -15).sendNeighbor(-1, A, 0);
        fault.accept(script);
        assertThat(nameWorkflow(script, A, -10, 3100).getRepeat().reason())
                .isIn(Reason.UNDETERMINED_REPEAT, Reason.UNJUSTIFIED_REPEAT);
    }

    /** The workflow is submitted late in the pause of host A, whose open poll gets the step at 10 ms. */
    @ParameterizedTest
    @CsvSource({
        "-2900, 280, 260, true, EXPLAINED_REPEAT",
        "-2900, 400, 402, true, EXPLAINED_REPEAT",
        "-2900, 20, 23, true, UNDETERMINED_REPEAT",
        "-1500, 280, 260, true, UNDETERMINED_REPEAT",
        "-2900, 280, 260, false, UNDETERMINED_REPEAT"
    })
    void shouldExplainAGrantToAHostThatHadBeenPausedForAWholeLease(
            long startMs, long endMs, long successorMs, boolean isNamed, Reason expected) {
        StepScript script = submitWorkflow(scriptStep(), -5)
                .injectFault(PAUSE, A, startMs, endMs)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", endMs + 5);
        SimulatedCounterexamplesTest.addLongPoll(script, A, -3000, 10);
        if (isNamed) {
            nameWorkflow(script, A, 10, 3010);
        }
        script.assertRepeat(expected);
    }

    /** A notification that answers no request of the host can have gone to every host. It is dated from the earlier traffic. */
    @Test
    void shouldNotTakeABroadcastForAGrantToAHostThatHadBeenPausedForAWholeLease() {
        StepScript script = submitWorkflow(scriptStep(), -5)
                .injectFault(PAUSE, A, -2900, 280)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "second", 260)
                .sendEffect(A, "first", 285);
        nameWorkflow(script, A, 10, 3010).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    private static StepScript submitWorkflow(StepScript script, long timeMs) {
        PlannedWorkflow workflow = script.history.plan.getWorkflowOfStep(script.step);
        script.history.removeEvents(WorkflowSubmitted.class, event -> event.workflow() == workflow.index());
        return script.addEvent(timeMs, new WorkflowSubmitted(workflow.index(), workflow.host()));
    }

    @Test
    void shouldNotFailAHostThatStalledBetweenAClaimByAnotherKeyAndReadingTheId() {
        nameWorkflow(showIdsInControls(scriptNoisyRerun()), B, 2900, 0)
                .stallHost(B, 2000, 2890)
                .assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldNotExplainALaterStepOfAnOwnerThatAnotherHostHadAlreadyDisplaced() {
        var script = scriptRepeat(100)
                .injectFault(PAUSE, A, -3000, -200)
                .sendNeighbor(-1, A, 0)
                .sendNeighbor(-1, B, 5);
        nameWorkflow(script, A, -3100, 0).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "-3000, -3100, EXPLAINED_REPEAT",
        "-1500, -3100, UNDETERMINED_REPEAT",
        "-3000, -300, UNDETERMINED_REPEAT"
    })
    void shouldExplainALaterStepOfAWorkflowWhoseLeaseAnOutageHadJustEnded(long crashMs, long namedMs, Reason expected) {
        nameWorkflow(scriptRepeat(70).crashServices(crashMs, -200).sendNeighbor(-1, A, 0), A, namedMs, 0)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainTheStepAfterOneWhoseCompletionWaitedThroughAnOutage() {
        var script = scriptStep()
                .crashServices(-20, 3000)
                .addEvent(2700, new ServiceStarting("store"))
                .sendNeighbor(-1, A, 0)
                .sendEffect(A, "first", 3070)
                .sendEffect(A, "second", 3130);
        nameWorkflow(script, A, -100, 0).assertRepeat(EXPLAINED_REPEAT);
    }

    @Test
    void shouldIgnoreTheBoundUnlessTheControlsShowIds() {
        nameWorkflow(scriptNoisyRerun(), B, 2900, 0).assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @ParameterizedTest
    @CsvSource({"3010, EXPLAINED_REPEAT", "3700, UNJUSTIFIED_REPEAT"})
    void shouldAllowAClaimByAnotherKeyOnlyIfTheIdFollowsTheFaultAtOnce(long namedMs, Reason expected) {
        var script = scriptStep()
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", 2100)
                .sendEffect(A, "first", namedMs + 10);
        nameWorkflow(showIdsInControls(script), A, namedMs, 0).assertRepeat(expected);
    }

    @Test
    void shouldIgnoreTextThatOnlyLooksLikeAWorkflowId() {
        History history = History.create().addEvents(0, 0, new WorkflowNamed(1_799_456_000, A, 0));

        assertThat(history.judgeReasons()).isEmpty();
    }

    /** The step is claimable at time 0. Host A begins it 4 s later, just before host B does. */
    private static StepScript scriptQueuedStep(Boolean claimsAhead, long... namingTimesMs) {
        Manifest manifest = createStepTimeoutManifest(claimsAhead);
        StepScript script = History.create(manifest)
                .scriptLoadStep()
                .sendEffect(A, "first", 4000)
                .sendEffect(B, "second", 4005);
        if (namingTimesMs.length > 0) {
            nameWorkflow(showIdsInControls(script), B, 3995, 0);
        }
        for (long timeMs : namingTimesMs) {
            nameWorkflow(script, A, timeMs, 0);
        }
        return script;
    }

    private static Manifest createStepTimeoutManifest(Boolean claimsAhead) {
        return RepeatScripts.changeManifest(fields ->
                fields.put("claimsAhead", claimsAhead).withObject("timings").put("stepTimeout", "PT3S"));
    }

    /** The first message can be a status request and the second the claim, which a prefetcher sends in the other order. */
    @Test
    void shouldNotCountTimeInTheStoresQueueTowardTheStepTimeout() {
        scriptQueuedStep(null, -3000, 3990).assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptQueuedStep(true, -3000, 3990).assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptQueuedStep(null, 100, 3990).assertRepeat(Reason.UNDECLARED_SETTING);
        scriptQueuedStep(false, 100, 3990).assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptQueuedStep(null).assertRepeat(Reason.UNDETERMINED_REPEAT);
        scriptQueuedStep(true).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", ", UNDECLARED_SETTING", "false, UNJUSTIFIED_REPEAT"})
    void shouldJudgeAStepThatEnteredItsGateLongAfterItWasNamedByClaimsAhead(Boolean claimsAhead, Reason expected) {
        scriptQueuedStep(claimsAhead, 100)
                .holdAtGate(A, "first", 3998, 3999)
                .holdAtGate(B, "second", 4001, 4002)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainATimeoutInAPrefetchBuffer() {
        scriptQueuedStep(true, 5).assertRepeat(Reason.EXPLAINED_REPEAT);
        scriptQueuedStep(true, 5, 3990).assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    /** Host B's messages begin with status requests at 1 s, and do not pause before its claim at 3 s. */
    @Test
    void shouldExplainASuccessorsTimeoutInAPrefetchBuffer() {
        Manifest manifest = createStepTimeoutManifest(true);
        StepScript script = showIdsInControls(History.create(manifest).scriptLoadStep())
                .sendEffect(A, "first", 7000)
                .sendEffect(B, "second", 7100)
                .sendEffect(B, "third", 7200);

        nameWorkflow(nameWorkflow(nameWorkflow(script, A, 5, 0), B, 1000, 0), B, 7090, 0)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    /** Host A's message is held from 4 ms to 2.9 s. Host B completes the workflow meanwhile, and host A enters its gate 5 s later. */
    @ParameterizedTest
    @CsvSource({", UNDETERMINED_REPEAT", "true, UNDETERMINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldFailALateStartOfAnEngineThatNeverClaimsAhead(Boolean claimsAhead, Reason expected) {
        History.create(RepeatScripts.changeManifest(fields -> fields.put("claimsAhead", claimsAhead)))
                .scriptLoadStep()
                .holdRequest(A, 0, false, 4, 2900)
                .sendEffect(B, "second", 2500)
                .completeWorkflow(2600)
                .holdAtGate(A, "first", 7900, 7901)
                .sendEffect(A, "first", 7902)
                .assertRepeat(expected);
    }

    /** Host A loses the step in a pause, and runs it again when that ends, just before host B does. */
    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldLetAPausedHostLoseAGrantThatWasPushedToIt(boolean isPushed, Reason expected) {
        StepScript script = RepeatScripts.scriptScenario()
                .holdAtGate(A, "first", 5, 5)
                .sendEffect(A, "first", 10)
                .injectFault(PAUSE, A, 20, 6000)
                .holdAtGate(B, "third", 4200, 4200)
                .sendEffect(B, "third", 4205)
                .holdAtGate(A, "second", 6010, 6010)
                .sendEffect(A, "second", 6015);
        if (isPushed) {
            nameWorkflow(script, A, 2100, 0);
        }
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"2100, 3010, UNDETERMINED_REPEAT", "500, 3010, UNJUSTIFIED_REPEAT", "2100, 4000, UNJUSTIFIED_REPEAT"})
    void shouldNotFailAHostWhoseGrantAPausedPeerCanHaveKeptBack(long successorMs, long ownerMs, Reason expected) {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .injectFault(PAUSE, History.C, 5, 3000)
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", ownerMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldCreditADeliveryOnlyToACrashedProcessThatKnewTheWorkflow(boolean isNamed, Reason expected) {
        StepScript script = showIdsInControls(RepeatScripts.scriptStep())
                .showOutbox()
                .injectFault(Fault.Kind.CRASH, A, 20, 3000)
                .addEvent(25, new HostExited(A, 137, true))
                .addEvent(2800, new HostStarting(History.RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .sendEffect(History.RESTARTED_A, "first", 3010);
        if (isNamed) {
            nameWorkflow(script, A, 5, 0);
        }

        script.assertRepeat(expected);
    }
}
