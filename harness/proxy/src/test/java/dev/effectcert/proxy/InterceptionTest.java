package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.framing.CloseNotice;
import dev.effectcert.proxy.message.Interception;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.Message.Kind;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Protocol;
import dev.effectcert.proxy.message.ReleasedMessage;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.NetUtil;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds and drops messages on the real connections of a cell. */
@Timeout(60)
class InterceptionTest {
    private static final String CLAIM = "*2\r\n$5\r\nCLAIM\r\n$4\r\nwf-7\r\n";
    private static final String RENEW = "*1\r\n$5\r\nRENEW\r\n";

    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final CellProxy cell = fixture.proxy.openCellProxy(3, fixture.routes::get, fixture);
    private final HostLinks links = cell.openLinks(2);
    private final Interception interception = cell.getInterception();
    private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    private final BlockingQueue<ConnectionEnd> ends = new LinkedBlockingQueue<>();
    private ServerSocket listener;
    private Socket client;
    private Socket server;

    @BeforeEach
    void openConnection() throws IOException {
        listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4);
        fixture.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
        links.setObserver((_, _) -> new ConnectionObserver() {
            @Override
            public void onEnded(ConnectionEnd end) {
                ends.add(end);
            }
        });
        client = LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
        server = listener.accept();
    }

    @AfterEach
    void closeConnection() throws IOException {
        client.close();
        server.close();
        listener.close();
        fixture.close();
        cell.close();
    }

    @Test
    void shouldHoldARequestWithTheMessagesAndTheEndBehindIt() throws Exception {
        applyDecision(Decision.HOLD, message -> message.containsText("wf-7"));
        writeText(client, RENEW + CLAIM + RENEW);
        client.shutdownOutput();
        expectText(server, RENEW);
        assertThat(ends.take().cause()).isEqualTo(ConnectionEnd.Cause.CLIENT);

        List<Message> arrived = List.copyOf(messages);
        assertThat(arrived).extracting(Message::isBlocked).containsExactly(false, false, true);
        assertThat(arrived)
                .allMatch(message -> message.host() == 2 && message.target().equals("store"));
        assertThat(server.getInputStream().available()).isZero();

        assertThat(interception.releaseMessages(arrived).join())
                .containsExactly(new ReleasedMessage(arrived.get(1), 1, false));
        assertThat(server.getInputStream().readAllBytes()).asString().isEqualTo(CLAIM + RENEW);
    }

    @Test
    void shouldNotTakeTheEndBehindAHeldReplyForABrokenConnection() throws Exception {
        String request = "GET /claim HTTP/1.1\r\nConnection: close\r\n\r\n";
        String response = "HTTP/1.1 204 No Content\r\n\r\n";
        applyDecision(Decision.HOLD, message -> message.kind() == Kind.REPLY);
        writeText(client, request);
        expectText(server, request);
        writeText(server, response);
        server.close();
        assertThat(ends.take().notice()).isEqualTo(CloseNotice.BY_CLIENT);

        assertThat(interception.releaseAllMessages().join()).singleElement().matches(ReleasedMessage::isConnectionOpen);
        expectText(client, response);
    }

    @Test
    void shouldKeepTheOrderOfRepliesThatAreReleasedInReverse() throws Exception {
        applyDecision(Decision.HOLD, message -> message.kind() == Kind.REPLY);
        writeText(client, CLAIM + RENEW);
        expectText(server, CLAIM + RENEW);
        Message claim = messages.take();
        messages.clear();
        writeText(server, ":1\r\n:0\r\n");
        assertThat(messages.take().exchangeId()).isEqualTo(claim.exchangeId());

        interception.releaseMessages(List.of(messages.take())).join();
        assertThat(client.getInputStream().available()).isZero();

        assertThat(interception.releaseAllMessages().join()).singleElement().matches(ReleasedMessage::isConnectionOpen);
        expectText(client, ":1\r\n:0\r\n");
    }

    @Test
    void shouldDropAReplyAndResetBothEnds() throws Exception {
        applyDecision(Decision.RESET, message -> message.kind() == Kind.REPLY);
        writeText(client, CLAIM);
        expectText(server, CLAIM);
        writeText(server, ":1\r\n");

        expectReset();
        assertThat(ends.take().hasLostMessage()).isTrue();
    }

    @Test
    void shouldDropHeldMessagesAndResetTheirConnectionOnce() throws Exception {
        applyDecision(Decision.HOLD, _ -> true);
        writeText(client, CLAIM + CLAIM);
        List<Message> held = List.of(messages.take(), messages.take());

        assertThat(interception.dropMessages(held).join()).isOne();

        expectReset();
        assertThat(ends.take().hasLostMessage()).isTrue();
        assertThat(interception.dropMessages(held).join()).isZero();
        assertThat(interception.releaseMessages(held).join()).hasSize(2).noneMatch(ReleasedMessage::isConnectionOpen);
    }

    @Test
    void shouldDiscardAHeldRequestWhenTheConnectionsOfItsHostAreReset() throws Exception {
        applyDecision(Decision.HOLD, _ -> true);
        writeText(client, CLAIM);
        Message held = messages.take();

        assertThat(links.resetConnections().join()).isOne();

        assertThat(interception.releaseAllMessages().join()).containsExactly(new ReleasedMessage(held, 0, false));
        expectReset();
        assertThat(links.resetConnections().join()).isZero();
    }

    @Test
    void shouldForwardAnIncompleteRequestWhoseSenderWaitsAndHoldItsEnd() throws Exception {
        applyDecision(Decision.HOLD, _ -> true);
        String head = "POST /jobs/wf-7 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
        writeText(client, head);
        expectText(server, head);
        writeText(server, "HTTP/1.1 100 Continue\r\n\r\n");
        expectText(client, "HTTP/1.1 100 Continue\r\n\r\n");
        writeText(client, "{}");

        assertThat(messages.take().containsText("wf-7")).isTrue();
        assertThat(interception.releaseAllMessages().join()).hasSize(1);
        expectText(server, "{}");
    }

    @Test
    void shouldForwardMalformedTrafficUnchanged() throws Exception {
        applyDecision(Decision.PASS, _ -> true);
        writeText(client, RENEW + "?malformed\r\n");

        expectText(server, RENEW + "?malformed\r\n");
        assertThat(messages).extracting(Message::protocol).containsExactly(Protocol.RESP, Protocol.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"QUIT, BY_CLIENT", "PING, NONE"})
    void shouldReportWhetherTheServerAnnouncedItsClose(String command, CloseNotice expected) throws Exception {
        String request = "*1\r\n$4\r\n" + command + "\r\n";
        writeText(client, request);
        expectText(server, request);
        writeText(server, "+OK\r\n");
        server.close();

        assertThat(ends.take().notice()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"keep-alive, close, BY_SERVER", "close, close, BY_CLIENT", "keep-alive, keep-alive, NONE"})
    void shouldReportWhetherTheServerToldTheClientToClose(
            String requestOption, String responseOption, CloseNotice expected) throws Exception {
        String request = "GET /ping HTTP/1.1\r\nConnection: " + requestOption + "\r\n\r\n";
        String response = "HTTP/1.1 204 No Content\r\nConnection: " + responseOption + "\r\n\r\n";
        writeText(client, request);
        expectText(server, request);
        writeText(server, response);
        expectText(client, response);
        client.close();

        assertThat(ends.take().notice()).isEqualTo(expected);
    }

    @Test
    void shouldCloseOnlyItsOwnSockets() throws Exception {
        cell.close();

        LinkFixture.assertClosedByProxy(client);
        assertThat(ends).isEmpty();
        try (Socket otherClient = LinkFixture.connectLink(fixture.proxy.openLinks(0), LinkFixture.SERVICE_PORT);
                Socket otherServer = listener.accept()) {
            writeText(otherClient, RENEW);
            expectText(otherServer, RENEW);
        }
    }

    /** The second response would refer to the HPACK entry that the held one adds. */
    @ParameterizedTest
    @CsvSource({"REQUEST", "REPLY"})
    void shouldHoldOnlyOneStreamOfAnHttp2Connection(Kind heldKind) throws Exception {
        Vertx vertx = VertxRuntime.createVertx(1);
        try {
            int port = vertx.createHttpServer()
                    .requestHandler(request -> request.body()
                            .onSuccess(body -> request.response()
                                    .putTrailer("result", "stored")
                                    .end(body)))
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort();
            fixture.routes.put(LinkFixture.STORE, new Route.Local(port));
            HttpClient http = vertx.createHttpClient(new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false));
            Predicate<Message> isHeld = message -> message.kind() == heldKind && message.containsText("wf-7");
            applyDecision(Decision.HOLD, isHeld);

            Future<String> heldCall = postText(http, "wf-7");
            await().until(() -> messages.stream().anyMatch(isHeld));
            assertThat(postText(http, "wf-8").await()).isEqualTo("wf-8 stored");
            assertThat(heldCall.isComplete()).isFalse();

            assertThat(interception.releaseAllMessages().join())
                    .extracting(ReleasedMessage::blockedMessageCount)
                    .containsExactly(0);
            assertThat(heldCall.await()).isEqualTo("wf-7 stored");
            assertThat(messages.stream().map(Message::connectionId).distinct()).hasSize(1);
            http.close().await();
        } finally {
            vertx.close().await();
        }
    }

    private Future<String> postText(HttpClient http, String text) {
        return http.request(
                        HttpMethod.POST,
                        Integer.parseInt(links.getEnvironment().get(LinkFixture.SERVICE_PORT)),
                        "127.0.0.1",
                        "/jobs")
                .compose(request -> request.send(text)
                        .compose(response -> response.body().map(body -> body + " " + response.getTrailer("result"))));
    }

    private void applyDecision(Decision decision, Predicate<Message> condition) {
        interception.setInterceptor(message -> {
            messages.add(message);
            return condition.test(message) ? decision : Decision.PASS;
        });
    }

    private void expectReset() {
        assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
        assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketException.class);
        assertThat(ends).map(ConnectionEnd::cause).containsExactly(ConnectionEnd.Cause.FAULT);
    }

    private static void writeText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }

    private static void expectText(Socket socket, String expected) throws IOException {
        assertThat(socket.getInputStream().readNBytes(expected.length()))
                .asString()
                .isEqualTo(expected);
    }
}
