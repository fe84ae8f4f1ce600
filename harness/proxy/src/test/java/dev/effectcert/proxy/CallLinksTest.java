package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Rejectability;
import dev.effectcert.proxy.monitor.LinkMonitor;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The connection on which a member calls a host of a cell. */
@Timeout(60)
class CallLinksTest {
    private static final Sender HOST = new Sender(0, 1);
    private static final String RESPONSE = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    private static final String RESPONSE_START = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n.\r\n";

    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final CellProxy cell = fixture.proxy.openCellProxy(3, fixture.routes::get, fixture);
    private final HostLinks links = cell.openLinks(0);
    private final LinkMonitor monitor = fixture.monitorLinks(links, HOST);
    private Socket member;
    private Socket host;

    /** Both ends dial the proxy, so that the test needs no network namespace. */
    @BeforeEach
    void openConnection() throws IOException {
        CompletableFuture<Connection> connection = new CompletableFuture<>();
        links.openPort(
                "MEMBER",
                channel -> connection.complete(
                        links.addConnection(channel, LinkKind.INCOMING_SERVICE, LinkFixture.STORE)));
        member = LinkFixture.connectLink(links, "MEMBER");
        Connection accepted = connection.join();
        links.openPort("HOST", channel -> accepted.attachServer(new ChannelSocket(channel)));
        host = LinkFixture.connectLink(links, "HOST");
    }

    @AfterEach
    void closeConnection() throws IOException {
        member.close();
        host.close();
        cell.close();
        fixture.close();
    }

    @Test
    void shouldPresentACallAsAPushAndItsResponseAsTheHostsMessage() throws IOException {
        List<Message> messages = new CopyOnWriteArrayList<>();
        cell.getInterception().setInterceptor(message -> {
            messages.add(message);
            return Decision.PASS;
        });

        forwardText(member, host, formatCall(7));
        forwardText(host, member, RESPONSE);

        assertThat(messages)
                .extracting(Message::kind, Message::shape, Message::target, Message::isCall, Message::rejectability)
                .containsExactly(
                        tuple(Message.Kind.PUSH, "POST /run", "store", true, Rejectability.NEVER),
                        tuple(Message.Kind.REQUEST, "POST /run", "store", true, Rejectability.NEVER));
        assertThat(fixture.listEvents(HostCalled.class))
                .containsExactly(new HostCalled(HOST, LinkFixture.STORE.toNodeId()));
    }

    @Test
    void shouldRecordOnlyTheCallThatWasUnfinishedAtTheEnd() throws IOException {
        forwardText(member, host, formatCall(7));
        forwardText(host, member, RESPONSE);
        forwardText(member, host, formatCall(8));
        forwardText(host, member, RESPONSE_START);

        closeMember();

        assertThat(fixture.listEvents(CallsInterrupted.class))
                .singleElement()
                .satisfies(end -> assertThat(end.callAgesNs()).containsOnlyKeys(8));
        assertThat(fixture.listEvents(ConnectionEnded.class))
                .extracting(ConnectionEnded::initiator, ConnectionEnded::requestState)
                .containsExactly(tuple(Initiator.TARGET, RequestState.PENDING));
    }

    @Test
    void shouldNotRecordTheEndOfAConnectionWithoutACall() throws IOException {
        forwardText(member, host, formatCall(7));
        forwardText(host, member, RESPONSE);

        closeMember();

        assertThat(fixture.events)
                .noneMatch(event -> event instanceof ConnectionEnded || event instanceof CallsInterrupted);
    }

    @Test
    void shouldRecordACallWhoseResponseAPartitionHeld() throws IOException {
        CompletableFuture<Void> hold = new CompletableFuture<>();
        links.startPartition(Set.of(Flow.TO_SERVICES), () -> hold.complete(null))
                .join();
        forwardText(member, host, formatCall(7));
        host.getOutputStream().write(RESPONSE.getBytes(StandardCharsets.US_ASCII));
        hold.join();

        closeMember();

        assertThat(fixture.listEvents(CallsInterrupted.class))
                .singleElement()
                .satisfies(end -> assertThat(end.callAgesNs()).containsOnlyKeys(7));
    }

    @Test
    void shouldNotTakeASlowStepForASlowService() throws IOException {
        forwardText(member, host, formatCall(7));
        fixture.clockOffsetNs.set(TimeUnit.MINUTES.toNanos(1));

        monitor.recordOpenWaits();

        assertThat(fixture.listEvents(ServiceDelayed.class)).isEmpty();
    }

    /** The proxy reports an end before it forwards it. */
    private void closeMember() throws IOException {
        member.close();
        LinkFixture.assertClosedByProxy(host);
    }

    private static String formatCall(int workflow) {
        String body = "workflow-%010d".formatted(workflow);
        return "POST /run HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static void forwardText(Socket source, Socket destination, String text) throws IOException {
        source.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
        assertThat(destination.getInputStream().readNBytes(text.length()))
                .asString(StandardCharsets.US_ASCII)
                .isEqualTo(text);
    }
}
