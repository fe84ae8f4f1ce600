package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An engine in a loop can give one step any number of records. A judge that is quadratic in them takes many minutes here. */
class LargeStepTest {
    private static final int COUNT = 30_000;

    enum Loop {
        REPEATS,
        GATED_REPEATS,
        REPEATS_IN_PARTITION,
        REPEATS_WITH_STEP_TIMEOUT,
        REPEATS_BESIDE_NOISE,
        REPEATS_FROM_OUTBOX,
        REFUSED_EXECUTIONS,
        FAILED_BODIES,
        WON_CLAIMS,
        RESENDS,
        REPEATED_GATE_ENTRIES
    }

    @ParameterizedTest
    @EnumSource
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldJudgeAStepWithManyRecords(Loop loop) {
        StepScript script =
                RepeatScripts.scriptScenario(loop == Loop.REPEATS_WITH_STEP_TIMEOUT ? Duration.ofSeconds(3) : null);
        for (int index = 0; index < COUNT; index++) {
            addRecords(script, loop, index);
        }
        script.sendEffect(A, "first", 50_000).sendEffect(B, "second", 50_001);
        if (loop == Loop.REPEATS_IN_PARTITION) {
            script.partitionHost(A, Partition.Target.ALL, 0, 49_000).partitionHost(B, Partition.Target.ALL, 0, 49_000);
        } else if (loop == Loop.REPEATS_FROM_OUTBOX) {
            script.showOutbox().injectFault(Fault.Kind.CRASH, A, 5, 9);
        }

        // A search among thousands of delays is cut short.
        boolean hasManyDelays = loop == Loop.WON_CLAIMS || loop == Loop.REPEATS_BESIDE_NOISE;
        script.assertRepeat(hasManyDelays ? Reason.UNDETERMINED_REPEAT : Reason.UNJUSTIFIED_REPEAT);
    }

    private static void addRecords(StepScript script, Loop loop, int index) {
        Sender sender = index % 2 == 0 ? A : B;
        String execution = "execution" + index + "-";
        long timeMs = 10L + index;
        switch (loop) {
            case REPEATS, REPEATS_IN_PARTITION, REPEATS_WITH_STEP_TIMEOUT ->
                script.sendEffect(sender, execution, timeMs);
            case GATED_REPEATS ->
                script.holdAtGate(sender, execution, timeMs, timeMs).sendEffect(sender, execution, timeMs);
            case REPEATS_BESIDE_NOISE -> {
                script.sendEffect(sender, execution, timeMs);
                if (index % 20 == 0) {
                    script.delayService(sender, "commit", timeMs - 15, timeMs, 15);
                }
            }
            case REPEATS_FROM_OUTBOX -> script.sendEffect(History.RESTARTED_A, execution, timeMs);
            case REFUSED_EXECUTIONS ->
                script.addEvent(timeMs, new GateEntered(script.step, sender, execution))
                        .addEvent(
                                timeMs,
                                new AttemptRefused(
                                        script.step,
                                        sender,
                                        "step" + script.step,
                                        execution,
                                        execution,
                                        Refusal.UNAVAILABLE));
            case FAILED_BODIES ->
                script.addEvent(timeMs, new GateEntered(script.step, sender, execution))
                        .addEvent(timeMs, new BodyFailed(script.step, sender, execution));
            case WON_CLAIMS -> script.claimStep(sender, true, timeMs, timeMs).sendEffect(sender, execution, timeMs);
            case RESENDS -> script.sendEffect(A, "first", timeMs);
            case REPEATED_GATE_ENTRIES -> script.holdAtGate(A, "first", timeMs, timeMs);
        }
    }

    /** The step runs again long after its workflow's completion. A search among all the delays in between would be cut short. */
    @Test
    void shouldIgnoreTheDelaysThatFollowTheCompletion() {
        StepScript script = History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .completeWorkflow(100)
                .sendEffect(B, "second", 50_000);
        for (long timeMs = 10_000; timeMs < 46_000; timeMs += 3) {
            script.delayService(A, "commit", timeMs, timeMs + 1, 1);
        }
        script.assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }
}
