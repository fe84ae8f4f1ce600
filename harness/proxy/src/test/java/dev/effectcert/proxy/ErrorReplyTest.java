package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.proxy.monitor.LinkMonitor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** PostgreSQL answers a commit, and keeps the connection open. */
class ErrorReplyTest {
    private static final String STARTUP = "\0\0\0\20\0\3\0\0user\0u\0\0";
    private static final String COMMIT = "Q\0\0\0\13COMMIT\0";
    private static final String COMMAND_COMPLETE = "C\0\0\0\13COMMIT\0";
    private static final String SERIALIZATION_FAILURE = "E\0\0\0\32SERROR\0VERROR\0C40001\0\0";
    private static final String READY = "Z\0\0\0\5I";

    @Test
    void knownIssueErrorReplyThatKeepsTheConnectionHasNoRecord() {
        List<Event> afterSuccess = recordCommit(COMMAND_COMPLETE);
        List<Event> afterError = recordCommit(SERIALIZATION_FAILURE);

        assertThatThrownBy(
                        () -> assertThat(afterError).as("records of the error").isNotEqualTo(afterSuccess))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("records of the error");
    }

    private static List<Event> recordCommit(String reply) {
        FakeRecorder recorder = new FakeRecorder();
        LinkMonitor monitor = new LinkMonitor(
                new Sender(0, 1),
                recorder,
                Duration.ofMillis(100),
                Duration.ofMillis(500),
                /* hasConnectionOwnership= */ false,
                () -> {});
        Framer framer = new DetectingFramer(monitor.observeConnection(LinkKind.SERVICE, LinkFixture.STORE));
        framer.readClientData(encodeText(STARTUP));
        framer.readServerData(encodeText(READY));
        framer.readClientData(encodeText(COMMIT));
        framer.readServerData(encodeText(reply + READY));
        monitor.stopMonitoring();

        // A parse error would also leave no record.
        assertThat(framer.isFramed()).isTrue();
        return List.copyOf(recorder.events);
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1);
    }
}
