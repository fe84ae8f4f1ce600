package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.MessageInterceptor;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapabilityExperimentsTest {
    private static final Point FIRST_GATE = Point.atStep(Point.Kind.GATE, 0);

    @Test
    void shouldAwaitNextPointBeforeBodyFails() {
        Point requeue = new Point(Point.Kind.REQUEST, 0, "requeue", Point.Filter.ANY);
        FakeCell cell = new FakeCell(
                new Injection(FIRST_GATE, ActionKind.FAIL_BODY, Release.AT_ONCE),
                new Injection(requeue, ActionKind.DELAY_MESSAGE, Release.PAST_TIMEOUTS));
        FakeCell.Response gate = cell.enterGate(1, 0);
        assertThat(gate.state).isEqualTo("held");

        cell.advanceClock(0);
        assertThat(gate.state).isEqualTo("failed");
        assertThat(cell.sendRequest(1, "requeue")).isEqualTo(MessageInterceptor.Decision.HOLD);
        assertThat(cell.enterGate(1, 0).state).isEqualTo("sent");
    }

    @Test
    void shouldSignalOnceAfterWaitHasBegun() {
        FakeCell cell = createCell(WaitKind.SIGNAL);
        cell.advanceClock(2000);
        cell.storeEffect(0, 0);

        cell.advanceClock(990);
        assertThat(listCalls(cell, "signal")).isEmpty();
        cell.advanceClock(2000);
        assertThat(listCalls(cell, "signal")).containsExactly("signal to 1");
    }

    @Test
    void shouldNotRepeatEarlySignalInWait() {
        FakeCell cell = createCell(WaitKind.SIGNAL, new Injection(FIRST_GATE, ActionKind.SEND_SIGNAL, Release.AT_ONCE));
        cell.enterGate(0, 0);
        cell.advanceClock(4000);
        cell.storeEffect(0, 0);
        cell.advanceClock(4000);

        assertThat(listCalls(cell, "signal")).containsExactly("signal to 0", "signal to 1", "signal to 2");
    }

    @Test
    void shouldCrashEveryHostOnceStepIsSettledAndBeforeSignal() {
        FakeCell cell =
                createCell(WaitKind.SIGNAL, new Injection(Point.WAIT, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE));
        cell.storeEffect(0, 0);

        cell.advanceClock(9990);
        assertThat(cell.calls).containsExactly("submit 0 to 0");
        cell.advanceClock(20);
        assertThat(cell.calls).containsSubsequence("crash 0", "crash 1", "crash 2", "heal crash 0", "signal to 1");
    }

    @Test
    void shouldFaultFirstTickThatRunsAndDeleteScheduleAfterTwoLaterOnes() {
        FakeCell cell = createCell(
                WaitKind.TICK,
                new Injection(Point.atStep(Point.Kind.EFFECT, 0), ActionKind.PAUSE_HOST, Release.PAST_TIMEOUTS));
        List.of(3, 4, 5).forEach(tick -> cell.storeEffect(1, tick));
        cell.advanceClock(11_500);
        assertThat(cell.faults).map(HostFault::step).containsExactly(3);

        List.of(5, 8).forEach(tick -> cell.storeEffect(2, tick));
        assertThat(cell.advanceClock(1000)).isFalse();
        cell.advanceClock(1750);
        assertThat(listCalls(cell, "delete")).isEmpty();
        cell.storeEffect(2, 9);
        assertThat(cell.advanceClock(10)).isTrue();
        assertThat(cell.calls).endsWith("delete on 0").doesNotContain("status");
    }

    @Test
    void shouldDeleteScheduleOnlyTwoTicksAfterTheRetryOfAFailedOne() {
        FakeCell cell = createCell(WaitKind.TICK, new Injection(FIRST_GATE, ActionKind.FAIL_BODY, Release.AT_ONCE));
        cell.enterGate(0, 3);
        IntStream.rangeClosed(4, 9).forEach(tick -> runTick(cell, tick));

        runTick(cell, 3);
        runTick(cell, 10);
        assertThat(listCalls(cell, "delete")).isEmpty();
        runTick(cell, 11);
        assertThat(listCalls(cell, "delete")).hasSize(1);
    }

    @Test
    void shouldKeepScheduleUntilRecoveryDeadlineIfCrashedTickIsNotRetried() {
        FakeCell cell = createCell(
                WaitKind.TICK,
                new Injection(Point.atStep(Point.Kind.EFFECT, 0), ActionKind.CRASH_HOST, Release.AT_ONCE));

        IntStream.rangeClosed(3, 11).forEach(tick -> runTick(cell, tick));
        assertThat(listCalls(cell, "delete")).isEmpty();
        IntStream.rangeClosed(12, 14).forEach(tick -> runTick(cell, tick));
        assertThat(listCalls(cell, "delete")).hasSize(1);
    }

    @Test
    void shouldKeepScheduleForRedeliveryHorizonAfterAFault() {
        FakeCell cell = new FakeCell(
                "redeliveryHorizon",
                Duration.ofSeconds(20),
                WorkflowShape.createWithWait(WaitKind.TICK),
                Precondition.NONE,
                new Injection(Point.atStep(Point.Kind.EFFECT, 0), ActionKind.CRASH_HOST, Release.AT_ONCE));

        IntStream.rangeClosed(1, 20).forEach(tick -> runTick(cell, tick));
        assertThat(listCalls(cell, "delete")).isEmpty();
        runTick(cell, 21);
        assertThat(listCalls(cell, "delete")).hasSize(1);
    }

    /** Takes one period. */
    private static void runTick(FakeCell cell, int tick) {
        cell.enterGate(1, tick);
        cell.storeEffect(1, tick);
        cell.advanceClock(1000);
    }

    @Test
    void shouldNotCompleteScheduleThatStopsTicking() {
        FakeCell cell = createCell(WaitKind.TICK);
        cell.storeEffect(0, 1);

        assertThat(cell.advanceClock(20_000)).isTrue();
        assertThat(cell.interpreter.hasSucceeded()).isFalse();
    }

    private static FakeCell createCell(WaitKind kind, Injection... injections) {
        return new FakeCell(WorkflowShape.createWithWait(kind), Precondition.NONE, injections);
    }

    private static List<String> listCalls(FakeCell cell, String prefix) {
        return cell.calls.stream().filter(call -> call.startsWith(prefix)).toList();
    }
}
