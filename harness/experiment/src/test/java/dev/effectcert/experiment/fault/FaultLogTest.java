package dev.effectcert.experiment.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultLogTest {
    private static final List<Sender> TARGETS = List.of(new Sender(0, 1));
    private final FakeRecorder recorder = new FakeRecorder();
    private final FaultLog log = new FaultLog(
            recorder,
            List.of(new Fault(
                    4, Fault.Kind.CRASH, Fault.Anchor.AFTER_ACK, Fault.Role.EXECUTOR, 0, 0, List.of(), null, 0)));

    @Test
    void shouldHealLandedFaultAndNeverSkipIt() {
        assertThat(log.recordStart(new FaultStarted(4, TARGETS))).isTrue();
        log.recordLanding(4, true);
        log.skipRemainingFaults();
        assertThat(log.hasActiveFault()).isTrue();
        log.recordEnd(4);
        assertThat(log.hasActiveFault()).isFalse();
        assertThat(recorder.events)
                .containsExactly(new FaultStarted(4, TARGETS), new FaultLanded(4, true), new FaultHealed(4));
    }

    @Test
    void shouldSkipFaultThatNeverLanded() {
        log.recordStart(new FaultStarted(4, TARGETS));
        log.recordEnd(4);
        log.recordLanding(4, true);
        assertThat(log.hasActiveFault()).isFalse();
        assertThat(recorder.events)
                .containsExactly(new FaultStarted(4, TARGETS), new FaultSkipped(4, SkipReason.NOT_CONFIRMED));
    }

    @Test
    void shouldSkipOnceAndRefuseLaterStart() {
        log.skipRemainingFaults();
        log.skipRemainingFaults();
        assertThat(log.recordStart(new FaultStarted(4, TARGETS))).isFalse();
        assertThat(recorder.events).containsExactly(new FaultSkipped(4, SkipReason.ANCHOR_NOT_REACHED));
    }
}
