package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frames the messages of a WebSocket. Pings, pongs and the closing handshake are not messages. */
final class WebSocketFramer implements Framer {
    private final DuplexWaits waits;
    private final @Nullable MessageSplitter splitter;
    private final @Nullable UnframedExchanges exchanges;
    private final EmbeddedDecoder clientFrames = new EmbeddedDecoder(new FrameDecoder(/* fromClient= */ true));
    private final EmbeddedDecoder serverFrames = new EmbeddedDecoder(new FrameDecoder(/* fromClient= */ false));
    private CloseNotice closeNotice = CloseNotice.NONE;

    WebSocketFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        waits = new DuplexWaits(pending);
        this.splitter = splitter;
        exchanges = splitter == null ? null : new UnframedExchanges(splitter, Protocol.WEBSOCKET);
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    @Override
    public boolean isFramed() {
        return false;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        clientFrames.readData(data);
        return true;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        serverFrames.readData(data);
        return true;
    }

    private final class FrameDecoder extends WebSocket13FrameDecoder {
        private final boolean fromClient;
        private final StringBuilder payload = new StringBuilder();

        FrameDecoder(boolean fromClient) {
            super(/* expectMaskedFrames= */ fromClient, /* allowExtensions= */ true, Segmenter.MAX_CONTENT_BYTES);
            this.fromClient = fromClient;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) throws Exception {
            super.decode(context, input, frames);
            frames.forEach(frame -> readFrame((WebSocketFrame) frame, input.readableBytes()));
        }

        private void readFrame(WebSocketFrame frame, int unreadBytes) {
            if (frame instanceof CloseWebSocketFrame close && closeNotice == CloseNotice.NONE) {
                boolean isNormal = close.statusCode() == WebSocketCloseStatus.NORMAL_CLOSURE.code();
                CloseNotice serverNotice = isNormal ? CloseNotice.BY_SERVER : CloseNotice.ERROR;
                closeNotice = fromClient ? CloseNotice.BY_CLIENT : serverNotice;
            }
            Segment.Label label = null;
            if (!(frame instanceof PingWebSocketFrame
                    || frame instanceof PongWebSocketFrame
                    || frame instanceof CloseWebSocketFrame)) {
                Segmenter.appendText(
                        payload,
                        frame.content(),
                        splitter == null ? UnframedShapes.MAX_PREFIX_BYTES : Segmenter.MAX_CONTENT_BYTES);
                label = frame.isFinalFragment() ? endMessage() : null;
            }
            if (splitter != null) {
                splitter.getSegmenter(fromClient).endSegment(unreadBytes, label);
            }
        }

        private Segment.@Nullable Label endMessage() {
            String content = payload.toString();
            payload.setLength(0);
            if (fromClient) {
                waits.addClientMessage(
                        () -> UnframedShapes.createRequest(content.getBytes(StandardCharsets.ISO_8859_1)));
            } else {
                waits.addServerMessage();
            }
            return exchanges == null ? null : exchanges.labelMessage(fromClient, content);
        }
    }
}
