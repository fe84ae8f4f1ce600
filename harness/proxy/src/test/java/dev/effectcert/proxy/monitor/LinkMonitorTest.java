package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.proxy.ConnectionObserver;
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
    private final LinkMonitor monitor = new LinkMonitor(
            HOST,
            recorder,
            Duration.ofMillis(100),
            Duration.ofMillis(500),
            /* hasConnectionOwnership= */ false,
            () -> trafficCount++);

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
            this(kind, new LinkTarget.Service("store"));
        }

        Link(LinkKind kind, LinkTarget target) {
            observer = monitor.observeConnection(kind, target);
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
            ByteBuf data = Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1);
            observer.onData(fromClient, data);
            var _ = fromClient ? framer.readClientData(data) : framer.readServerData(data);
            return this;
        }
    }
}
