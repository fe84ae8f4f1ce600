package dev.effectcert.proxy;

import static dev.effectcert.evidence.event.LinkEvent.Initiator.ANNOUNCEMENT;
import static dev.effectcert.evidence.event.LinkEvent.Initiator.HARNESS;
import static dev.effectcert.evidence.event.LinkEvent.Initiator.HOST;
import static dev.effectcert.evidence.event.LinkEvent.Initiator.TARGET;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.IDLE;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.monitor.LinkMonitor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends each protocol's bytes through a connection, and checks the record of its end. */
class ConnectionEndTest {
    private static final Sender SENDER = new Sender(2, 1);
    private static final String STARTUP = "\0\0\0\20\0\3\0\0user\0u\0\0";
    private static final String READY = encodePostgres('Z', "I");
    private static final String FATAL = encodePostgres('E', "SFATAL\0VFATAL\0C53300\0Mtoo many clients\0\0");
    private static final String HTTP_REQUEST = "GET /commit HTTP/1.1\r\n\r\n";
    private static final String HTTP2_REQUEST = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\2\1\5\0\0\0\1\202\204";
    private static final String AMQP_CLOSE = "\1\0\0\0\0\0\4\0\12\0\62\316";

    private final FakeRecorder recorder = new FakeRecorder();
    private LinkMonitor monitor = createMonitor(/* hasConnectionOwnership= */ false);

    enum Side {
        CLIENT,
        SERVER
    }

    @ParameterizedTest
    @EnumSource
    void shouldKeepARequestPendingThatAFatalErrorAnswers(Side first) {
        openPostgres()
                .sendRequest(encodePostgres('Q', "COMMIT\0"))
                .sendReply(FATAL)
                .closeSide(first);

        assertThat(listEnds())
                .containsExactly(new ConnectionEnded(
                        SENDER, NodeId.ofMember("store", 0), false, TARGET, PENDING, "COMMIT", 1_000_000_000));
    }

    @ParameterizedTest
    @EnumSource
    void shouldKeepTheErrorOfEachProtocolPendingWhicheverSideClosesFirst(Side first) {
        String mongoCommand = encodeMongo(7, 0, "\0\0\0\0\0\21\0\0\0\2find\0\2\0\0\0j\0\0");
        List<Link> links = List.of(
                openPostgres()
                        .sendRequest(encodePostgres('P', "\0COMMIT\0\0\0") + encodePostgres('H', ""))
                        .sendReply(FATAL)
                        .sendRequest(encodePostgres('X', "")),
                openPostgres()
                        .sendRequest(encodePostgres('Q', "COMMIT\0"))
                        .sendReply(encodePostgres('E', "SERROR\0C08P01\0Mserver conn crashed?\0\0")),
                openMysql().sendRequest(encodeMysql(0, "\3COMMIT")).sendReply(encodeMysql(1, "\377\35\4#08S01down")),
                openMysql().sendRequest(encodeMysql(0, "\3COMMIT")).sendReply(encodeMysql(1, "\377\207\7#70100killed")),
                new Link().sendRequest("*1\r\n$4\r\nEXEC\r\n").sendReply("-ERR Protocol error: too big\r\n"),
                new Link().sendRequest(mongoCommand).sendReply(encodeMongo(8, 7, "\0\0\0\0\0\20code\0\133\0\0\0\0")),
                new Link().sendRequest(HTTP_REQUEST).sendReply(encodeHttp(503, "close")),
                new Link().sendRequest(HTTP2_REQUEST).sendReply(encodeGoAway(0, 0)),
                new Link().sendRequest(HTTP2_REQUEST).sendReply(encodeGoAway(1, 2)),
                new Link().sendRequest(HTTP2_REQUEST).sendReply(encodeGoAway(1, 0) + "\0\0\4\3\0\0\0\0\1\0\0\0\10"),
                new Link()
                        .sendRequest("AMQP\0\0\11\1\1\0\1\0\0\0\4\0\132\0\24\316")
                        .sendReply(AMQP_CLOSE));

        for (Link link : links) {
            link.closeSide(first);
            assertEnd(TARGET, PENDING);
        }
    }

