package dev.effectcert.proxy.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import dev.effectcert.proxy.ConnectionObserver;
import dev.effectcert.proxy.LinkFixture;
import dev.effectcert.proxy.LinkKind;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store answers with an error of its own, and keeps the connection open. */
class ErrorReplyTest {
    private static final String STARTUP = "\0\0\0\20\0\3\0\0user\0u\0\0";
    private static final String IDLE = "Z\0\0\0\5I";
    private static final String IN_TRANSACTION = "Z\0\0\0\5T";
    private static final String GET = "*1\r\n$3\r\nGET\r\n";

    private final FakeRecorder recorder = new FakeRecorder();
    private final LinkMonitor monitor = new LinkMonitor(
            new Sender(0, 1),
            recorder,
            Duration.ofMillis(100),
            Duration.ofMillis(500),
            /* hasConnectionOwnership= */ false,
            () -> {});

    @Test
    void shouldAttributeAFailedCommitToTheWorkflowOfItsTransaction() {
        Link link = openPostgres(LinkKind.SERVICE);
        link.exchangeData(encodeQuery("SELECT " + nameWorkflow(3)), IDLE);
        link.exchangeData(encodeQuery("BEGIN; UPDATE " + nameWorkflow(7)), IN_TRANSACTION);
        recorder.timeNs = 5;

        link.exchangeData(encodeQuery("COMMIT"), encodeError("40001") + IDLE);

        assertThat(listErrors())
                .containsExactly(new ErrorReply(LinkFixture.STORE.toNodeId(), "COMMIT", "40001", true, 7, 5L));
    }

    @Test
    void shouldAttributeAnErrorToNoneOfSeveralWorkflows() {
        openPostgres(LinkKind.SERVICE)
                .exchangeData(encodeQuery("UPDATE " + nameWorkflow(3) + nameWorkflow(7)), encodeError("53100") + IDLE);

        assertThat(listErrors())
                .singleElement()
                .matches(error -> error.workflow() == null && error.transactionAgeNs() == null && !error.conflict());
    }

    @Test
    void shouldRecordNeitherAUniqueViolationNorAnErrorOnAClaimLink() {
        openPostgres(LinkKind.SERVICE).exchangeData(encodeQuery("INSERT"), encodeError("23505") + IDLE);
        openPostgres(LinkKind.CLAIM).exchangeData(encodeQuery("UPDATE"), encodeError("40001") + IDLE);

        assertThat(listErrors()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"READONLY replica, 1", "BUSY script, 1", "BUSYGROUP exists, 0", "NOSCRIPT missing, 0", "ERR syntax, 0"})
    void shouldRecordOnlyTransientRedisErrors(String error, int expectedCount) {
        new Link(LinkKind.SERVICE).exchangeData(GET, "-" + error + "\r\n");

        assertThat(listErrors()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"503, 1", "429, 1", "404, 0", "409, 0"})
    void shouldRecordOnlyTransientHttpErrors(int status, int expectedCount) {
        new Link(LinkKind.SERVICE)
                .exchangeData("GET /jobs HTTP/1.1\r\n\r\n", "HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\n\r\n");

        assertThat(listErrors()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"406, 1", "404, 0"})
    void shouldRecordTheCloseOfAnAmqpChannelUnlessItAnswersADeclaration(int replyCode, int expectedCount) {
        String close = "\0\24\0\50" + (char) (replyCode >> 8) + (char) (replyCode & 0xFF) + "\0\0\0\0\0";

        new Link(LinkKind.SERVICE)
                .exchangeData("AMQP\0\0\11\1", "\1\0\1\0\0\0" + (char) close.length() + close + "\316");

        assertThat(listErrors()).hasSize(expectedCount);
    }

    @Test
    void shouldLimitOnlyTheRecordsOfErrorsThatNameNoWorkflow() {
        Link link = new Link(LinkKind.SERVICE);
        String name = nameWorkflow(7);
        for (int index = 0; index < 3; index++) {
            link.exchangeData(GET, "-LOADING\r\n");
            link.exchangeData("*2\r\n$3\r\nGET\r\n$" + name.length() + "\r\n" + name + "\r\n", "-LOADING\r\n");
            recorder.timeNs = Duration.ofMillis(60).multipliedBy(index + 1L).toNanos();
        }

        assertThat(listErrors()).extracting(ErrorReply::workflow).containsExactly(null, 7, 7, null, 7);
    }

    private List<ErrorReply> listErrors() {
        return recorder.events.stream()
                .filter(RequestFailed.class::isInstance)
                .map(event -> ((RequestFailed) event).reply())
                .toList();
    }

    private Link openPostgres(LinkKind kind) {
        Link link = new Link(kind);
        link.exchangeData(STARTUP, IDLE);
        return link;
    }

    private static String nameWorkflow(int index) {
        return WorkflowIds.PREFIX + ("%0" + WorkflowIds.DIGIT_COUNT + "d ").formatted(index);
    }

    private static String encodeQuery(String statement) {
        return "Q\0\0\0" + (char) (Integer.BYTES + statement.length() + 1) + statement + "\0";
    }

    private static String encodeError(String sqlState) {
        return "E\0\0\0\32SERROR\0VERROR\0C" + sqlState + "\0\0";
    }

    private final class Link {
        private final ConnectionObserver observer;
        private final Framer framer;

        Link(LinkKind kind) {
            observer = monitor.observeConnection(kind, LinkFixture.STORE);
            framer = new DetectingFramer(observer);
        }

        void exchangeData(String request, String reply) {
            observer.onData(/* fromClient= */ true, encodeText(request));
            framer.readClientData(encodeText(request));
            observer.onData(/* fromClient= */ false, encodeText(reply));
            framer.readServerData(encodeText(reply));
            // A parse error would also leave no record.
            assertThat(framer.isFramed()).isTrue();
        }

        private static ByteBuf encodeText(String text) {
            return Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1);
        }
    }
}
