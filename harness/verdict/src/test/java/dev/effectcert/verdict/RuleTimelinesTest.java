package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.RepeatScripts.skewClock;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.verdict.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Judges the timeline that docs/losses.md gives for each rule, and the variation of it that must not pass. */
class RuleTimelinesTest {
    @ParameterizedTest
    @EnumSource
    void shouldCiteTheRuleOfEachTimeline(Rule rule) throws IOException {
        assertThat(Files.readString(Path.of("../../docs/losses.md"))).contains("### `" + rule.getCode() + "`");
        Finding finding = scriptTimeline(rule).getRepeat();
        assertThat(finding.message()).contains("(rule " + rule.getCode() + ")");
        assertThat(finding.reason())
                .isEqualTo(
                        switch (rule) {
                            case HOST_EXIT, GRACEFUL_STOP, LEASE_EXPIRY, SESSION_EXPIRY, STEP_TIMEOUT, CALL_END ->
                                Reason.EXPLAINED_REPEAT;
                            case FAILED_ATTEMPT, CONNECTION_END, SERVICE_OUTAGE, STORE_ERROR, COMPLETION_WRITE ->
                                Reason.AVOIDABLE_REPEAT;
                            case CLOCK_SKEW -> Reason.UNDECLARED_SETTING;
                            case LATE_RENEWAL, STALE_POOL -> Reason.UNDETERMINED_REPEAT;
                        });
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotPassTheVariationOfEachTimeline(Rule rule) {
        scriptVariation(rule)
                .assertRepeat(rule == Rule.CALL_END ? Reason.UNDETERMINED_REPEAT : Reason.UNJUSTIFIED_REPEAT);
    }

    private static StepScript scriptTimeline(Rule rule) {
        return switch (rule) {
            case HOST_EXIT -> scriptRepeat(2100).injectFault(Fault.Kind.CRASH, A, 100, 9000);
            case GRACEFUL_STOP -> scriptRepeat(200).injectFault(Fault.Kind.STOP, A, 100, 9000);
            case LEASE_EXPIRY -> scriptTakeover(scriptStep(), 2600).injectFault(Fault.Kind.PAUSE, A, 100, 3000);
            case SESSION_EXPIRY -> scriptSessionExpiry(2600);
            case STEP_TIMEOUT -> scriptTakeover(scriptTiming("stepTimeout", "PT2.5S"), 2600);
            case FAILED_ATTEMPT -> scriptRerun(1100).delayAck(A, AckOutcome.WITHHELD, 10, 1500);
            case CONNECTION_END -> scriptRepeat(2100).resetConnection(A, RequestState.PENDING, 20);
            case CALL_END -> PushedStepTest.scriptStaleCall("PT2S");
            case SERVICE_OUTAGE -> scriptRepeat(2100).crashServices(20, 900);
            case STORE_ERROR -> scriptRepeat(2100).addEvent(20, StoreErrorTest.createRejection(A, null));
            case COMPLETION_WRITE -> scriptRerun(1000).holdRequest(A, 0, false, 20, 3000);
            case CLOCK_SKEW -> skewClock(scriptTakeover(scriptStep(), 200), 100);
            case LATE_RENEWAL -> scriptTakeover(scriptStep(), 2600).stallHost(A, 1000, 1800);
            case STALE_POOL -> scriptRepeat(2100).resetConnection(A, RequestState.IDLE, -5000);
        };
    }

    private static StepScript scriptVariation(Rule rule) {
        return switch (rule) {
            case HOST_EXIT -> scriptRepeat(2100).injectFault(Fault.Kind.CRASH, A, 2800, 9000);
            case GRACEFUL_STOP ->
                scriptStep()
                        .injectFault(Fault.Kind.STOP, A, 100, 9000)
                        .sendEffect(B, "second", 200)
                        .sendEffect(A, "first", 300);
            case LEASE_EXPIRY -> scriptTakeover(scriptStep(), 500).injectFault(Fault.Kind.PAUSE, A, 100, 3000);
            case SESSION_EXPIRY -> scriptSessionExpiry(500);
            case STEP_TIMEOUT -> scriptTakeover(scriptTiming("stepTimeout", "PT2.5S"), 1500);
            case FAILED_ATTEMPT -> scriptRerun(500).delayAck(A, AckOutcome.WITHHELD, 10, 1500);
            case CONNECTION_END -> scriptRepeat(2100).completeWorkflow(15).resetConnection(A, RequestState.PENDING, 20);
            case CALL_END -> PushedStepTest.scriptStaleCall("PT2S").sendEffect(A, "third", 6020);
            case SERVICE_OUTAGE -> scriptRepeat(2100).completeWorkflow(15).crashServices(20, 900);
            case STORE_ERROR -> scriptRepeat(2100).addEvent(5, StoreErrorTest.createRejection(A, null));
            case COMPLETION_WRITE -> scriptRerun(1000).holdRequest(A, 0, false, 1200, 4200);
            case CLOCK_SKEW -> skewClock(scriptTakeover(scriptTiming("clockSkewTolerance", "PT1S"), 200), 100);
            case LATE_RENEWAL -> scriptTakeover(scriptStep(), 900).stallHost(A, 1000, 1800);
            case STALE_POOL ->
                RepeatScripts.rerunAtGate(scriptStep(), A, 2100, 10)
                        .completeWorkflow(100)
                        .resetConnection(A, RequestState.IDLE, -5000);
        };
    }

    private static StepScript scriptRerun(long rerunMs) {
        return scriptStep().sendEffect(A, "first", 10).sendEffect(A, "second", rerunMs);
    }

    private static StepScript scriptSessionExpiry(long takeoverMs) {
        StepScript script = scriptManifest(fields ->
                fields.put("ownership", "connection").withObject("timings").put("sessionTimeout", "PT2S"));
        return scriptTakeover(script, takeoverMs).partitionHost(A, Partition.Target.SERVICES, 100, 3000);
    }

    private static StepScript scriptTiming(String name, String duration) {
        return scriptManifest(fields -> fields.withObject("timings").put(name, duration));
    }

    private static StepScript scriptManifest(Consumer<ObjectNode> change) {
        return History.create(changeManifest(change)).scriptLoadStep();
    }

    private static StepScript scriptTakeover(StepScript script, long takeoverMs) {
        return script.holdAtGate(A, "first", 5, 3000)
                .sendEffect(A, "first", 3010)
                .holdAtGate(B, "second", takeoverMs, takeoverMs)
                .sendEffect(B, "second", takeoverMs + 1);
    }
}