    @ParameterizedTest
    @EnumSource
    void shouldRecordARefusedLoginOfEachProtocol(Side first) {
        List<Link> links = List.of(
                new Link().sendRequest(STARTUP).sendReply(FATAL),
                new Link().sendReply(encodeMysql(0, "\377\20\4Too many connections")),
                greetMysql().sendReply(encodeMysql(2, "\377\263\4#42000max_user_connections")),
                new Link().sendReply("-ERR max number of clients reached\r\n"),
                new Link().sendRequest("*1\r\n$4\r\nPING\r\n").sendReply("-ERR max number of clients reached\r\n"),
                new Link().sendRequest("AMQP\0\0\11\1").sendReply(AMQP_CLOSE));

        for (Link link : links) {
            link.closeSide(first);
            assertEnd(TARGET, PENDING);
        }
    }

    @Test
    void shouldRecordAConnectionThatIsRefusedOrClosedBeforeAnyData() {
        new Link().connection.refuseClient();
        assertEnd(TARGET, PENDING);

        new Link().closeSide(Side.SERVER);
        assertEnd(TARGET, PENDING);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRecordAnErrorThatEndsAnIdleConnection(Side first) {
        openPostgres().sendReply(FATAL).closeSide(first);

        assertEnd(TARGET, IDLE);
    }

    @Test
    void shouldNotTakeAnOrdinaryErrorForTheEnd() {
        openPostgres()
                .sendRequest(encodePostgres('Q', "INSERT\0"))
                .sendReply(encodePostgres('E', "SERROR\0VERROR\0C23505\0MFATAL\0\0"))
                .closeSide(Side.CLIENT);
        openPostgres()
                .sendRequest(encodePostgres('Q', "SELECT remote\0"))
                .sendReply(encodePostgres('E', "SERROR\0VERROR\0C08001\0\0") + READY)
                .closeSide(Side.CLIENT);
        openMysql()
                .sendRequest(encodeMysql(0, "\3INSERT"))
                .sendReply(encodeMysql(1, "\377\46\4#23000duplicate"))
                .closeSide(Side.CLIENT);
        new Link().sendRequest(HTTP_REQUEST).sendReply(encodeHttp(409, "close")).closeSide(Side.SERVER);

        assertThat(listEnds()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotRecordARequestThatGetsNoReplyByDesign(Side first) {
        monitor = createMonitor(/* hasConnectionOwnership= */ true);
        String cancelRequest = "\0\0\0\20\4\322\26\56pid_key_";
        new Link().sendRequest(cancelRequest).advanceClock().closeSide(first);
        new Link()
                .sendRequest("\0\0\0\10\4\322\26\57")
                .sendReply("N")
                .sendRequest(cancelRequest)
                .advanceClock()
                .closeSide(first);

        assertThat(listEnds()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void shouldAttributeAnEndThatTheHostAnnouncedToTheHost(Side first) {
        Consumer<Consumer<Link>> forEachLink = action -> List.of(
                        openPostgres().sendRequest(encodePostgres('X', "")),
                        openMysql().sendRequest(encodeMysql(0, "\1")),
                        new Link()
                                .sendRequest("*1\r\n$4\r\nQUIT\r\n*1\r\n$4\r\nPING\r\n")
                                .sendReply("+OK\r\n"),
                        new Link().sendRequest("AMQP\0\0\11\1\1\0\1\0\0\0\4\0\132\0\24\316" + AMQP_CLOSE))
                .forEach(link -> action.accept(link.advanceClock()));
        forEachLink.accept(link -> link.closeSide(first));
        assertThat(listEnds()).isEmpty();

        monitor = createMonitor(/* hasConnectionOwnership= */ true);
        forEachLink.accept(link -> {
            link.closeSide(first);
            assertEnd(HOST, IDLE);
        });
    }

    @ParameterizedTest
    @EnumSource
    void shouldRecordAnAnnouncementOnlyOfASessionUnderConnectionOwnership(Side first) {
        openHttp().sendRequest(HTTP_REQUEST).sendReply(encodeHttp(200, "close")).closeSide(first);
        monitor = createMonitor(/* hasConnectionOwnership= */ true);
        new Link()
                .sendRequest(HTTP_REQUEST)
                .advanceClock()
                .sendReply(encodeHttp(200, "close"))
                .closeSide(first);
        assertThat(listEnds()).isEmpty();

        openHttp().sendRequest(HTTP_REQUEST).sendReply(encodeHttp(200, "close")).closeSide(first);
        assertEnd(ANNOUNCEMENT, IDLE);
        new Link()
                .sendRequest(HTTP_REQUEST)
                .sendReply("HTTP/1.1 200 OK\r\n\r\ngranted")
                .advanceClock()
                .closeSide(first);
        assertEnd(ANNOUNCEMENT, IDLE);
    }

    @Test
    void shouldNotTakeAKafkaMetadataRequestForAPostgresStartup() {
        new Link()
                .sendRequest("\0\0\0\22\0\3\0\1\0\0\0\7\0\4user\0\0\0\0")
                .sendReply("\0\0\0\10\0\0\0\7\0\0\0\0")
                .advanceClock()
                .closeSide(Side.SERVER);

        assertThat(listEnds()).singleElement().matches(end -> end.request().startsWith("bytes"));
        assertEnd(TARGET, IDLE);
    }

    @ParameterizedTest
    @EnumSource
    void shouldTakeAnyUnframedMessageBeforeTheEndOfASessionForAPossibleError(Side first) {
        openUnframed().sendRequest("commit 1\n").sendReply("shutting down\n").closeSide(first);
        assertEnd(TARGET, UNKNOWN);

        openUnframed().sendReply("session expired\n").closeSide(first);
        assertEnd(TARGET, IDLE);
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotRecordTheEndOfAnUnframedConnectionForOneOperation(Side first) {
        new Link()
                .sendRequest("poll queue\n")
                .advanceClock()
                .sendReply("none\n")
                .closeSide(first);
        new Link()
                .sendRequest("hello store\n")
                .sendReply("ok\n")
                .sendRequest("commit 1\n")
                .sendReply("ok\n")
                .closeSide(first);

        assertThat(listEnds()).isEmpty();
    }

    @Test
    void shouldNotTakeUnansweredUnframedDataForAPendingRequest() {
        new Link().sendRequest("commit 1\n").closeSide(Side.SERVER);
        assertEnd(TARGET, UNKNOWN);

        openUnframed().sendRequest("heartbeat\n").closeSide(Side.SERVER);
        assertEnd(TARGET, UNKNOWN);
    }

    @Test
    void shouldRecordEveryResetWithWhetherItLostAMessage() {
        openHttp().connection.resetSockets();
        assertEnd(HARNESS, IDLE);

        Link dropped = openHttp();
        dropped.connection.noteDroppedMessage();
        dropped.connection.resetSockets();
        assertEnd(HARNESS, PENDING);

        Link held = openHttp().sendRequest(HTTP_REQUEST);
        held.isHeld = true;
        held.sendReply(encodeHttp(200, "keep-alive")).connection.resetSockets();
        assertEnd(HARNESS, PENDING);
    }

    @Test
    void shouldRecordOneReopeningForEachReset() {
        openHttp().closeSide(Side.SERVER);
        openHttp().connection.resetSockets();
        openHttp();
        openHttp();

        assertThat(recorder.events)
                .filteredOn(ConnectionReopened.class::isInstance)
                .containsExactly(new ConnectionReopened(SENDER, NodeId.ofMember("store", 0)));
    }

    @Test
    void shouldNotRecordAnEndAfterTheExitOfTheHost() {
        Link link = openHttp();
        monitor.stopMonitoring();
        link.closeSide(Side.SERVER);

        assertThat(listEnds()).isEmpty();
    }

    /** Also clears the records. */
    private void assertEnd(Initiator initiator, RequestState state) {
        assertThat(listEnds())
                .extracting(ConnectionEnded::initiator, ConnectionEnded::requestState)
                .containsExactly(tuple(initiator, state));
        recorder.events.clear();
    }

    private List<ConnectionEnded> listEnds() {
        return recorder.events.stream()
                .filter(ConnectionEnded.class::isInstance)
                .map(ConnectionEnded.class::cast)
                .toList();
    }

    private LinkMonitor createMonitor(boolean hasConnectionOwnership) {
        return new LinkMonitor(
                SENDER, recorder, Duration.ofMillis(100), Duration.ofMillis(500), hasConnectionOwnership, () -> {});
    }

    private Link openPostgres() {
        return new Link().sendRequest(STARTUP).sendReply(READY).advanceClock();
    }

    private Link greetMysql() {
        return new Link()
                .sendReply(encodeMysql(0, "\n8.0.0" + "\0".repeat(40)))
                .sendRequest(encodeMysql(1, "\0\2" + "\0".repeat(32)));
    }

    private Link openMysql() {
        return greetMysql().sendReply(encodeMysql(2, "\0".repeat(7))).advanceClock();
    }

    private Link openHttp() {
        return new Link()
                .sendRequest(HTTP_REQUEST)
                .sendReply(encodeHttp(200, "keep-alive"))
                .advanceClock();
    }

    private Link openUnframed() {
        return new Link().sendRequest("hello store\n").sendReply("ok\n").advanceClock();
    }

    private static String encodePostgres(char type, String body) {
        return type + "\0\0\0" + (char) (body.length() + 4) + body;
    }

    private static String encodeMysql(int sequence, String payload) {
        return (char) payload.length() + "\0\0" + (char) sequence + payload;
    }

    private static String encodeMongo(int id, int requestId, String body) {
        return (char) (body.length() + 16) + "\0\0\0" + (char) id + "\0\0\0" + (char) requestId + "\0\0\0\335\7\0\0"
                + body;
    }

    private static String encodeHttp(int status, String connectionOption) {
        return "HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\nConnection: " + connectionOption + "\r\n\r\n";
    }

    private static String encodeGoAway(int lastStreamId, int errorCode) {
        return "\0\0\10\7\0\0\0\0\0\0\0\0" + (char) lastStreamId + "\0\0\0" + (char) errorCode;
    }

    private final class Link implements Connection.Policy {
        final Connection connection;
        boolean isHeld;
        private final FakeSocket client = new FakeSocket();
        private final FakeSocket server = new FakeSocket();

        Link() {
            ConnectionObserver observer = monitor.observeConnection(LinkKind.SERVICE, LinkFixture.STORE);
            connection = new Connection(this, new DetectingFramer(observer), observer);
            connection.attachClient(client);
            connection.attachServer(server);
        }

        @Override
        public boolean isHeld(Connection connection, boolean fromClient) {
            return isHeld;
        }

        Link sendRequest(String data) {
            client.input.onData(Unpooled.copiedBuffer(data, StandardCharsets.ISO_8859_1));
            return this;
        }

        Link sendReply(String data) {
            server.input.onData(Unpooled.copiedBuffer(data, StandardCharsets.ISO_8859_1));
            return this;
        }

        Link advanceClock() {
            recorder.timeNs = recorder.getTimeNs() + Duration.ofSeconds(1).toNanos();
            return this;
        }

        void closeSide(Side first) {
            (first == Side.CLIENT ? client : server).input.onEndOfFile();
            (first == Side.CLIENT ? server : client).input.onEndOfFile();
        }
    }

    private static final class FakeSocket implements LinkSocket {
        Pipe input;

        @Override
        public void attachPipes(Pipe input, Pipe output) {
            this.input = input;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void writeData(ByteBuf data) {
            data.release();
        }

        @Override
        public void shutdownOutput() {}

        @Override
        public void resetConnection() {}
    }
}
