package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Rejectability;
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
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rejects each request that contains {@link #REJECTED}, and compares the bytes that the client and the server get. */
@Timeout(120)
class RejectionTest {
    private static final String REJECTED = "FAIL";
    private static final String BUSY =
            "BUSY Redis is busy running a script. You can only call SCRIPT KILL or SHUTDOWN NOSAVE.\r\n";
    private static final String MARKER = "effectcert_rejected_request";
    private static final String SERVER_ERROR = encodeMessage('E', "SERROR\0C42703\0M\"" + MARKER + "\"\0\0");
    private static final String DEADLOCK = encodeMessage('E', "SERROR\0VERROR\0C40P01\0Mdeadlock detected\0\0");
    private static final String SERIALIZATION_FAILURE = encodeMessage(
            'E',
            "SERROR\0VERROR\0C40001\0Mcould not serialize access due to read/write dependencies among transactions\0\0");
    private static final String EXECUTE = encodeMessage('E', "\0\0\0\0\0");
    private static final String FAILING_EXECUTE = encodeMessage('E', MARKER + "\0\0\0\0\0");
    private static final String SYNC = encodeMessage('S', "");
    private static final String BOUND = encodeMessage('1', "") + encodeMessage('2', "");
    private static final String IDLE = encodeMessage('Z', "I");
    private static final String ABORTED = encodeMessage('Z', "E");

    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final CellProxy cell = fixture.proxy.openCellProxy(3, fixture.routes::get, fixture);
    private final HostLinks links = cell.openLinks(2);
    private final List<Message> requests = new CopyOnWriteArrayList<>();

    private ServerSocket listener;
    private Socket client;
    private Socket server;

    @BeforeEach
    void openConnection() throws IOException {
        listener = new ServerSocket(0, 50, NetUtil.LOCALHOST4);
        fixture.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
        fixture.monitorLinks(links, new Sender(2, 1));
        cell.getInterception().setInterceptor(message -> {
            if (message.kind() == Message.Kind.REQUEST) {
                requests.add(message);
            }
            return message.containsText(REJECTED) ? Decision.REJECT : Decision.PASS;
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
    void shouldKeepTheOrderOfARedisPipeline() throws IOException {
        writeText(client, encodeCommands("GET", REJECTED, "SET"));
        expectText(server, encodeCommands("GET"));
        writeText(server, "$5\r\nfi");
        expectText(client, "$5\r\nfi");
        writeText(server, "rst\r\n");
        expectText(server, encodeCommands("SET"));
        writeText(server, "+OK\r\n");

        expectText(client, "rst\r\n-" + BUSY + "+OK\r\n");
        assertThat(listRejections()).containsExactly("BUSY");
    }

    @Test
    void shouldDiscardARedisTransaction() throws IOException {
        writeText(client, encodeCommands("MULTI", REJECTED, "EXEC", "GET"));
        expectText(server, encodeCommands("MULTI", REJECTED));
        writeText(server, "+OK\r\n+QUEUED\r\n");
        expectText(server, encodeCommands("DISCARD"));
        writeText(server, ">1\r\n+push\r\n+OK\r\n");
        expectText(server, encodeCommands("GET"));

        expectText(client, "+OK\r\n+QUEUED\r\n>1\r\n+push\r\n-EXECABORT Transaction discarded because of: " + BUSY);
        assertThat(listRejections()).containsExactly("EXECABORT");
    }

    @Test
    void shouldForwardARequestWhoseStartTheServerHas() throws IOException {
        writeText(client, "*1\r\n$4\r\nFA");
        expectText(server, "*1\r\n$4\r\nFA");
        writeText(client, "IL\r\n");

        expectText(server, "IL\r\n");
        assertThat(requests).extracting(Message::rejectability).containsExactly(Rejectability.PARTLY_FORWARDED);
    }

    @Test
    void shouldEndTheConnectionOfARejectionWhoseServerCloses() throws IOException {
        writeText(client, encodeCommands("GET", REJECTED));
        client.shutdownOutput();
        expectText(server, encodeCommands("GET"));
        server.shutdownOutput();

        assertThat(client.getInputStream().readAllBytes()).isEmpty();
        assertThat(server.getInputStream().readAllBytes()).isEmpty();
        assertThat(listRejections()).isEmpty();
    }

    @Test
    void shouldAbortAPostgresPipelineAtItsFirstStatementAfterBegin() throws IOException {
        startPostgres();
        String begin = encodeBind("BEGIN") + EXECUTE;
        String rest = encodeBind("COMMIT") + EXECUTE + SYNC;
        writeText(client, begin + encodeBind("UPDATE FAIL") + EXECUTE + rest);
        expectText(server, begin + encodeBind("UPDATE FAIL") + FAILING_EXECUTE + rest);
        String results = BOUND + encodeMessage('C', "BEGIN\0") + BOUND;
        for (char character : (results + SERVER_ERROR + ABORTED).toCharArray()) {
            writeText(server, String.valueOf(character));
        }

        expectText(client, results + DEADLOCK + ABORTED);
        assertThat(listRejections()).containsExactly("40P01");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRollBackARejectedCommit(boolean isSimple) throws IOException {
        startPostgres();
        writeText(client, encodeQuery("BEGIN"));
        expectText(server, encodeQuery("BEGIN"));
        writeText(server, encodeMessage('Z', "T"));
        expectText(client, encodeMessage('Z', "T"));
        String commit = "COMMIT /* FAIL */";
        String rollback = encodeMessage('P', MARKER + "\0ROLLBACK\0\0\0")
                + encodeMessage('B', "\0" + MARKER + "\0".repeat(7))
                + EXECUTE
                + encodeMessage('C', "S" + MARKER + "\0");
        writeText(client, isSimple ? encodeQuery(commit) : encodeBind(commit) + EXECUTE + SYNC);
        expectText(
                server,
                isSimple
                        ? encodeQuery("ROLLBACK; SELECT " + MARKER + "; " + commit)
                        : encodeBind(commit) + rollback + FAILING_EXECUTE + SYNC);
        String tag = encodeMessage('C', "ROLLBACK\0");
        writeText(server, (isSimple ? tag : BOUND + BOUND + tag + encodeMessage('3', "")) + SERVER_ERROR + IDLE);

        expectText(client, (isSimple ? "" : BOUND) + SERIALIZATION_FAILURE + IDLE);
        assertThat(listRejections()).containsExactly("40001");
    }

    @Test
    void shouldRejectAPostgresRequestThatEndsInAFlush() throws IOException {
        startPostgres();
        String flush = encodeMessage('H', "");
        writeText(client, encodeBind("SELECT FAIL") + EXECUTE + flush + SYNC);
        expectText(server, encodeBind("SELECT FAIL") + FAILING_EXECUTE + flush);
        writeText(server, BOUND + SERVER_ERROR);
        expectText(server, SYNC);
        writeText(server, IDLE);

        expectText(client, BOUND + DEADLOCK + IDLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN -- FAIL",
                "ROLLBACK /* FAIL */;",
                "begin; set local x = 'FAIL; SELECT'",
                "COMMIT /* FAIL, outside a transaction */",
                "SET x = $$; FAIL$$; SELECT 1",
                "SET x = E'\\'; FAIL'; SELECT 1",
                "/* /* */ FAIL */ BEGIN",
                "PREPARE TRANSACTION 'FAIL'",
                "COPY t FROM 'FAIL'; SELECT 1"
            })
    void shouldNeverRejectARequestThatCannotFailOrIsNotUnderstood(String statement) throws IOException {
        startPostgres();
        writeText(client, encodeQuery(statement));

        expectText(server, encodeQuery(statement));
        assertThat(requests).extracting(Message::rejectability).containsExactly(Rejectability.NEVER);
    }

    @Test
    void shouldAnswerAPipelinedHttpRequestAfterTheLastChunkBeforeIt() throws IOException {
        String poll = "GET /poll HTTP/1.1\r\n\r\n";
        String head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n";
        writeText(client, poll + "POST /done HTTP/1.1\r\nContent-Length: 4\r\n\r\nFAIL" + poll);
        expectText(server, poll);
        writeText(server, head);
        expectText(client, head);
        writeText(server, "0\r\n\r\n");

        expectText(client, "0\r\n\r\nHTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n");
        expectText(server, poll);
        assertThat(listRejections()).containsExactly("HTTP 503");
    }

    @Test
    void shouldEndTheConnectionAfterAResponseThatSaysSo() throws IOException {
        writeText(client, "GET /FAIL HTTP/1.1\r\nConnection: close\r\n\r\nGET /later HTTP/1.1\r\n\r\n");

        assertThat(client.getInputStream()).asString(StandardCharsets.US_ASCII).endsWith("Connection: close\r\n\r\n");
        client.close();
        assertThat(server.getInputStream().readAllBytes()).isEmpty();
        assertThat(listRejections()).containsExactly("HTTP 503");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WATCH", "SENTINEL", "EXEC"})
    void shouldNeverRejectARedisCommandWhoseErrorWouldLeaveAnotherState(String name) throws IOException {
        String command = "*2\r\n$%s\r\n%s\r\n$4\r\nFAIL\r\n".formatted(name.length(), name);
        writeText(client, command);

        expectText(server, command);
        assertThat(requests).extracting(Message::rejectability).containsExactly(Rejectability.NEVER);
    }

    /** The rejected bodies exceed the connection's window, and later headers refer to the HPACK entries of rejected ones. */
    @ParameterizedTest
    @CsvSource({"text/plain, 503 null, HTTP 503", "application/grpc, 200 14, gRPC 14"})
    void shouldHideRejectedStreamsFromAnHttp2Server(String contentType, String expectedStatus, String expectedCode) {
        Vertx vertx = VertxRuntime.createVertx(1);
        try {
            List<String> servedTags = new CopyOnWriteArrayList<>();
            int port = vertx.createHttpServer()
                    .requestHandler(request -> {
                        servedTags.add(request.getHeader("tag"));
                        request.body().onSuccess(_ -> request.response().end());
                    })
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort();
            fixture.routes.put(LinkFixture.STORE, new Route.Local(port));
            HttpClient http = vertx.createHttpClient(new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false));

            List<String> expectedTags = new ArrayList<>();
            while (listRejections().size() < 10) {
                String tag = "tag-" + requests.size();
                String status = postMessage(http, contentType, tag, REJECTED).await();
                // A busy machine can delay the body until the proxy has forwarded the headers.
                if (requests.getLast().rejectability() == Rejectability.REJECTABLE) {
                    assertThat(status).isEqualTo(expectedStatus);
                } else {
                    expectedTags.add(tag);
                }
                assertThat(postMessage(http, contentType, tag, "PASS").await()).isEqualTo("200 null");
                expectedTags.add(tag);
            }

            await().until(() -> servedTags.equals(expectedTags));
            assertThat(listRejections()).containsOnly(expectedCode);
            assertThat(requests.stream().map(Message::connectionId).distinct()).hasSize(1);
            http.close().await();
        } finally {
            vertx.close().await();
        }
    }

    private Future<String> postMessage(HttpClient http, String contentType, String tag, String word) {
        // The header of a gRPC message of 0x2800 bytes.
        String body = "\0\0\0\50\0" + word.repeat(0x2800 / word.length());
        int port = Integer.parseInt(links.getEnvironment().get(LinkFixture.SERVICE_PORT));
        return http.request(HttpMethod.POST, port, "127.0.0.1", "/jobs")
                .compose(request -> request.putHeader("content-type", contentType)
                        .putHeader("tag", tag)
                        .send(body))
                .map(response -> response.statusCode() + " " + response.getHeader("grpc-status"));
    }

    private void startPostgres() throws IOException {
        String startup = "\0\0\0\20\0\3\0\0user\0u\0\0";
        writeText(client, startup);
        expectText(server, startup);
        writeText(server, IDLE);
        expectText(client, IDLE);
    }

    private List<String> listRejections() {
        return fixture.listEvents(RequestRejected.class).stream()
                .map(rejection -> rejection.reply().code())
                .toList();
    }

    private static String encodeCommands(String... names) {
        StringBuilder text = new StringBuilder();
        for (String name : names) {
            text.append("*1\r\n$%s\r\n%s\r\n".formatted(name.length(), name));
        }
        return text.toString();
    }

    private static String encodeQuery(String statement) {
        return encodeMessage('Q', statement + "\0");
    }

    /** Returns the Parse and the Bind of an unnamed statement. */
    private static String encodeBind(String statement) {
        return encodeMessage('P', "\0" + statement + "\0\0\0") + encodeMessage('B', "\0".repeat(8));
    }

    private static String encodeMessage(char type, String body) {
        return type + "\0\0\0" + (char) (Integer.BYTES + body.length()) + body;
    }

    private static void writeText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static void expectText(Socket socket, String expected) throws IOException {
        assertThat(new String(socket.getInputStream().readNBytes(expected.length()), StandardCharsets.ISO_8859_1))
                .isEqualTo(expected);
    }
}
