package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Frames HTTP/2, and so gRPC, stream by stream. A request is pending until the server sends data on its stream or ends
 * the stream. Response headers do not answer it, because a server may send them before it starts to work.
 */
final class Http2Framer implements Framer {
    private static final int PREFACE_BYTES = 24;
    private static final int PRIORITY_BYTES = 5;
    private static final int MAX_HEADER_BYTES = 1024 * 1024;
    private static final int MAX_STREAMS = 16 * 1024;

    private final PendingRequests pending;
    private final Map<Integer, Stream> streamsById = new HashMap<>();
    private final DefaultHttp2HeadersDecoder headersDecoder = new DefaultHttp2HeadersDecoder(false, MAX_HEADER_BYTES);
    private final ByteBuf headerBlock = Unpooled.buffer(0, MAX_HEADER_BYTES);
    private final Frames clientFrames = new ClientFrames();
    private final Frames serverFrames = new ServerFrames();
    private int remainingPrefaceBytes = PREFACE_BYTES;
    private int lastStreamId;

    Http2Framer(PendingRequests pending) {
        this.pending = pending;
        try {
            // The server's settings may allow the client a larger table than the default.
            headersDecoder.maxHeaderTableSize(MAX_HEADER_BYTES);
        } catch (Http2Exception e) {
            throw new FramingException(e);
        }
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        int prefaceBytes = Math.min(remainingPrefaceBytes, data.readableBytes());
        remainingPrefaceBytes -= prefaceBytes;
        return clientFrames.containsMessage(data.slice().skipBytes(prefaceBytes));
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        return serverFrames.containsMessage(data);
    }

    private void readHeaderBlock(int streamId) {
        Http2Headers headers;
        try {
            // Every block changes the HPACK table, so none can be skipped.
            headers = headersDecoder.decodeHeaders(streamId, headerBlock);
        } catch (Http2Exception e) {
            throw new FramingException(e);
        }
        headerBlock.clear();
        if (streamId > lastStreamId) {
            FramingException.require(streamsById.size() < MAX_STREAMS, "too many open streams");
            lastStreamId = streamId;
            Stream stream = new Stream(headers);
            streamsById.put(streamId, stream);
            stream.startWait();
        }
    }

    private void closeStream(int streamId) {
        Stream stream = streamsById.remove(streamId);
        if (stream != null) {
            stream.endWait();
        }
    }

    private final class Stream {
        private final String method;
        private final String path;
        private @Nullable Request request;

        Stream(Http2Headers headers) {
            method = String.valueOf(headers.method());
            path = String.valueOf(headers.path());
        }

        void startWait() {
            if (request == null) {
                request = pending.startRequest(Http1Framer.createRequest(method, path));
            }
        }

        void endWait() {
            pending.endRequest(request);
            request = null;
        }
    }

    /** A header is a 24-bit length, a type, flags and a stream id. */
    private abstract static class Frames extends FrameReader {
        private boolean isMessageFrame;
        private boolean hasMessage;

        Frames() {
            super(Http2CodecUtil.FRAME_HEADER_LENGTH);
        }

        abstract void readFrame(byte type, Http2Flags flags, int streamId, ByteBuf body);

        /** The pings and window updates that gRPC exchanges during a long poll are not messages. */
        boolean containsMessage(ByteBuf data) {
            hasMessage = isInBody() && isMessageFrame;
            readData(data);
            return hasMessage;
        }

        @Override
        int readHeader(ByteBuf header) {
            isMessageFrame = header.getByte(3) == Http2FrameTypes.DATA || header.getByte(3) == Http2FrameTypes.HEADERS;
            hasMessage |= isMessageFrame;
            return header.getUnsignedMedium(0);
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            readFrame(
                    header.getByte(3),
                    new Http2Flags(header.getUnsignedByte(4)),
                    header.getInt(5) & Integer.MAX_VALUE,
                    body);
        }
    }

    private final class ClientFrames extends Frames {
        @Override
        int getCopyLimit(ByteBuf header) {
            return header.getByte(3) == Http2FrameTypes.DATA ? 1 : MAX_HEADER_BYTES;
        }

        @Override
        void readFrame(byte type, Http2Flags flags, int streamId, ByteBuf body) {
            switch (type) {
                case Http2FrameTypes.HEADERS, Http2FrameTypes.CONTINUATION -> {
                    int paddingBytes = flags.paddingPresent() ? body.readUnsignedByte() : 0;
                    body.skipBytes(flags.priorityPresent() ? PRIORITY_BYTES : 0);
                    headerBlock.writeBytes(body, body.readableBytes() - paddingBytes);
                    if (flags.endOfHeaders()) {
                        readHeaderBlock(streamId);
                    }
                }
                case Http2FrameTypes.DATA -> {
                    // A bidirectional stream carries many requests.
                    Stream stream = streamsById.get(streamId);
                    if (stream != null && body.isReadable()) {
                        stream.startWait();
                    }
                }
                case Http2FrameTypes.RST_STREAM -> closeStream(streamId);
                default -> {}
            }
        }
    }

    private final class ServerFrames extends Frames {
        @Override
        int getCopyLimit(ByteBuf header) {
            return header.getByte(3) == Http2FrameTypes.GO_AWAY ? Integer.BYTES : 0;
        }

        @Override
        void readFrame(byte type, Http2Flags flags, int streamId, ByteBuf body) {
            switch (type) {
                case Http2FrameTypes.DATA, Http2FrameTypes.HEADERS -> {
                    Stream stream = streamsById.get(streamId);
                    if (flags.endOfStream()) {
                        closeStream(streamId);
                    } else if (stream != null && type == Http2FrameTypes.DATA) {
                        stream.endWait();
                    }
                }
                case Http2FrameTypes.RST_STREAM -> closeStream(streamId);
                case Http2FrameTypes.GO_AWAY -> {
                    int lastAcceptedId = body.readInt() & Integer.MAX_VALUE;
                    List.copyOf(streamsById.keySet()).stream()
                            .filter(id -> id > lastAcceptedId)
                            .forEach(Http2Framer.this::closeStream);
                }
                default -> {}
            }
        }
    }
}
