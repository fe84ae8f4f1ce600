package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamSeal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SealProtocolTest {
    private FakeAgent first = new FakeAgent(0);
    private FakeAgent second = new FakeAgent(1);

    @Test
    void shouldCommitEveryAgentWhenAllAreQuiet() throws Exception {
        assertThat(createProtocol().attemptSeal()).contains(List.of(first.getSeal(), second.getSeal()));
        assertThat(second.harnessFailure).isNull();
    }

    @Test
    void shouldAbortWhenOneAgentCannotPrepare() throws Exception {
        second.isQuiet = false;

        assertThat(createProtocol().attemptSeal()).isEmpty();
        assertThat(first.confirmSeal()).isFalse();
    }

    @Test
    void shouldAbortWhenAttemptArrivesAfterPrepare() throws Exception {
        second = new FakeAgent(1) {
            @Override
            public boolean prepareSeal() {
                boolean wasPrepared = super.prepareSeal();
                receiveAttempt();
                return wasPrepared;
            }
        };

        assertThat(createProtocol().attemptSeal()).isEmpty();
        assertThat(first.confirmSeal()).isFalse();
    }

    @Test
    void shouldAbortWhenFirstAgentRefusesCommit() throws Exception {
        first = new FakeAgent(0) {
            @Override
            public Optional<List<StreamSeal>> commitSeal() {
                receiveAttempt();
                return super.commitSeal();
            }
        };

        assertThat(createProtocol().attemptSeal()).isEmpty();
        assertThat(second.confirmSeal()).isFalse();
    }

    @Test
    void shouldAbortSealThatPredecessorPreparedInPart() throws Exception {
        second.prepareSeal();

        assertThat(createProtocol().resumeSeal()).isEmpty();
        assertThat(List.of(first, second)).noneMatch(FakeAgent::confirmSeal);
    }

    @Test
    void shouldCompleteSealThatPredecessorCommitted() throws Exception {
        first.isSealed = true;
        second.prepareSeal();

        assertThat(createProtocol().resumeSeal()).contains(List.of(first.getSeal(), second.getSeal()));
        assertThat(second.harnessFailure).isNull();
    }

    @Test
    void shouldRecordHarnessFailureWhenAttemptFollowsFirstCommit() throws Exception {
        first.isSealed = true;
        second.prepareSeal();
        second.receiveAttempt();

        assertThat(createProtocol().resumeSeal()).isPresent();
        assertThat(second.harnessFailure).contains("quiet window restarted");
    }

    @Test
    void shouldStoreNoAttemptBetweenConfirmationAndCommit() throws Exception {
        first = new FakeAgent(0) {
            @Override
            public Optional<List<StreamSeal>> commitSeal() {
                second.receiveAttempt();
                return super.commitSeal();
            }
        };

        assertThat(createProtocol().attemptSeal()).contains(List.of(first.getSeal(), second.getSeal()));
        assertThat(second.harnessFailure).isNull();
        assertThat(second.storedAttemptCount).isZero();
    }

    @Test
    void shouldAbortSealOfPredecessorIfAttemptIsHeld() throws Exception {
        first.prepareSeal();
        second.prepareSeal();
        second.confirmSeal();
        second.receiveAttempt();

        assertThat(createProtocol().resumeSeal()).isEmpty();
        assertThat(second.storedAttemptCount).isEqualTo(1);
    }

    @Test
    void shouldCommitSealThatPredecessorLeftConfirmed() throws Exception {
        first.prepareSeal();
        second.prepareSeal();
        second.confirmSeal();

        assertThat(createProtocol().resumeSeal()).contains(List.of(first.getSeal(), second.getSeal()));
    }

    private SealProtocol createProtocol() {
        return new SealProtocol(FakeAgent.createGroup(Duration.ofMinutes(1), first, second));
    }
}
