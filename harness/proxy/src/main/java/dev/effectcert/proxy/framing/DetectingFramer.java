package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a connection's protocol from the client's first bytes. Until then, for an unknown protocol, and after a parse
 * failure, it frames bursts. No traffic makes it throw.
 */
public final class DetectingFramer implements Framer {
    private static final Logger LOG = LoggerFactory.getLogger(DetectingFramer.class);
    private static final int SIGNATURE_BYTES = 8;
    private static final int MAX_EARLY_SERVER_BYTES = 1024;
    private static final String HTTP2_SIGNATURE = "PRI * HT";
    private static final String AMQP_SIGNATURE = "AMQP\0\0\11\1";
    private static final Pattern HTTP1_SIGNATURE = Pattern.compile("(GET|HEAD|POST|PUT|PATCH|DELETE) /|OPTIONS ");
    private static final Pattern RESP_SIGNATURE = Pattern.compile("\\*\\d+\r\n\\$");
    private static final int MIN_MONGO_HANDSHAKE_BYTES = 32;
    private static final int POSTGRES_MAJOR_VERSION = 3;
    private static final int MAX_HANDSHAKE_BYTES = 10_000;
    /** The codes of the requests for TLS and GSSAPI encryption, which precede the start-up. */
    private static final Set<Integer> POSTGRES_NEGOTIATION_CODES = Set.of(1234 << 16 | 5679, 1234 << 16 | 5680);

    private static final int POSTGRES_CANCEL_CODE = 1234 << 16 | 5678;

    /** The headers of the record and of the message, and the version. Another protocol's packet may contain it. */
    private static final Pattern TLS_CLIENT_HELLO =
            Pattern.compile("(?s)\\x16\\x03[\\x00-\\x04]..\\x01\\x00..\\x03[\\x01-\\x03]");
    /** A protocol may exchange a few messages before it turns to TLS. */
    private static final int MAX_READS_BEFORE_TLS = 8;

    private static final int MAX_BYTES_BEFORE_TLS = 256;

    private final RequestListener listener;
    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private Framer framer;
    private boolean isNegotiatingEncryption;
    private boolean isRefused;
    /** Until the server has answered in it, the detected protocol may be another one with the same signature. */
    private boolean isProtocolConfirmed;

    private int remainingPlainReadCount = MAX_READS_BEFORE_TLS;
    /** Null once the protocol is known. */
    private @Nullable EarlyData earlyData = new EarlyData(Unpooled.buffer(0), Unpooled.buffer(0));

    /** An HTTP/2 server may send its settings before the client's preface. */
    private record EarlyData(ByteBuf fromClient, ByteBuf fromServer) {}

    public DetectingFramer(RequestListener listener) {
        this(listener, null);
    }

    public DetectingFramer(RequestListener listener, @Nullable MessageSplitter splitter) {
        this.listener = listener;
        this.splitter = splitter;
        pending = new PendingRequests(listener, splitter);
        framer = new BurstFramer(pending, null);
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        boolean hasRequest = frameClientData(data);
        if (remainingPlainReadCount > 0) {
            remainingPlainReadCount--;
            int length = Math.min(data.readableBytes(), MAX_BYTES_BEFORE_TLS);
            if (!framer.isFramed()
                    && TLS_CLIENT_HELLO
                            .matcher(data.toString(data.readerIndex(), length, StandardCharsets.ISO_8859_1))
                            .find()) {
                listener.onEncrypted();
            }
        }
        return hasRequest;
    }

    private boolean frameClientData(ByteBuf data) {
        appendData(/* fromClient= */ true, data);
        try {
            if (earlyData != null) {
                detectProtocol(earlyData, data);
            }
            return framer.readClientData(data);
        } catch (RuntimeException e) {
            return fallBackToBursts(e).readClientData(data);
        }
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        appendData(/* fromClient= */ false, data);
        if (earlyData != null) {
            earlyData.fromServer().writeBytes(data, data.readerIndex(), data.readableBytes());
            if (isNegotiatingEncryption && data.readableBytes() == 1 && data.getByte(data.readerIndex()) == 'G') {
                listener.onEncrypted(); // PostgreSQL has accepted GSSAPI.
            }
            isRefused |= FatalErrors.matchesGreeting(earlyData.fromServer());
            if (earlyData.fromServer().readableBytes() > MAX_EARLY_SERVER_BYTES) {
                earlyData = null;
                framer = new BurstFramer(pending, splitter);
            } else if (splitter != null) {
                splitter.endServerControl(0);
            }
        }
        try {
            boolean hasReply = framer.readServerData(data);
            isProtocolConfirmed |= framer.isFramed();
            return hasReply;
        } catch (RuntimeException e) {
            return fallBackToBursts(e).readServerData(data);
        }
    }

