package dev.effectcert.proxy.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.MemberEvent.BackendDelayed;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.ConnectionObserver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class MemberMonitorTest {
    private static final NodeId HOST = NodeId.ofHost(1);
    private static final NodeId PRIMARY = NodeId.ofMember("store", 0);
    private static final NodeId FOLLOWER = NodeId.ofMember("store", 1);
    private static final NodeId SERVER = NodeId.ofMember("server", 0);
    private static final String ID = WorkflowIds.formatId(7);

    private final FakeRecorder recorder = new FakeRecorder();
    private final MemberMonitor monitor = new MemberMonitor(recorder);

    @Test
    void shouldRecordEachMemberThatCarriesAWorkflowForAHostOnce() {
        sendData(HOST, PRIMARY, /* fromClient= */ false, ID);
        sendData(HOST, PRIMARY, /* fromClient= */ true, ID);
        sendData(SERVER, HOST, /* fromClient= */ true, ID);
        sendData(HOST, FOLLOWER, /* fromClient= */ true, "PING");

        assertThat(recorder.events)
                .containsExactly(
                        new MemberServed(HOST, PRIMARY, 7), new MemberServed(HOST, SERVER, 7, /* pushed= */ true));
        assertThat(monitor.findServingMember(HOST.index())).contains(SERVER);
    }

    @Test
    void shouldRecordAHostsRequestAgainAfterACall() {
        sendData(HOST, PRIMARY, /* fromClient= */ true, ID);
        sendData(SERVER, HOST, /* fromClient= */ true, ID);
        sendData(HOST, PRIMARY, /* fromClient= */ true, ID);

        assertThat(recorder.events).hasSize(3).endsWith(new MemberServed(HOST, PRIMARY, 7));
    }

    @Test
    void shouldTakeNoReplicationForService() {
        sendData(PRIMARY, FOLLOWER, /* fromClient= */ true, ID);
        sendData(NodeId.ofMember("replica", 0), PRIMARY, /* fromClient= */ false, ID);

        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldRecordTheStoreBehindAServer() {
        sendData(SERVER, PRIMARY, /* fromClient= */ true, ID);
        sendData(SERVER, PRIMARY, /* fromClient= */ true, "PING");

        assertThat(recorder.events)
                .containsExactly(new MemberContacted(SERVER, PRIMARY), new MemberServed(SERVER, PRIMARY, 7));
    }

    @Test
    void shouldNameTheLastContactedMemberIfNoIdIsVisible() {
        sendData(HOST, FOLLOWER, /* fromClient= */ true, "opaque");

        assertThat(monitor.findServingMember(HOST.index())).contains(FOLLOWER);
        assertThat(monitor.listServingMembers()).isEmpty();
    }

    @Test
    void shouldRecordTheWaitOfARequestThatNamesAWorkflowWhileItLastsAndAtItsEnd() {
        Queue<Runnable> checks = new ArrayDeque<>();
        var waits = new MemberMonitor(recorder, new BackendWaitMonitor(recorder, Duration.ofNanos(100), checks::add));
        ConnectionObserver write = waits.observeLink(new Link(SERVER, PRIMARY, 1, false));
        waits.observeLink(new Link(SERVER, PRIMARY, 1, false)).onData(true, encodeText("BLPOP"));

        recorder.timeNs = 1000;
        write.onData(true, encodeText(ID));
        recorder.timeNs = 1120;
        checks.remove().run();
        recorder.timeNs = 1150;
        write.onData(false, encodeText("OK"));
        recorder.timeNs = 1220;
        checks.remove().run();

        assertThat(recorder.events)
                .filteredOn(BackendDelayed.class::isInstance)
                .containsExactly(new BackendDelayed(120), new BackendDelayed(150));
        assertThat(checks).isEmpty();
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.US_ASCII));
    }

    private void sendData(NodeId source, NodeId target, boolean fromClient, String text) {
        monitor.observeLink(new Link(source, target, 1, false)).onData(fromClient, encodeText(text));
    }
}
