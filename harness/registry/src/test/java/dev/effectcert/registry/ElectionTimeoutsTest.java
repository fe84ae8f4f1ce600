package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.transport.Address;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectionTimeoutsTest {
    private final List<Integer> factors = new ArrayList<>();
    private final ElectionTimeouts timeouts = new ElectionTimeouts(factors::add, 0);
    private long nowNs;

    @Test
    void shouldGrowUntilRepliesAreInTimeAndShrinkOnlyWhenTheyAreFast() {
        recordReplies(10, 1000, false);
        recordReplies(100, 1000, true);
        assertThat(factors).containsExactly(2, 4);

        recordReplies(1000, 50, true);
        assertThat(factors).containsExactly(2, 4, 2, 1);
    }

    @Test
    void shouldIgnoreOneSlowFollowerAndCountOnePauseOnce() {
        recordReplies(10, 4000, true);
        assertThat(factors).isEmpty();

        for (int call = 0; call < 3; call++) {
            timeouts.recordReply(nowNs, nowNs + TimeUnit.SECONDS.toNanos(4), false);
        }
        assertThat(factors).containsExactly(2);
    }

    /** The first candidate after a start keeps the timeout of the first election until it wins or is rejected. */
    @Test
    void shouldRaiseTheTimeoutOfAServerThatHasHadNoElection(@TempDir Path directory) throws Exception {
        RaftPeer peer = RaftPeer.newBuilder().setId("0").build();
        RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), peer);
        RaftTransport transport = new RaftTransport(
                null, List.of(Address.ofLoopback(1)), 0, new RecoveryGuard(), new TermBackup(directory));
        try (RaftServer server = RaftServer.newBuilder()
                .setServerId(peer.getId())
                .setGroup(group)
                .setProperties(RaftSettings.createProperties(directory))
                .setParameters(transport.toParameters())
                .setStateMachine(new BaseStateMachine())
                .build()) {
            RaftServer.Division division = server.getDivision(group.getGroupId());
            Method getTimeout = division.getClass().getDeclaredMethod("getRandomElectionTimeout");
            getTimeout.setAccessible(true);

            ElectionTimeouts.applyFactor(division, 4);

            assertThat(((TimeDuration) getTimeout.invoke(division)).toLong(TimeUnit.MILLISECONDS))
                    .isBetween(1200L, 3200L);
        }
    }

    private void recordReplies(int count, long latencyMs, boolean hasLeader) {
        for (int index = 0; index < count; index++) {
            long sentNs = nowNs;
            nowNs += TimeUnit.MILLISECONDS.toNanos(latencyMs);
            timeouts.recordReply(sentNs, nowNs, hasLeader);
        }
    }
}