    @Override
    public boolean mayConfirmCommit() {
        return !isNegotiatingEncryption && framer.mayConfirmCommit();
    }

    @Override
    public @Nullable Request getLastRequest() {
        return pending.getLastStarted();
    }

    /** Nothing shows where a call of an unframed protocol ends. */
    @Override
    public boolean hasOpenCall() {
        return framer.hasOpenCall() || pending.getOldest() != null || !framer.isFramed();
    }

    @Override
    public boolean isFramed() {
        return framer.isFramed();
    }

    @Override
    public CloseNotice getCloseNotice() {
        return isRefused ? CloseNotice.ERROR_REPLY : framer.getCloseNotice();
    }

    @Override
    public void endRequests() {
        pending.close();
    }

    private void appendData(boolean fromClient, ByteBuf data) {
        if (splitter != null) {
            splitter.getSegmenter(fromClient).appendData(data);
        }
    }

    private void detectProtocol(EarlyData early, ByteBuf data) {
        ByteBuf signature = early.fromClient();
        int previousBytes = signature.readableBytes();
        signature.writeBytes(data, data.readerIndex(), Math.min(data.readableBytes(), SIGNATURE_BYTES - previousBytes));
        if (signature.readableBytes() < SIGNATURE_BYTES) {
            return;
        }
        if (signature.getInt(0) == SIGNATURE_BYTES
                && POSTGRES_NEGOTIATION_CODES.contains(signature.getInt(Integer.BYTES))) {
            signature.clear();
            isNegotiatingEncryption = true;
            if (splitter != null) {
                splitter.endClientControl(0);
            }
            return;
        }
        earlyData = null;
        isNegotiatingEncryption = false;
        Request earlyRequest = pending.getOldest();
        framer = selectFramer(signature, early.fromServer()).apply(pending, splitter);
        if (framer instanceof BurstFramer) {
            return;
        }
        pending.endRequest(earlyRequest);
        framer.readClientData(signature.slice(0, previousBytes));
        if (framer instanceof Http2Framer) {
            framer.readServerData(early.fromServer());
        }
    }

    private static BiFunction<PendingRequests, @Nullable MessageSplitter, Framer> selectFramer(
            ByteBuf signature, ByteBuf greeting) {
        if (MysqlFramer.isGreeting(greeting)) {
            return MysqlFramer::new;
        }
        String text = signature.toString(StandardCharsets.ISO_8859_1);
        if (text.equals(HTTP2_SIGNATURE)) {
            return Http2Framer::new;
        }
        if (text.equals(AMQP_SIGNATURE)) {
            return AmqpFramer::new;
        }
        if (HTTP1_SIGNATURE.matcher(text).lookingAt()) {
            return Http1Framer::new;
        }
        if (RESP_SIGNATURE.matcher(text).lookingAt()) {
            return RespFramer::new;
        }
        // The operation code follows the signature, and the framer checks it.
        if (signature.getIntLE(0) >= MIN_MONGO_HANDSHAKE_BYTES && signature.getIntLE(0) <= MAX_HANDSHAKE_BYTES) {
            return MongoFramer::new;
        }
        if (signature.getInt(Integer.BYTES) == POSTGRES_CANCEL_CODE) {
            return (_, splitter) -> new CancelRequestFramer(splitter);
        }
        // Kafka's Metadata request has this signature too, so the framer checks the parameters that follow it.
        boolean isPostgres = signature.getUnsignedInt(0) <= MAX_HANDSHAKE_BYTES
                && signature.getShort(Integer.BYTES) == POSTGRES_MAJOR_VERSION;
        return isPostgres ? PostgresFramer::new : BurstFramer::new;
    }

    private Framer fallBackToBursts(RuntimeException cause) {
        LOG.debug(
                "{} failed, so its connection is framed as bursts",
                framer.getClass().getSimpleName(),
                cause);
        if (cause instanceof FramingException failure && failure.isOptionalFeature()) {
            listener.onFramingLost(failure.getMessage());
        } else if (isProtocolConfirmed) {
            listener.onFramingLost(null);
        }
        pending.endAllRequests();
        if (splitter != null) {
            splitter.getSegmenter(/* fromClient= */ true).setRequiresWholeFrames(false);
            splitter.getSegmenter(/* fromClient= */ false).setRequiresWholeFrames(false);
        }
        framer = new BurstFramer(pending, splitter);
        return framer;
    }
}
