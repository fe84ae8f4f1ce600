package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.Initiator.HOST;
import static dev.effectcert.evidence.event.LinkEvent.Initiator.TARGET;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.IDLE;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNDECLARED_SETTING;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.rerunAtGate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under {@code ownership: connection}, only a fault's reset or a declared {@code sessionTimeout} ends a session provably. */
class ConnectionOwnershipTest {
    /** {@code sessionTimeout} is null if the manifest omits it. */
    private static StepScript scriptConnectionStep(String sessionTimeout) {
        return History.create(changeManifest(fields -> {
                    fields.put("ownership", "connection");
                    fields.withObject("timings").put("sessionTimeout", sessionTimeout);
                }))
                .scriptLoadStep();
    }

    private static StepScript scriptTakeover(String sessionTimeout, long takeoverMs) {
        return rerunAtGate(scriptConnectionStep(sessionTimeout), B, takeoverMs, 3500);
    }

    /** A single store keeps a session through any silence, but the other members replace one that they cannot reach. */
    @ParameterizedTest
    @CsvSource({"1, false, REPEAT_DURING_LAB_NOISE", "1, true, REPEAT_DURING_LAB_NOISE", "2, false, EXPLAINED_REPEAT"})
    void shouldLetAFreezeOfTheAgentEndASessionOnlyAmongReplicas(int replicaCount, boolean hasCache, Reason expected) {
        History history = History.create(changeManifest(fields -> {
            fields.put("ownership", "connection");
            fields.withObject("/services/0").put("replicas", replicaCount);
            if (hasCache) {
                fields.withArray("services")
                        .add(fields.withObject("/services/0").deepCopy().put("name", "cache"));
            }
        }));
        history.removeEvents(
                ClockMarker.class,
                marker -> marker.agentNs() > History.readClockNs(0, 0)
                        && marker.agentNs() < History.readClockNs(0, 2900));

        rerunAtGate(history.scriptLoadStep(), B, 2950, 3500)
                .stallAgent(100, 2900)
                .assertRepeat(expected);
    }

    @Test
    void shouldLetAHostClaimItsRunningStepAgainAfterAReset() {
        rerunAtGate(scriptConnectionStep(null), A, 600, 3000)
                .resetConnection(A, IDLE, 500)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @Test
    void shouldLetAnOwnerFinishTheStepWhoseConnectionWasResetBeforeItsGate() {
        scriptTakeover(null, 200)
                .resetConnection(A, PENDING, 2)
                .addEvent(3, new ConnectionReopened(A, StepScript.STORE))
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "TARGET, IDLE, UNDETERMINED_REPEAT",
        "TARGET, PENDING, UNDETERMINED_REPEAT",
        "ANNOUNCEMENT, IDLE, UNDETERMINED_REPEAT",
        "HOST, IDLE, UNJUSTIFIED_REPEAT",
        "HOST, PENDING, UNJUSTIFIED_REPEAT"
    })
    void shouldNeverExplainARepeatByACloseUnderNoFault(Initiator initiator, RequestState state, Reason expected) {
        scriptTakeover(null, 2100).endConnection(A, initiator, state, 1000).assertRepeat(expected);
        scriptTakeover("PT2S", 2100).endConnection(A, initiator, state, 1000).assertRepeat(expected);
    }

    @Test
    void shouldNotDoubtAnExecutionForAnIdleConnectionThatWasOpenedAfterItBegan() {
        scriptTakeover(null, 2100)
                .addEvent(1000, new ConnectionEnded(A, StepScript.STORE, false, TARGET, IDLE, "", 500_000_000))
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2100, EXPLAINED_REPEAT", "1500, UNDETERMINED_REPEAT"})
    void shouldExplainATakeoverInAPauseOnlyAfterTheDeclaredSessionTimeout(long takeoverMs, Reason expected) {
        scriptTakeover("PT2S", takeoverMs)
                .injectFault(PAUSE, A, 20, 3000)
                .endConnection(A, TARGET, IDLE, takeoverMs - 10)
                .assertRepeat(expected);
    }

    @Test
    void shouldFailAnEarlyTakeoverFromAPausedOwnerWhoseConnectionsStayedOpen() {
        scriptTakeover(null, 600).injectFault(PAUSE, A, 20, 3000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"HOST, 400", "TARGET, 1800"})
    void shouldNameSessionTimeoutIfAConnectionEndedInAHold(Initiator initiator, long closeMs) {
        Finding finding = scriptTakeover(null, closeMs + 100)
                .partitionHost(A, SERVICES, 20, 3000)
                .endConnection(A, initiator, PENDING, closeMs)
                .getRepeat();
        assertThat(finding.reason()).isEqualTo(UNDECLARED_SETTING);
        assertThat(finding.message()).contains("declare timings.sessionTimeout");
    }

    @Test
    void shouldExplainOneRepeatByOneSessionThatTimesOut() {
        StepScript script = scriptTakeover("PT2S", 2100)
                .partitionHost(A, SERVICES, 20, 3000)
                .endConnection(A, HOST, PENDING, 2050);
        assertThat(script.getRepeat().message()).contains("(rule session-expiry)");
        script.holdAtGate(C, "third", 2110, 3000).sendEffect(C, "third", 3020).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    /** A resumed sender may see its timer before the ack. */
    @Test
    void shouldExplainARerunAtTheEndOfAPauseThatDelayedTheAck() {
        scriptConnectionStep(null)
                .sendEffect(A, "first", 10)
                .injectFault(PAUSE, A, 11, 2200)
                .sendEffect(A, "second", 2210)
                .assertRepeat(AVOIDABLE_REPEAT);
    }

    /** The noise is too short to cast doubt on a lease. */
    @ParameterizedTest
    @CsvSource({
        "true, 410, REPEAT_DURING_LAB_NOISE",
        "false, 410, UNDETERMINED_REPEAT",
        "true, 1500, UNJUSTIFIED_REPEAT"
    })
    void shouldDoubtASessionThatItsHostClosedInNoise(boolean isLabStall, long closeMs, Reason expected) {
        StepScript script = scriptTakeover(null, closeMs + 100).endConnection(A, HOST, IDLE, closeMs);
        (isLabStall ? script.stallAgent(100, 400) : script.delayService(A, "ping", 100, 400, 300))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"PENDING, UNDETERMINED_REPEAT", "IDLE, UNJUSTIFIED_REPEAT"})
    void shouldDoubtASessionThatTimedOutOnAClaimLink(RequestState state, Reason expected) {
        scriptTakeover(null, 2100)
                .addEvent(2000, new ConnectionEnded(A, StepScript.STORE, true, HOST, state, "commit", 9_000_000_000L))
                .assertRepeat(expected);
    }

    @Test
    void shouldNotProveTheLossOfAStepThatWasClaimedAfterTheSessionHadExpired() {
        StepScript script = scriptTakeover("PT2S", 300).sendNeighbor(-1, A, 0).partitionHost(A, SERVICES, -3100, -100);
        script.addEvent(
                        -3200,
                        new WorkflowNamed(
                                script.history
                                        .plan
                                        .getWorkflowOfStep(script.step)
                                        .index(),
                                A,
                                0))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }
}
