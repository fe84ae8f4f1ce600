package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.MemberEvent.BackendDelayed;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The service "store" has three members, of which the first serves host A. The service "locks" has one. */
class MemberFaultTest {
    private static final NodeId PRIMARY = NodeId.ofMember("store", 0);
    private static final NodeId FOLLOWER = NodeId.ofMember("store", 1);
    private static final NodeId LOCKS = NodeId.ofMember("locks", 0);
    private static final long START_MS = 20;
    private static final long END_MS = 9000;

    private StepScript script = scriptStep("lease");

    @Test
    void shouldExplainARepeatByTheCrashOfTheServingMember() {
        injectFault(Fault.Kind.CRASH, PRIMARY);

        Finding repeat = repeatStep().getRepeat();

        assertThat(repeat.reason()).isEqualTo(Reason.AVOIDABLE_REPEAT);
        assertThat(repeat.message()).contains("a crash of its serving member (rule service-outage)");
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "PARTITION"})
    void shouldExplainATakeoverByAHoldOfTheServingMember(Fault.Kind kind) {
        injectFault(kind, PRIMARY);

        Finding repeat = repeatStep().getRepeat();

        assertThat(repeat.reason()).isEqualTo(Reason.EXPLAINED_REPEAT);
        assertThat(repeat.message()).contains("its serving member", "(rule lease-expiry)");
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "PAUSE", "PARTITION"})
    void shouldLetNoFaultOfAFollowerExcuseARepeat(Fault.Kind kind) {
        injectFault(kind, FOLLOWER);
        endConnection(FOLLOWER, RequestState.IDLE);

        repeatStep().assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldLetNoFaultExcuseARepeatIfItsMemberServedOnlyAnotherHost() {
        serveWorkflow(NodeId.ofHost(B.host()), FOLLOWER);
        injectFault(Fault.Kind.CRASH, FOLLOWER);

        repeatStep().assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfARequestFailedDuringTheCrashOfAFollower() {
        injectFault(Fault.Kind.CRASH, FOLLOWER);
        endConnection(FOLLOWER, RequestState.PENDING);

        repeatStep().assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfRequestsWaitedDuringThePauseOfAFollower() {
        injectFault(Fault.Kind.PAUSE, FOLLOWER);

        repeatStep().delayService(A, "WAIT ?", START_MS, 2500, 500).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "PAUSE", "PARTITION"})
    void shouldLetNoFaultOfTheServingMemberExcuseACompletedStep(Fault.Kind kind) {
        injectFault(kind, PRIMARY);

        repeatStep().completeWorkflow(START_MS - 5).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    /** The close is recorded 10 ms after the completion, which is within the record delay. */
    @ParameterizedTest
    @EnumSource
    void shouldNotDateACloseBeforeTheCrashOfItsMember(RequestState state) {
        injectFault(Fault.Kind.CRASH, PRIMARY);
        endConnection(PRIMARY, state);

        repeatStep().completeWorkflow(START_MS - 5).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldLetAnIsolationExcuseNothingIfTheMemberCompletedTheWorkflowMeanwhile() {
        injectFault(Fault.Kind.PARTITION, PRIMARY);
        serveWorkflow(NodeId.ofHost(B.host()), PRIMARY);

        repeatStep().completeWorkflow(1500).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, true", "CRASH, false", "PAUSE, true", "PARTITION, true"})
    void shouldLetNoFaultExcuseAStepThatIsClaimedAfterTheFailover(Fault.Kind kind, boolean isSameService) {
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, -3000);
        injectFault(kind, PRIMARY, -2500);
        serveWorkflow(NodeId.ofHost(A.host()), isSameService ? FOLLOWER : LOCKS, -1000);

        script.sendEffect(A, "first", 10).sendEffect(B, "second", 3000).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, EXPLAINED_REPEAT", "1, UNJUSTIFIED_REPEAT"})
    void shouldEndASessionOnlyByAHoldOfItsOwnMember(int memberIndex, Reason expected) {
        script = scriptStep("connection");
        injectFault(Fault.Kind.PAUSE, NodeId.ofMember("store", memberIndex));

        repeatStep().assertRepeat(expected);
    }

    @Test
    void shouldLetAFailedRequestExcuseNoWorkflowThatBeginsAfterTheFailover() {
        injectFault(Fault.Kind.CRASH, LOCKS, -2500);
        script.addEvent(-2400, new ConnectionEnded(A, LOCKS, false, Initiator.TARGET, RequestState.PENDING, "poll", 1))
                .addEvent(-1000, new MemberServed(NodeId.ofHost(A.host()), PRIMARY, Integer.MAX_VALUE));

        script.sendEffect(A, "first", 10).sendEffect(B, "second", 3000).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheCrashOfAServiceBehindTheServingMember() {
        serveWorkflow(PRIMARY, LOCKS);
        injectFault(Fault.Kind.CRASH, LOCKS);

        repeatStep().assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @ParameterizedTest
    @EnumSource(names = {"IDLE", "PENDING"})
    void shouldTakeOnlyAFailedRequestAsProofThatAnUnreplicatedServiceWasInUse(RequestState state) {
        injectFault(Fault.Kind.CRASH, LOCKS);
        endConnection(LOCKS, state);

        repeatStep().assertRepeat(state == RequestState.PENDING ? Reason.AVOIDABLE_REPEAT : Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldExplainATakeoverByHeldLinksBetweenMembersIfTheWorkflowMadeNoProgress() {
        holdMemberLinks();

        script.sendEffect(A, "first", 10).sendEffect(B, "second", END_MS + 50).assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldLetHeldLinksBetweenMembersExcuseNothingIfTheStoreGrantedTheSuccessorMeanwhile() {
        holdMemberLinks();

        repeatStep().assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldKeepTheWholeHoldForAnExecutionThatWasUnderWayAtTheFailover() {
        injectFault(Fault.Kind.PAUSE, PRIMARY);
        serveWorkflow(NodeId.ofHost(A.host()), FOLLOWER, 1500);

        repeatStep().assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldLetHeldLinksBetweenMembersExcuseNothingIfADependentStepBeganMeanwhile() {
        holdMemberLinks();

        script.sendEffect(A, "first", 10)
                .sendNeighbor(1, A, 100)
                .sendEffect(B, "second", END_MS + 50)
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheExitOfTheServingMember() {
        exitMember("store-0");

        repeatStep().assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @Test
    void shouldLetTheExitOfAMemberThatServedNoHostExcuseNothing() {
        exitMember("store-1");

        repeatStep().assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldRuleOutAClaimWhileTheOnlyMemberIsDown() {
        History.create(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(START_MS, new ServiceExited("store", 1))
                .sendEffect(B, "second", 3000)
                .addEvent(6000, new ServiceStarting("store"))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 1220", "CRASH, 2500", "PAUSE, 2500", "PARTITION, 2500"})
    void shouldLetNoFaultOfAMemberWhoseCallHadFinishedEndALease(Fault.Kind kind, long successorMs) {
        pushStep("lease", successorMs);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 500);
        injectFault(kind, FOLLOWER);
        script.assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, UNJUSTIFIED_REPEAT", "false, AVOIDABLE_REPEAT"})
    void shouldLetTheCrashOfAMemberThatServedAnEarlierStepEndNoLeaseThatAnotherRenews(
            boolean usesSibling, Reason expected) {
        pushStep("lease", 1220);
        serveWorkflow(NodeId.ofHost(A.host()), FOLLOWER, -10);
        if (usesSibling) {
            serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 500);
        }
        injectFault(Fault.Kind.CRASH, FOLLOWER);
        script.assertRepeat(expected);
    }

    @Test
    void shouldLetARequestThatFailedAfterTheRepeatShowNoNeedOfACaller() {
        pushStep("lease", 1220);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 500);
        injectFault(Fault.Kind.CRASH, FOLLOWER);
        script.addEvent(
                        1900,
                        new ConnectionEnded(A, FOLLOWER, false, Initiator.TARGET, RequestState.PENDING, "status", 1))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheCrashOfACallerIfARequestOfTheOwnerFailed() {
        pushStep("lease", 2500);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 500);
        injectFault(Fault.Kind.CRASH, FOLLOWER);
        endConnection(PRIMARY, RequestState.PENDING);
        script.assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheHoldOfACallerIfTheOwnerIsNotKnownToUseAnotherMember() {
        pushStep("lease", 2500);
        injectFault(Fault.Kind.PARTITION, FOLLOWER);
        script.assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByTheHoldOfACallerUnderConnectionOwnership() {
        pushStep("connection", 2500);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 500);
        injectFault(Fault.Kind.PAUSE, FOLLOWER);
        script.assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 3020, AVOIDABLE_REPEAT", "CRASH, 20, UNJUSTIFIED_REPEAT", "PAUSE, 20, EXPLAINED_REPEAT"})
    void shouldExplainARepeatByTheFaultOfACallerThatCanHaveLostTheResult(
            Fault.Kind kind, long startMs, Reason expected) {
        pushStep("lease", 6000);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 2);
        injectFault(kind, FOLLOWER, startMs);
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "connection, PAUSE, 1, EXPLAINED_REPEAT",
        "connection, CRASH, 1, EXPLAINED_REPEAT",
        "lease, PAUSE, 1, EXPLAINED_REPEAT",
        "connection, PAUSE, 2, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainARepeatByTheFaultOfALockServiceThatThePushingMemberUses(
            String ownership, Fault.Kind kind, int clientIndex, Reason expected) {
        pushStep(ownership, 2500);
        script.addEvent(-5000, new MemberContacted(NodeId.ofMember("store", clientIndex), LOCKS));
        injectFault(kind, LOCKS);
        script.assertRepeat(expected);
    }

    @Test
    void shouldLeaveDoubtAfterThePauseOfAnotherMemberOfTheLockService() {
        script = scriptStep("connection", "server", 2);
        pushStep(2500);
        script.addEvent(-5000, new MemberContacted(FOLLOWER, NodeId.ofMember("locks", 1)));
        injectFault(Fault.Kind.PAUSE, LOCKS);
        script.assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 2000", "CRASH, 50000", "PAUSE, 50000"})
    void shouldLeaveDoubtIfThePushingMemberContactedTheLockMemberOnlyAfterItsFault(Fault.Kind kind, long contactMs) {
        script = scriptStep("connection", "server", 2);
        pushStep(2500);
        script.addEvent(-5000, new MemberContacted(FOLLOWER, NodeId.ofMember("locks", 1)))
                .addEvent(contactMs, new MemberContacted(FOLLOWER, LOCKS));
        injectFault(kind, LOCKS);
        script.assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfTheClientOfTheLockMemberServedTheWorkflowOnlyAfterItsFault() {
        pushStep("connection", 2500);
        script.addEvent(-5000, new MemberContacted(PRIMARY, LOCKS));
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, 50_000);
        injectFault(Fault.Kind.CRASH, LOCKS);
        script.assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    /** No record tells a lock service from a metrics sink. */
    @Test
    void knownIssueCrashOfAnyServiceThatAPushingServerContactedPermitsARepeat() {
        pushStep("lease", 2500);
        script.addEvent(-5000, new MemberContacted(FOLLOWER, LOCKS));
        injectFault(Fault.Kind.CRASH, LOCKS);
        script.assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1, UNDECLARED_SETTING", "3, EXPLAINED_REPEAT"})
    void shouldLetThePauseOfAMemberEndASessionOnlyAmongReplicas(int storeMemberCount, Reason expected) {
        script = scriptStep("connection", null, storeMemberCount, 1);
        injectFault(Fault.Kind.PAUSE, PRIMARY);
        repeatStep().assertRepeat(expected);
    }

    /** The second service is a standby if it first sees the workflow in the hold. The hold ends before {@code sessionTimeout}. */
    @ParameterizedTest
    @CsvSource({
        "PAUSE, 2900, EXPLAINED_REPEAT",
        "PARTITION, 2900, EXPLAINED_REPEAT",
        "PAUSE, 2, UNDETERMINED_REPEAT",
        "PAUSE, 20000, UNDETERMINED_REPEAT"
    })
    void shouldLetAStandbyThatIsAServiceOfItsOwnEndASession(Fault.Kind kind, long firstServiceMs, Reason expected) {
        ObjectNode fields =
                Json.MAPPER.valueToTree(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT));
        fields.withArray("services")
                .add(fields.withObject("/services/0").deepCopy().put("name", "standby"));
        fields.put("ownership", "connection").withObject("timings").put("sessionTimeout", "PT10S");
        script = History.createWithMemberFaults(Json.MAPPER.convertValue(fields, Manifest.class))
                .scriptLoadStep(3);
        injectFault(kind, PRIMARY);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY);
        serveWorkflow(NodeId.ofHost(B.host()), NodeId.ofMember("standby", 0), firstServiceMs);

        script.holdAtGate(A, "first", 5, 3500)
                .sendEffect(A, "first", 3510)
                .holdAtGate(B, "second", 3000, 3000)
                .sendEffect(B, "second", 3001)
                .assertRepeat(expected);
    }

    @Test
    void shouldLeaveDoubtAfterThePauseOfAMemberIfTheCallsShowNoId() {
        pushStep("connection", 2500);
        script.history.removeEvents(MemberServed.class, _ -> true);
        injectFault(Fault.Kind.PAUSE, FOLLOWER);
        script.assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldLetAMemberThatServesTheOwnerOnlyAfterItsPauseExcuseNoEarlierExecution() {
        injectFault(Fault.Kind.PAUSE, FOLLOWER);
        serveWorkflow(NodeId.ofHost(A.host()), FOLLOWER, END_MS + 50);
        repeatStep().assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    /** No record tells a read from a renewal. */
    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "PARTITION"})
    void knownIssueHoldOfAReplicaFromWhichTheOwnerOnlyReadPermitsATakeover(Fault.Kind kind) {
        serveWorkflow(NodeId.ofHost(A.host()), FOLLOWER);
        injectFault(kind, FOLLOWER);
        repeatStep().assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"100, 2400, UNDETERMINED_REPEAT", "2600, 2900, UNJUSTIFIED_REPEAT"})
    void shouldLeaveDoubtIfThePushingServerWaitedForItsStoreBeforeTheRepeat(long startMs, long endMs, Reason expected) {
        pushStep("lease", 2500);
        script.addEvent(
                        endMs,
                        new BackendDelayed(Duration.ofMillis(endMs - startMs).toNanos()))
                .assertRepeat(expected);
    }

    /** Host A sends the workflow's id to the other member only to submit it, or to read its status long after a renewal was due. */
    @ParameterizedTest
    @CsvSource({"CRASH, -50, AVOIDABLE_REPEAT", "CRASH, 2000, AVOIDABLE_REPEAT", "PAUSE, 2600, EXPLAINED_REPEAT"})
    void shouldExplainARepeatByTheFaultOfACallerThatCanHoldTheLeaseItself(
            Fault.Kind kind, long requestMs, Reason expected) {
        pushStep("lease", 2500);
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY, requestMs);
        injectFault(kind, FOLLOWER);
        script.assertRepeat(expected);
    }

    private void pushStep(String ownership, long successorMs) {
        script = scriptStep(ownership, "server", 1);
        pushStep(successorMs);
    }

    /** The second member of "store" calls host A, which stays at its gate for 3 s. */
    private void pushStep(long successorMs) {
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        script.addEvent(1, new MemberServed(NodeId.ofHost(A.host()), FOLLOWER, workflow, /* pushed= */ true))
                .holdAtGate(A, "first", 5, 3000)
                .sendEffect(A, "first", 3010)
                .holdAtGate(B, "second", successorMs, successorMs)
                .sendEffect(B, "second", successorMs + 1);
    }

    private static StepScript scriptStep(String ownership) {
        return scriptStep(ownership, null, 1);
    }

    private static StepScript scriptStep(String ownership, String assignment, int lockMemberCount) {
        return scriptStep(ownership, assignment, 3, lockMemberCount);
    }

    private static StepScript scriptStep(
            String ownership, String assignment, int storeMemberCount, int lockMemberCount) {
        ObjectNode fields =
                Json.MAPPER.valueToTree(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT));
        ObjectNode store = (ObjectNode) fields.at("/services/0");
        fields.withArray("services").add(store.deepCopy().put("name", "locks").put("replicas", lockMemberCount));
        store.put("replicas", storeMemberCount);
        fields.put("ownership", ownership).put("assignment", assignment);
        return History.createWithMemberFaults(Json.MAPPER.convertValue(fields, Manifest.class))
                .scriptLoadStep(3);
    }

    private StepScript repeatStep() {
        serveWorkflow(NodeId.ofHost(A.host()), PRIMARY);
        return script.sendEffect(A, "first", 10).sendEffect(B, "second", 3000);
    }

    private void serveWorkflow(NodeId client, NodeId member) {
        serveWorkflow(client, member, 1);
    }

    private void serveWorkflow(NodeId client, NodeId member, long timeMs) {
        script.addEvent(
                timeMs,
                new MemberServed(
                        client,
                        member,
                        script.history.plan.getWorkflowOfStep(script.step).index()));
    }

    private void injectFault(Fault.Kind kind, NodeId member) {
        injectFault(kind, member, START_MS);
    }

    private void injectFault(Fault.Kind kind, NodeId member, long startMs) {
        script.injectFault(
                        fault -> fault.kind() == kind && fault.role() == Fault.Role.MEMBER, List.of(), startMs, END_MS)
                .history
                .replaceEvents(
                        FaultStarted.class,
                        start -> script.history
                                                .plan
                                                .getFaults()
                                                .get(start.fault())
                                                .role()
                                        == Fault.Role.MEMBER
                                ? new FaultStarted(start.fault(), List.of(), member)
                                : start);
    }

    private void holdMemberLinks() {
        script.injectFault(fault -> fault.role() == Fault.Role.MEMBER_LINKS, List.of(), START_MS, END_MS);
    }

    private void exitMember(String name) {
        script.addEvent(START_MS, new ServiceExited(name, 1)).addEvent(6000, new ServiceStarting(name));
    }

    private void endConnection(NodeId member, RequestState state) {
        long ageNs = Duration.ofMinutes(1).toNanos();
        script.addEvent(START_MS + 5, new ConnectionEnded(A, member, false, Initiator.TARGET, state, "request", ageNs));
    }
}
