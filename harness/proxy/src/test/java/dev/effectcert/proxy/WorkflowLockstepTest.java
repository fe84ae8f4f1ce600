package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkflowLockstepTest {
    private static final NodeId FIRST = NodeId.ofMember("server", 0);
    private static final NodeId SECOND = NodeId.ofMember("server", 1);
    private static final NodeId STORE = NodeId.ofMember("store", 0);

    private final WorkflowLockstep lockstep =
            new WorkflowLockstep("workflow-7", () -> CompletableFuture.completedFuture(null));
    private final Connection connection =
            new Connection(new Connection.Policy() {}, Framer.NONE, ConnectionObserver.NONE);

    @Test
    void shouldHoldARequestThatNamesTheWorkflowAndThenItsReply() {
        assertThat(sendData(STORE, /* fromClient= */ true, "ping")).isEmpty();
        assertThat(sendData(STORE, /* fromClient= */ true, "read workflow-7")).containsExactly(FIRST);
        assertThat(sendData(STORE, /* fromClient= */ false, "null")).containsExactly(FIRST);
        assertThat(sendData(STORE, /* fromClient= */ false, "pong")).isEmpty();
    }

    @Test
    void shouldHoldTheReplyThatGrantsTheWorkflowToAPoll() {
        assertThat(sendData(STORE, /* fromClient= */ true, "poll")).isEmpty();
        assertThat(sendData(STORE, /* fromClient= */ false, "workflow-7")).containsExactly(FIRST);
    }

    @Test
    void shouldNotTakeAFollowersAcknowledgementForASecondRacer() {
        assertThat(sendData(SECOND, /* fromClient= */ false, "append workflow-7"))
                .containsExactly(SECOND);
        assertThat(sendData(SECOND, /* fromClient= */ true, "appended workflow-7"))
                .containsExactly(SECOND);
    }

    @Test
    void shouldHoldNothingOnceStopped() {
        lockstep.stopHolding().join();

        assertThat(sendData(STORE, /* fromClient= */ true, "read workflow-7")).isEmpty();
    }

    /** Sends {@code text} on a connection from the first member, ends the round, and returns the members that waited in it. */
    private Set<NodeId> sendData(NodeId target, boolean fromClient, String text) {
        lockstep.onData(
                connection,
                new Link(FIRST, target, 1, false),
                fromClient,
                Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
        Set<NodeId> members = lockstep.listWaitingMembers();
        assertThat(lockstep.isHolding(connection, fromClient)).isEqualTo(!members.isEmpty());
        lockstep.releaseRound().join();
        return members;
    }
}
