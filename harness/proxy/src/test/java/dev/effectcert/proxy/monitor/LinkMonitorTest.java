package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed.Traffic;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.IdleConnectionLost;
import dev.effectcert.evidence.event.HostEvent.LostConnectionDiscarded;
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
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LinkMonitorTest {
    private static final String SESSION_ID = "3f2b8c1e-9d47-4a60-b5e3-7c01d9a2f684";
    private static final Sender HOST = new Sender(2, 1);

    private final FakeRecorder recorder = new FakeRecorder();
    private int trafficCount;
    private LinkMonitor monitor = createMonitor(/* hasConnectionOwnership= */ true);

    private LinkMonitor createMonitor(boolean hasConnectionOwnership) {
        return new LinkMonitor(
                HOST,
                recorder,
                Duration.ofMillis(100),
                Duration.ofMillis(500),
                hasConnectionOwnership ? new ClaimShapes() : null,
                () -> trafficCount++);
    }

    private List<ConnectionClosed> listClosures() {
        return recorder.events.stream()
                .filter(ConnectionClosed.class::isInstance)
                .map(ConnectionClosed.class::cast)
                .toList();
    }

    private List<List<Integer>> listClosedWorkflows() {
        return listClosures().stream()
                .map(closure -> closure.traffic().workflows())
                .toList();
    }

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

        assertThat(listClosures()).extracting(ConnectionClosed::requestPending).containsExactly(true, true, false);
        assertThat(listClosures()).noneMatch(closure -> closure.dataUnanswered() || closure.afterMessage());
    }

    @Test
    void shouldNotTakeUnansweredDataOfAnUnknownProtocolForAPendingRequest() {
        new Link(LinkKind.SERVICE).sendData(0, true, "commit 1\n").closeConnection(1, CloseCause.SERVER);

        assertThat(recorder.events)
                .containsExactly(new ConnectionClosed(
                        HOST, false, true, false, new Traffic("bytes commit", 1_000_000, 1_000_000, false, List.of())));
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

        assertThat(listClosures()).extracting(ConnectionClosed::afterMessage).containsExactly(true, true);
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
    void shouldRecordEachAnnouncedEndOfALockSession() {
        openSession(0, 1)
                .sendRequest(900, "/ping")
                .sendReply(901, "")
                .closeConnection(902, CloseCause.REQUESTED_BY_SERVER);
        openSession(1000, 2).closeConnection(1900, CloseCause.ANNOUNCED);
        new Link(LinkKind.SERVICE)
                .sendData(2000, true, "lock " + WorkflowIds.formatId(3) + "\n")
                .sendData(2001, false, "ok\n")
                .sendData(2900, true, "ping\n")
                .sendData(2901, false, "session ended\n")
                .closeConnection(2902, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(List.of(1), List.of(2), List.of(3));
    }

    @Test
    void shouldListNoWorkflowIfTheHostClosesAfterAnUnrequestedMessage() {
        new Link(LinkKind.SERVICE)
                .sendData(0, true, "lock " + WorkflowIds.formatId(3) + "\n")
                .sendData(1, false, "ok\n")
                .sendData(900, false, "session ended\n")
                .closeConnection(901, CloseCause.CLIENT);

        assertThat(listClosedWorkflows()).containsExactly(List.of());
    }

    @Test
    void shouldRecordNoAnnouncedEndOfASingleExchangeOrOneThatTheHostAnnounced() {
        openSession(0, 1).closeConnection(2, CloseCause.REQUESTED_BY_SERVER);
        openSession(10, 2).sendRequest(900, "/quit").sendReply(901, "").closeConnection(902, CloseCause.ANNOUNCED);

        assertThat(listClosures()).isEmpty();
    }

    @Test
    void shouldListOnlyWorkflowsThatNoOpenConnectionCanOwn() {
        Link lock = openSession(0, 1);
        openSession(10, 2);
        openSession(20, 1).closeConnection(1000, CloseCause.SERVER);
        lock.closeConnection(1010, CloseCause.SERVER);
        new Link(LinkKind.SERVICE).sendRequest(1020, "/lock/77").sendReply(1021, "");
        openSession(1030, 3).closeConnection(2000, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(List.of(), List.of(1), List.of());
    }

    @Test
    void shouldAttributeAWorkflowToTheConnectionThatCarriedItsClaim() {
        new Link(LinkKind.CLAIM)
                .sendRequest(0, "/lock/" + WorkflowIds.formatId(9))
                .sendReply(1, "");
        Link lock = openSession(10, 1);
        Link pooled = new Link(LinkKind.SERVICE)
                .sendRequest(20, "/read/" + WorkflowIds.formatId(1))
                .sendReply(21, "");
        new Link(LinkKind.SERVICE)
                .sendRequest(30, "/status/" + WorkflowIds.formatId(1))
                .sendReply(31, "");
        Link abandoned = new Link(LinkKind.SERVICE).sendRequest(40, "/lock/" + WorkflowIds.formatId(1));
        abandoned.closeConnection(41, CloseCause.CLIENT);
        abandoned.sendReply(42, "");

        pooled.closeConnection(1000, CloseCause.SERVER);
        lock.closeConnection(1010, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(List.of(), List.of(1));
    }

    @Test
    void shouldListTheWorkflowsThatTheHostExchangedWithARefusingPeer() {
        new Link(LinkKind.OUTGOING_PEER, new LinkTarget.Host(0)).sendRequest(0, "/renew/" + WorkflowIds.formatId(1));
        new Link(LinkKind.INCOMING_PEER)
                .sendData(1, true, WorkflowIds.formatId(2))
                .sendData(2, false, WorkflowIds.formatId(3));
        new Link(LinkKind.OUTGOING_PEER, new LinkTarget.Host(0)).closeConnection(10, CloseCause.REFUSED);
        new Link(LinkKind.OUTGOING_PEER, new LinkTarget.Host(1)).closeConnection(10, CloseCause.REFUSED);

        assertThat(listClosedWorkflows()).containsExactly(List.of(1), List.of());
    }

    @Test
    void shouldListNoWorkflowForASilentIdleCloseBesideAPossibleHostSession() {
        new Link(LinkKind.SERVICE).sendRequest(0, "/session").sendReply(1, "");
        new Link(LinkKind.CLAIM)
                .sendRequest(10, "/lock/" + WorkflowIds.formatId(1))
                .sendReply(11, "")
                .closeConnection(1500, CloseCause.SERVER);
        new Link(LinkKind.CLAIM)
                .sendRequest(1510, "/lock/" + WorkflowIds.formatId(2))
                .sendReply(2999, "the session has timed out")
                .closeConnection(3000, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(List.of(), List.of(2));
        assertThat(listClosures())
                .map(closure -> closure.traffic().mayBePooled())
                .containsExactly(true, false);
    }

    /** No id ties the claim to the session. The announced end of a lock's session, beside a health check, has the same traffic. */
    @Test
    void knownIssueAnnouncedCloseOfAPooledConnectionListsItsClaims() {
        new Link(LinkKind.SERVICE).sendRequest(0, "/session").sendReply(1, "");
        new Link(LinkKind.CLAIM)
                .sendRequest(10, "/claim/" + WorkflowIds.formatId(1))
                .sendReply(11, "")
                .closeConnection(1500, CloseCause.REQUESTED_BY_SERVER);
        List<Integer> workflows = listClosedWorkflows().getFirst();

        assertThatThrownBy(() -> assertThat(workflows).isEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("[1]");
    }

    @Test
    void shouldCountTheEstablishedConnectionsThatOutlastAHostsClose() {
        Link first = openSession(0, 1);
        Link second = openSession(10, 2);
        first.closeConnection(1000, CloseCause.CLIENT);
        openSession(1001, 3);
        second.closeConnection(1010, CloseCause.CLIENT);

        assertThat(recorder.events)
                .filteredOn(ConnectionClosedByHost.class::isInstance)
                .map(event -> ((ConnectionClosedByHost) event).otherConnectionCount())
                .containsExactly(1, 0);
    }

    @Test
    void shouldRecordTheWaitOfARequestThatTheHostAbandonsOnAClaimLink() {
        new Link(LinkKind.CLAIM).sendRequest(100, "/commit").closeConnection(400, CloseCause.CLIENT);

        assertThat(recorder.events)
                .containsExactly(new ConnectionClosedByHost(
                        HOST, 400_000_000, 300_000_000L, List.of(), "GET /commit", 0, 300_000_000L));
    }

    /** The session's first request is a handshake, whereas a pooled connection repeats its own. */
    @ParameterizedTest
    @CsvSource({"/open, /poll, true", "/ping, /poll, false", "/open, /login, false"})
    void shouldTellASessionThatCarriesItsClaimsFromAPooledConnection(
            String firstPath, String otherFirstPath, boolean isOwner) {
        sendClaim(new Link(LinkKind.CLAIM), 9, "");
        new Link(LinkKind.SERVICE).sendRequests(otherFirstPath, "/poll");
        sendClaim(new Link(LinkKind.SERVICE).sendRequests(firstPath, "/ping"), 1, "")
                .closeConnection(1500, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(isOwner ? List.of(1) : List.of());
    }

    @Test
    void shouldTakeAnUnrequestedHttpResponseForAKeepAliveTimeout() {
        new Link(LinkKind.SERVICE).sendRequests("/session");
        sendClaim(new Link(LinkKind.CLAIM), 1, "")
                .sendData(1499, false, "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\n\r\n")
                .closeConnection(1500, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(List.of());
        assertThat(listClosures().getFirst().traffic().mayBePooled()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"CLIENT", "SERVER", "REQUESTED_BY_SERVER"})
    void shouldAttributeAWorkflowToTheSessionWhoseIdItsClaimCarried(CloseCause cause) {
        sendClaim(new Link(LinkKind.CLAIM), 9, "");
        Link session = new Link(LinkKind.SERVICE).sendRequests("/open/" + SESSION_ID, "/ping");
        Link poll = new Link(LinkKind.SERVICE).sendRequests("/poll/" + SESSION_ID, "/poll/" + SESSION_ID);
        new Link(LinkKind.SERVICE).sendRequests("/health");

        sendClaim(new Link(LinkKind.SERVICE), 1, SESSION_ID).closeConnection(1500, cause);
        poll.closeConnection(1600, cause);
        session.closeConnection(1700, cause);

        assertThat(listEndedWorkflows()).containsExactly(List.of(), List.of(), List.of(1));
    }

    @Test
    void shouldNotTakeAnIdThatRecursInHandshakesForThatOfASession() {
        sendClaim(new Link(LinkKind.CLAIM), 9, "");
        new Link(LinkKind.SERVICE).sendRequests("/watch/" + SESSION_ID).closeConnection(0, CloseCause.CLIENT);
        Link watch = new Link(LinkKind.SERVICE).sendRequests("/watch/" + SESSION_ID);
        sendClaim(new Link(LinkKind.SERVICE), 1, SESSION_ID).closeConnection(0, CloseCause.CLIENT);
        watch.closeConnection(1500, CloseCause.SERVER);

        assertThat(listEndedWorkflows()).containsExactly(List.of());
    }

    @Test
    void shouldNotAttributeAWorkflowToAStreamWhileTheConnectionOfItsLockStaysOpen() {
        Link watch = new Link(LinkKind.SERVICE).sendRequests("/watch/" + SESSION_ID);
        sendClaim(new Link(LinkKind.CLAIM), 1, SESSION_ID).sendRequests("/ping");
        watch.closeConnection(1500, CloseCause.SERVER);

        assertThat(listEndedWorkflows()).containsExactly(List.of());
    }

    @ParameterizedTest
    @CsvSource({"UPDATE jobs, I, false", "UPDATE jobs, T, true", "SELECT pg_try_advisory_lock(id), I, true"})
    void shouldAttributeAnSqlClaimToTheConnectionThatHoldsALock(String claim, char status, boolean holdsLock) {
        Link session = openPostgres().sendQuery("SELECT pg_advisory_lock(7)", 'I');
        openPostgres().sendQuery("SELECT pg_advisory_lock(8)", 'I').sendQuery("SELECT pg_advisory_unlock(8)", 'I');
        openPostgres().sendQuery(claim + " '" + WorkflowIds.formatId(2) + "'", status);

        openPostgres()
                .sendQuery(claim + " '" + WorkflowIds.formatId(1) + "'", status)
                .sendData(1499, false, "E\0\0\0\5\0")
                .closeConnection(1500, CloseCause.SERVER);
        session.closeConnection(1600, CloseCause.CLIENT);

        assertThat(listEndedWorkflows())
                .isEqualTo(holdsLock ? List.of(List.of(1), List.of()) : List.of(List.of(), List.of(1, 2)));
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT pg_try_advisory_lock(7), t, true",
        "SELECT pg_try_advisory_lock(7), f, false",
        "SELECT pg_try_advisory_lock(7), binary true, true",
        "select pg_catalog.pg_try_advisory_lock(7), binary false, false",
        "SELECT pg_advisory_lock(7), error, false",
        "SELECT id FROM shards WHERE pg_try_advisory_lock(id), 0, true",
        "SELECT id FROM shards WHERE pg_try_advisory_lock(id), no row, false",
        "'SELECT pg_try_advisory_lock(7), pg_try_advisory_lock(8)', f, true"
    })
    void shouldTakeOnlyAGrantedLockForASession(String statement, String result, boolean isGranted) {
        String rowPrefix = "D\0\0\0\13\0\1\0\0\0\1";
        String reply = switch (result) {
            case "no row" -> "";
            case "error" -> "E\0\0\0\5\0";
            case "binary true" -> rowPrefix + "\1";
            case "binary false" -> rowPrefix + "\0";
            default -> rowPrefix + result;
        };
        openPostgres().sendQuery(statement, reply, 'I');
        openPostgres()
                .sendQuery("SELECT claim('" + WorkflowIds.formatId(1) + "')", 'I')
                .sendData(1499, false, "E\0\0\0\5\0")
                .closeConnection(1500, CloseCause.SERVER);

        assertThat(listClosedWorkflows()).containsExactly(isGranted ? List.of() : List.of(1));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "0, false", ", false"})
    void shouldTakeOnlyAGrantedMysqlLockForASession(String value, boolean isGranted) {
        sendMysqlQuery("SELECT GET_LOCK('leader', 0)", value == null ? "\373" : "\1" + value);
        sendMysqlQuery("SELECT claim('" + WorkflowIds.formatId(1) + "')", "\1t")
                .closeConnection(1500, CloseCause.CLIENT);

        assertThat(listEndedWorkflows()).containsExactly(isGranted ? List.of() : List.of(1));
    }

    /** Opens a connection, whose only query is answered with {@code row}. */
    private Link sendMysqlQuery(String statement, String row) {
        String eof = "\376\0\0\0\0";
        return new Link(LinkKind.CLAIM)
                .sendData(0, false, encodeMysqlPackets(0, "\n8.0.0" + "\0".repeat(40)))
                .sendData(0, true, encodeMysqlPackets(1, "\0\2" + "\0".repeat(32)))
                .sendData(0, false, encodeMysqlPackets(2, "\0".repeat(7)))
                .sendData(0, true, encodeMysqlPackets(0, "\3" + statement))
                .sendData(0, false, encodeMysqlPackets(1, "\1", "\3def", eof, row, eof));
    }

    private static String encodeMysqlPackets(int firstSequence, String... payloads) {
        StringBuilder packets = new StringBuilder();
        for (int index = 0; index < payloads.length; index++) {
            packets.append((char) payloads[index].length())
                    .append("\0\0")
                    .append((char) (firstSequence + index))
                    .append(payloads[index]);
        }
        return packets.toString();
    }

    /** A peer that only forwarded the workflow, and holds nothing of it, leaves the same traffic. */
    @Test
    void knownIssueRefusalOfThePeerThatPushedAWorkflowDoesNotListIt() {
        new Link(LinkKind.INCOMING_PEER).sendData(0, true, WorkflowIds.formatId(1));
        new Link(LinkKind.OUTGOING_PEER, new LinkTarget.Host(1)).sendRequests("/heartbeat");
        new Link(LinkKind.OUTGOING_PEER, new LinkTarget.Host(1)).closeConnection(10, CloseCause.REFUSED);
        List<Integer> workflows = listClosedWorkflows().getFirst();

        assertThatThrownBy(() -> assertThat(workflows).containsExactly(1))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("[]");
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER", "FAULT"})
    void shouldRecordTheFirstLateWriteToAClosedConnection(CloseCause cause) {
        monitor = createMonitor(/* hasConnectionOwnership= */ false);
        Link link = new Link(LinkKind.SERVICE).sendRequests("/poll");
        link.closeConnection(1000, cause);
        link.sendRequest(1001, "/quit")
                .sendRequest(9000, "/finish/" + WorkflowIds.formatId(1))
                .sendRequest(9001, "/finish/" + WorkflowIds.formatId(2));

        assertThat(listClosures())
                .map(ConnectionClosed::traffic)
                .filteredOn(traffic -> traffic.closedForNs() != null)
                .containsExactly(new Traffic("", 0, 9_000_000_000L, false, List.of(), null, false, 8_000_000_000L));
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER", "FAULT"})
    void shouldReplaceABusyConnectionBeforeAnIdleOne(CloseCause cause) {
        monitor = createMonitor(/* hasConnectionOwnership= */ false);
        List.of(
                        openSession(0, 1),
                        openSession(0, 1).sendRequest(5, "/poll"),
                        new Link(LinkKind.CLAIM).sendRequests("/claim"))
                .forEach(link -> link.closeConnection(1000, cause));
        openSession(2000, 1);
        openSession(3000, 1).closeConnection(3002, CloseCause.CLIENT);
        new Link(LinkKind.SERVICE, new LinkTarget.Service("cache"))
                .sendRequest(3500, "/get")
                .sendReply(3501, "");
        openSession(4000, 1);
        setTime(4200);
        monitor.recordDueWaits();

        assertThat(listPoolEvents())
                .containsExactly(
                        new IdleConnectionLost(HOST, 0, false), new LostConnectionDiscarded(HOST, 0, 200_000_000L));
    }

    @Test
    void shouldDiscardALostConnectionOnceAtItsWrite() {
        Link written = openSession(0, 1);
        List.of(written, openSession(0, 1)).forEach(link -> link.closeConnection(1000, CloseCause.SERVER));
        written.sendRequest(2000, "/finish");
        openSession(2001, 1).closeConnection(3000, CloseCause.CLIENT);

        assertThat(listPoolEvents())
                .containsExactly(
                        new IdleConnectionLost(HOST, 0, false),
                        new IdleConnectionLost(HOST, 1, false),
                        new LostConnectionDiscarded(HOST, 0, null));
    }

    @Test
    void shouldRecordNoIdleConnectionForADroppedReplyOrASingleExchange() {
        Link dropped = openSession(0, 1);
        dropped.observer.onMessageDropped();
        dropped.closeConnection(1000, CloseCause.FAULT);
        openSession(2000, 1).closeConnection(2002, CloseCause.SERVER);

        assertThat(listPoolEvents()).isEmpty();
    }

    /** Nothing shows to which of a host's pools a new connection belongs. */
    @Test
    void knownIssueGrowthOfAnotherPoolDiscardsAStaleConnection() {
        new Link(LinkKind.SERVICE).sendRequests("/finish").closeConnection(1000, CloseCause.FAULT);
        new Link(LinkKind.SERVICE).sendRequest(2000, "/status").sendReply(2001, "");
        setTime(2200);
        monitor.recordDueWaits();

        assertThatThrownBy(() -> assertThat(listPoolEvents()).containsExactly(new IdleConnectionLost(HOST, 0, false)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("LostConnectionDiscarded");
    }

    private List<Event> listPoolEvents() {
        return recorder.events.stream()
                .filter(event -> event instanceof IdleConnectionLost || event instanceof LostConnectionDiscarded)
                .toList();
    }

    /** A pooled connection that claims through a function, for a host's session, has the same traffic. */
    @Test
    void knownIssueUnrelatedAdvisoryLockHidesALockInAFunction() {
        openPostgres().sendQuery("SELECT pg_advisory_lock(7)", 'I');
        openPostgres()
                .sendQuery("SELECT claim('" + WorkflowIds.formatId(1) + "')", 'I')
                .sendData(1499, false, "E\0\0\0\5\0")
                .closeConnection(1500, CloseCause.SERVER);
        List<Integer> workflows = listClosedWorkflows().getFirst();

        assertThatThrownBy(() -> assertThat(workflows).containsExactly(1))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("[]");
    }

    /** Lists the workflows of each close, by either side. */
    private List<List<Integer>> listEndedWorkflows() {
        return recorder.events.stream()
                .map(event -> switch (event) {
                    case ConnectionClosed closed -> closed.traffic().workflows();
                    case ConnectionClosedByHost closed -> closed.workflows();
                    default -> null;
                })
                .filter(Objects::nonNull)
                .toList();
    }

    private static Link sendClaim(Link link, int workflow, String sessionId) {
        return link.sendRequests("/claim/" + WorkflowIds.formatId(workflow) + "?session=" + sessionId);
    }

    private Link openPostgres() {
        return new Link(LinkKind.CLAIM)
                .sendData(0, true, "\0\0\0\20\0\3\0\0user\0u\0\0")
                .sendData(0, false, "Z\0\0\0\5I");
    }

    private Link openSession(long timeMs, int workflow) {
        setTime(timeMs);
        return new Link(LinkKind.SERVICE)
                .sendRequest(timeMs, "/lock/" + WorkflowIds.formatId(workflow))
                .sendReply(timeMs + 1, "");
    }

    @Test
    void shouldRecordTheAgeOfTheLatestRequestEvenIfItsReplyReachedTheProxy() {
        new Link(LinkKind.CLAIM).sendRequest(100, "/ping").sendReply(101, "").closeConnection(400, CloseCause.CLIENT);

        assertThat(recorder.events)
                .containsExactly(
                        new ConnectionClosedByHost(HOST, 400_000_000, 300_000_000L, List.of(), "GET /ping", 0, 0L));
    }

    @Test
    void shouldRecordOnlyAnOldConnectionThatTheHostCloses() {
        monitor = createMonitor(/* hasConnectionOwnership= */ false);
        new Link(LinkKind.SERVICE).closeConnection(499, CloseCause.CLIENT);
        new Link(LinkKind.SERVICE).closeConnection(3499, CloseCause.CLIENT);

        assertThat(recorder.events)
                .containsExactly(new ConnectionClosedByHost(HOST, MILLISECONDS.toNanos(3000), null, List.of()));
    }

    @Test
    void shouldRecordNoOtherEndOfAConnection() {
        monitor = createMonitor(/* hasConnectionOwnership= */ false);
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
            this(kind, new LinkTarget.Service("store"));
        }

        Link(LinkKind kind, LinkTarget target) {
            observer = monitor.observeConnection(kind, target);
            framer = kind == LinkKind.INCOMING_PEER ? Framer.NONE : new DetectingFramer(observer);
        }

        Link sendRequest(long timeMs, String path) {
            return sendData(timeMs, true, "GET " + path + " HTTP/1.1\r\n\r\n");
        }

        /** Each is answered at once, at time 0. */
        Link sendRequests(String... paths) {
            for (String path : paths) {
                sendRequest(0, path).sendReply(0, "");
            }
            return this;
        }

        /** The reply is one row with the value true. */
        Link sendQuery(String statement, char transactionStatus) {
            return sendQuery(statement, "D\0\0\0\13\0\1\0\0\0\1t", transactionStatus);
        }

        Link sendQuery(String statement, String reply, char transactionStatus) {
            return sendData(0, true, "Q\0\0\0" + (char) (statement.length() + 5) + statement + "\0")
                    .sendData(0, false, reply + "Z\0\0\0\5" + transactionStatus);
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

        void closeConnection(long timeMs, CloseCause cause) {
            setTime(timeMs);
            observer.onClosed(cause);
            framer.endRequests();
        }
    }
}
