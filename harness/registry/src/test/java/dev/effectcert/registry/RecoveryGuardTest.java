package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryGuardTest {
    private final RecoveryGuard guard = new RecoveryGuard();

    @ParameterizedTest
    @CsvSource({"6, 4, 10, true", "6, 5, 2, true", "5, 4, 10, false", "6, 4, 9, false", "6, 3, 99, false"})
    void shouldAllowOnlyCandidateAsRecentAsBothPeers(long term, long lastLogTerm, long lastLogIndex, boolean expected) {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(
                        TermIndex.valueOf(lastLogTerm, lastLogIndex).toProto())
                .build();
        assertThat(guard.allowsCandidate(request)).isFalse();
        guard.setPeerPositions(new RaftPosition(4, 4, 10), new RaftPosition(5, 3, 20));
        assertThat(guard.allowsCandidate(request)).isEqualTo(expected);
    }

    @Test
    void shouldRejectLeaderOfSupersededTerm() {
        assertThat(guard.allowsLeader(5)).isFalse();
        guard.setPeerPositions(new RaftPosition(4, 4, 10), new RaftPosition(5, 3, 20));
        assertThat(guard.allowsLeader(4)).isFalse();
        assertThat(guard.allowsLeader(5)).isTrue();
        assertThat(guard.applyLowerBound(new RaftPosition(1, 1, 1))).isEqualTo(new RaftPosition(5, 4, 10));
    }
}
