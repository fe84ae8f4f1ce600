package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Frames HTTP/2, and so gRPC, stream by stream. A request is pending from the end of the client's half of its stream
 * until the server sends data or ends the stream. Response headers do not answer it, because a server may send them
 * before it starts to work.
 */
final class Http2Framer implements Framer {
    private static final int PREFACE_BYTES = 24;
    private static final int MAX_STREAMS = 16 * 1024;

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final Map<Integer, Stream> streamsById = new HashMap<>();
    private final Frames clientFrames;
    private final Frames serverFrames;
    private int remainingPrefaceBytes = PREFACE_BYTES;
    private int lastStreamId;
    private boolean hasServerGoAway;
    private CloseNotice closeNotice = CloseNotice.NONE;

    Http2Framer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
        clientFrames = new Frames(/* fromClient= */ true);
        serverFrames = new Frames(/* fromClient= */ false);
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        int prefaceBytes = Math.min(remainingPrefaceBytes, data.readableBytes());
        remainingPrefaceBytes -= prefaceBytes;
        if (prefaceBytes > 0 && splitter != null) {
            splitter.endClientControl(data.readableBytes() - prefaceBytes);
        }
        return clientFrames.containsMessage(data.slice().skipBytes(prefaceBytes));
    }

    @Override
    public boolean hasOpenCall() {
        return !streamsById.isEmpty();
    }

    @Override
    public CloseNotice getCloseNotice() {
        return closeNotice;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        if (splitter != null && data.isReadable()) {
            splitter.getHttp2Rejections().noteServerPreface();
        }
        return serverFrames.containsMessage(data);
    }

    private void closeStream(int streamId, boolean fromClient) {
        Stream stream = streamsById.remove(streamId);
        if (stream != null) {
            if (splitter != null) {
                splitter.getSegmenter(/* fromClient= */ true).removeIncompleteStream(streamId);
            }
            // A server that is leaving has ended a request without a result.
            if (!fromClient && stream.request != null && hasServerGoAway) {
                closeNotice = CloseNotice.ERROR_REPLY;
            }
            stream.endWait();
        }
    }

    private final class Stream {
        private final String method;
        private final String path;
        private final DuplexWaits duplexWaits = new DuplexWaits(pending);
        private final @Nullable Http2Messages messages;
        private @Nullable Request request;
        private boolean hasServerData;

        Stream(int streamId, Http2Headers headers) {
            method = String.valueOf(headers.method());
            path = String.valueOf(headers.path());
            messages = splitter == null
                    ? null
                    : new Http2Messages(
                            splitter, streamId, HttpShapes.createRequest(method, path, /* isFramed= */ true), headers);
        }

        void readClientFrame(boolean hasData, boolean endsStream) {
            if (endsStream && !hasServerData) {
                request = pending.startRequest(HttpShapes.createRequest(method, path, /* isFramed= */ true));
            } else if (hasData) {
                duplexWaits.addClientMessage(() -> HttpShapes.createRequest(method, path, /* isFramed= */ false));
            }
        }

        void readStatus(Http2Headers headers) {
            TransientError.findInHttp(headers.getInt(":status", 0))
                    .or(() -> TransientError.findInGrpc(headers.getInt("grpc-status", 0)))
                    .ifPresent(error -> pending.reportError(
                            messages == null
                                    ? HttpShapes.createRequest(method, path, /* isFramed= */ true)
                                    : messages.getRequest(),
                            error));
            if (messages != null) {
                messages.readStatus(headers);
            }
        }

        void endWait() {
            hasServerData = true;
            duplexWaits.addServerMessage();
            pending.endRequest(request);
            request = null;
        }
    }

    private final class Frames extends Http2Frames {
        private final boolean fromClient;

        Frames(boolean fromClient) {
            super(fromClient, splitter);
            this.fromClient = fromClient;
        }

        @Override
        Segment.@Nullable Label readHeaders(int streamId, Http2Headers headers, boolean endsStream) {
            if (fromClient && streamId > lastStreamId) {
                lastStreamId = streamId;
                // The receiver of re-encoded headers cannot read the sender's own, so interception must continue.
                FramingException.require(splitter != null || streamsById.size() < MAX_STREAMS, "too many open streams");
                if (streamsById.size() < MAX_STREAMS) {
                    streamsById.put(streamId, new Stream(streamId, headers));
                }
            }
            Stream stream = streamsById.get(streamId);
            if (!fromClient && stream != null) {
                stream.readStatus(headers);
            }
            return readPayload(streamId, Unpooled.EMPTY_BUFFER, endsStream);
        }

        @Override
        Segment.@Nullable Label readPayload(int streamId, ByteBuf payload, boolean endsStream) {
            Stream stream = streamsById.get(streamId);
            if (stream == null) {
                return null;
            }
            if (fromClient) {
                stream.readClientFrame(payload.isReadable(), endsStream);
            } else if (payload.isReadable()) {
                stream.endWait();
            }
            if (!fromClient && endsStream) {
                closeStream(streamId, /* fromClient= */ false);
            }
            return stream.messages == null ? null : stream.messages.readPayload(fromClient, payload, endsStream);
        }

        @Override
        void readReset(int streamId) {
            if (fromClient && streamsById.containsKey(streamId)) {
                pending.reportCancellation();
            }
            closeStream(streamId, fromClient);
        }

        @Override
        void readGoAway(int lastAcceptedStreamId, boolean isError) {
            hasServerGoAway |= !fromClient;
            CloseNotice serverNotice = isError ? CloseNotice.ERROR : CloseNotice.BY_SERVER;
            closeNotice = closeNotice.combineWith(fromClient ? CloseNotice.BY_CLIENT : serverNotice);
            List.copyOf(streamsById.keySet()).stream()
                    .filter(id -> !fromClient && id > lastAcceptedStreamId)
                    .forEach(id -> closeStream(id, /* fromClient= */ false));
        }
    }
}
