package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.ConnectionObserver.CloseCause;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkMonitorTest {
    private static final Sender HOST = new Sender(2, 1);

    private final FakeRecorder recorder = new FakeRecorder();
    private int trafficCount;
    private final LinkMonitor monitor =
            new LinkMonitor(HOST, recorder, Duration.ofMillis(100), Duration.ofMillis(500), () -> trafficCount++);

    @Test
    void shouldBoundAClaimByTheFirstRequestThatNamesItsWorkflow() {
        new Link(LinkKind.CLAIM)
                .sendRequest(10, "/claim/" + WorkflowIds.formatId(7))
                .sendReply(20, WorkflowIds.formatId(7))
                .sendRequest(30, "/commit/" + WorkflowIds.formatId(7));

        assertThat(recorder.events).containsExactly(createBound(7, 0));
    }

    @Test
    void shouldMoveTheBoundToAnEarlierRequestWhoseReplyNamesTheWorkflow() {
        Link poll = new Link(LinkKind.SERVICE).sendRequest(10, "/claim-next");
        new Link(LinkKind.SERVICE).sendRequest(50, "/status/" + WorkflowIds.formatId(7));
        poll.sendReply(90, WorkflowIds.formatId(7) + WorkflowIds.formatId(8));

        assertThat(recorder.events).containsExactly(createBound(7, 0), createBound(7, 80), createBound(8, 80));
    }

    @Test
    void shouldFindAnIdAtEverySplitOfTheData() {
        for (int split = 1; split < 19; split++) {
            String id = WorkflowIds.formatId(split);
            new Link(LinkKind.SERVICE).sendData(0, true, id.substring(0, split)).sendData(0, true, id.substring(split));

            assertThat(recorder.events).hasSize(split).endsWith(createBound(split, 0));
        }
    }

    @Test
    void shouldIgnoreTextThatOnlyResemblesAnId() {
        new Link(LinkKind.SERVICE).sendData(0, true, "workflow-12 34567890 workflow-9999999999 job-0000000001");

        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldCountOnlyTheHostsOwnDataAsTraffic() {
        new Link(LinkKind.SERVICE).sendData(0, false, "greeting");
        Link peer = new Link(LinkKind.INCOMING_PEER).sendData(40, true, WorkflowIds.formatId(3));
        assertThat(trafficCount).isZero();

        peer.sendData(50, false, "accepted");
        new Link(LinkKind.SERVICE).sendRequest(50, "/renew");
        assertThat(trafficCount).isEqualTo(2);
        assertThat(recorder.events).containsExactly(createBound(3, 40));
    }

    @Test
    void shouldRecordConnectionsThatAServiceClosesOrRefuses() {
        new Link(LinkKind.SERVICE).sendRequest(0, "/commit").closeConnection(1, CloseCause.SERVER);
        new Link(LinkKind.SERVICE).closeConnection(1, CloseCause.REFUSED);
        new Link(LinkKind.CLAIM).sendRequest(2, "/lock").sendReply(3, "").closeConnection(4, CloseCause.SERVER);

        assertThat(recorder.events)
                .containsExactly(
                        new ConnectionClosed(HOST, true, false),
                        new ConnectionClosed(HOST, true, false),
                        new ConnectionClosed(HOST, false, false));
    }

    @Test
    void shouldNotTakeUnansweredDataOfAnUnknownProtocolForAPendingRequest() {
        new Link(LinkKind.SERVICE).sendData(0, true, "commit 1\n").closeConnection(1, CloseCause.SERVER);

        assertThat(recorder.events).containsExactly(new ConnectionClosed(HOST, false, true));
    }

    @Test
    void shouldRecordASessionThatAServiceClosesAfterAnUnrequestedMessage() {
        new Link(LinkKind.SERVICE)
                .sendData(0, true, "open session\n")
                .sendData(1, false, "ok\n")
                .sendData(1000, false, "session timed out\n")
                .closeConnection(1001, CloseCause.SERVER);
        new Link(LinkKind.SERVICE)
                .sendData(2000, true, "heartbeat\n")
                .sendData(2200, true, "heartbeat\n")
                .sendData(3200, false, "session timed out\n")
                .closeConnection(3201, CloseCause.SERVER);

        assertThat(recorder.events)
                .filteredOn(ConnectionClosed.class::isInstance)
                .containsExactly(
                        new ConnectionClosed(HOST, false, false, true), new ConnectionClosed(HOST, false, false, true));
    }

    @Test
    void shouldNotRecordTheEndOfAConnectionAfterItsOnlyReplyHoweverLate() {
        new Link(LinkKind.SERVICE)
                .sendData(0, true, "poll queue\n")
                .sendData(5000, false, "none")
                .sendData(5001, false, "\n")
                .closeConnection(5002, CloseCause.SERVER);

        assertThat(recorder.events).noneMatch(ConnectionClosed.class::isInstance);
    }

    @Test
    void shouldRecordOnlyAnOldConnectionThatTheHostCloses() {
        new Link(LinkKind.SERVICE).closeConnection(499, CloseCause.CLIENT);
        new Link(LinkKind.SERVICE).closeConnection(3499, CloseCause.CLIENT);

        assertThat(recorder.events).containsExactly(new ConnectionClosedByHost(HOST, MILLISECONDS.toNanos(3000)));
    }

    @Test
    void shouldRecordNoOtherEndOfAConnection() {
        new Link(LinkKind.SERVICE)
                .sendData(0, true, "commit 1\n")
                .sendData(1, false, "ok")
                .closeConnection(2, CloseCause.SERVER);
        new Link(LinkKind.SERVICE).sendRequest(2, "/commit").closeConnection(3, CloseCause.CLIENT);
        new Link(LinkKind.SERVICE).sendRequest(3, "/commit").closeConnection(4, CloseCause.FAULT);
        new Link(LinkKind.INCOMING_PEER).closeConnection(900, CloseCause.SERVER);
        Link orphan = new Link(LinkKind.SERVICE).sendRequest(900, "/commit");
        monitor.stopMonitoring();
        orphan.closeConnection(901, CloseCause.SERVER);

        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldTellPromptRequestsFromLongPollsAndFromRequestsThatWereSlowOnce() {
        Link poll = new Link(LinkKind.SERVICE).sendRequest(0, "/poll");
        new Link(LinkKind.SERVICE).sendData(0, true, "watch\r\n\r\n");
        setTime(10);
        RequestProfile profile = monitor.startProfile(5);
        Link link = new Link(LinkKind.SERVICE)
                .sendRequest(20, "/renew")
                .sendReply(21, "")
                .sendRequest(30, "/scan")
                .sendReply(31, "")
                .sendRequest(40, "/scan")
                .sendReply(440, "");
        new Link(LinkKind.SERVICE).sendData(500, true, "unframed\n").sendData(501, false, "ok");
        setTime(2000);
        profile.endHold();
        poll.sendReply(2001, "").sendRequest(2002, "/poll").sendReply(2003, "");
        link.sendRequest(2004, "/commit").sendReply(2005, "");
        profile.recordProfile();

        assertThat(recorder.events)
                .endsWith(new RequestsProfiled(
                        HOST, 5, List.of("GET /commit", "GET /renew"), List.of("GET /poll", "bytes watch")));
    }

    private void setTime(long timeMs) {
        recorder.timeNs = MILLISECONDS.toNanos(timeMs);
    }

    private static WorkflowNamed createBound(int workflow, long requestAgeMs) {
        return new WorkflowNamed(workflow, HOST, MILLISECONDS.toNanos(requestAgeMs));
    }

    private final class Link {
        private final ConnectionObserver observer;
        private final Framer framer;

        Link(LinkKind kind) {
            observer = monitor.observeConnection(kind, new LinkTarget.Service("store"));
            framer = kind == LinkKind.INCOMING_PEER ? Framer.NONE : new DetectingFramer(observer);
        }

        Link sendRequest(long timeMs, String path) {
            return sendData(timeMs, true, "GET " + path + " HTTP/1.1\r\n\r\n");
        }

        Link sendReply(long timeMs, String body) {
            return sendData(timeMs, false, "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        }

        Link sendData(long timeMs, boolean fromClient, String text) {
            setTime(timeMs);
            ByteBuf data = Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII);
            observer.onData(fromClient, data);
            var _ = fromClient ? framer.readClientData(data) : framer.readServerData(data);
            return this;
        }

        void closeConnection(long timeMs, CloseCause cause) {
            setTime(timeMs);
            observer.onClosed(cause);
            framer.endRequests();
        }
    }
}
