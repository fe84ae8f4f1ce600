package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames of one direction of HTTP/2. A header is a 24-bit length, a type, flags and a stream id.
 *
 * <p>A held stream changes the order of header blocks, on which HPACK's table depends. So each intercepted block is
 * encoded again, without the table.
 */
abstract class Http2Frames extends FrameReader {
    private static final int PRIORITY_BYTES = 5;
    private static final int DATA_PREFIX_BYTES = 8;
    private static final int MAX_HEADER_BYTES = 1024 * 1024;
    /** Sets the size of the table to 0, which satisfies any limit in the receiver's settings. */
    private static final int EMPTY_TABLE_INSTRUCTION = 0x20;

    private final @Nullable Segmenter segmenter;
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(false, MAX_HEADER_BYTES);
    private final DefaultHttp2HeadersEncoder encoder =
            new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE);
    private final ByteBuf headerBlock = Unpooled.buffer(0, MAX_HEADER_BYTES);
    private boolean headersEndStream;

    /** The stream that the current block promises, or 0 if the block began with HEADERS. */
    private int promisedStreamId;

    Http2Frames(boolean fromClient, @Nullable MessageSplitter splitter) {
        super(Http2CodecUtil.FRAME_HEADER_LENGTH);
        segmenter = splitter == null ? null : splitter.getSegmenter(fromClient);
        if (segmenter != null) {
            segmenter.setRequiresWholeFrames(true);
        }
        try {
            // The receiver's settings may allow a larger table than the default.
            decoder.maxHeaderTableSize(MAX_HEADER_BYTES);
        } catch (Http2Exception e) {
            throw new FramingException(e);
        }
    }

    /** Returns the message that the block completes. */
    abstract Segment.@Nullable Label readHeaders(int streamId, Http2Headers headers, boolean endsStream);

    /** Returns the message that the frame completes. Without interception, {@code payload} is only a prefix. */
    abstract Segment.@Nullable Label readPayload(int streamId, ByteBuf payload, boolean endsStream);

    abstract void readReset(int streamId);

    abstract void readGoAway(int lastAcceptedStreamId, boolean isError);

    @Override
    final int readHeader(ByteBuf header) {
        return header.getUnsignedMedium(0);
    }

    /** The pings and window updates that gRPC exchanges during a long poll are not messages. */
    @Override
    final boolean isMessageFrame(ByteBuf header) {
        return header.getByte(3) == Http2FrameTypes.DATA || header.getByte(3) == Http2FrameTypes.HEADERS;
    }

    @Override
    final int getCopyLimit(ByteBuf header) {
        boolean needsBody = header.getByte(3) != Http2FrameTypes.DATA || segmenter != null;
        return needsBody ? Integer.MAX_VALUE : DATA_PREFIX_BYTES;
    }

    @Override
    final void readFrame(ByteBuf header, ByteBuf body) {
        byte type = header.getByte(3);
        Http2Flags flags = new Http2Flags(header.getUnsignedByte(4));
        int streamId = header.getInt(5) & Integer.MAX_VALUE;
        switch (type) {
            case Http2FrameTypes.DATA ->
                endFrame(streamId, readPayload(streamId, removePadding(header, flags, body), flags.endOfStream()));
            case Http2FrameTypes.HEADERS, Http2FrameTypes.PUSH_PROMISE -> {
                ByteBuf fragment = removePadding(header, flags, body);
                boolean isPromise = type == Http2FrameTypes.PUSH_PROMISE;
                headersEndStream = !isPromise && flags.endOfStream();
                promisedStreamId = isPromise ? fragment.readInt() : 0;
                readFragment(
                        streamId,
                        flags,
                        fragment.skipBytes(!isPromise && flags.priorityPresent() ? PRIORITY_BYTES : 0));
            }
            case Http2FrameTypes.CONTINUATION -> readFragment(streamId, flags, body);
            case Http2FrameTypes.RST_STREAM -> {
                readReset(streamId);
                endFrame(streamId, null);
            }
            case Http2FrameTypes.GO_AWAY -> {
                readGoAway(body.readInt() & Integer.MAX_VALUE, body.readInt() != 0);
                endFrame(Segment.CONNECTION_STREAM_ID, null);
            }
            default -> endFrame(Segment.CONNECTION_STREAM_ID, null);
        }
    }

    private static ByteBuf removePadding(ByteBuf header, Http2Flags flags, ByteBuf body) {
        int paddingBytes = flags.paddingPresent() ? body.readUnsignedByte() : 0;
        return body.writerIndex(Math.min(body.writerIndex(), header.getUnsignedMedium(0) - paddingBytes));
    }

    private void endFrame(int streamId, Segment.@Nullable Label label) {
        if (segmenter != null) {
            segmenter.addSegment(segmenter.takeData(getUnreadBytes()), streamId, label);
        }
    }

    private void readFragment(int streamId, Http2Flags flags, ByteBuf fragment) {
        headerBlock.writeBytes(fragment);
        if (flags.endOfHeaders()) {
            endHeaderBlock(streamId);
        }
    }

    private void endHeaderBlock(int streamId) {
        try {
            // Every block changes the HPACK table, so none can be skipped.
            Http2Headers headers = decoder.decodeHeaders(streamId, headerBlock);
            headerBlock.clear();
            Segment.Label label = promisedStreamId == 0 ? readHeaders(streamId, headers, headersEndStream) : null;
            if (segmenter != null) {
                ByteBuf frames = encodeHeaders(streamId, headers);
                segmenter.takeData(getUnreadBytes());
                // Streams must open in the order of their ids.
                segmenter.addSegment(frames, headers.method() == null ? streamId : Segment.CONNECTION_STREAM_ID, label);
            }
        } catch (Http2Exception e) {
            throw new FramingException(e);
        }
    }

    private ByteBuf encodeHeaders(int streamId, Http2Headers headers) throws Http2Exception {
        ByteBuf block =
                promisedStreamId == 0 ? Unpooled.buffer() : Unpooled.buffer().writeInt(promisedStreamId);
        byte firstType = promisedStreamId == 0 ? Http2FrameTypes.HEADERS : Http2FrameTypes.PUSH_PROMISE;
        encoder.encodeHeaders(streamId, headers, block.writeByte(EMPTY_TABLE_INSTRUCTION));
        ByteBuf frames = Unpooled.buffer();
        while (block.isReadable()) {
            boolean isFirst = !frames.isReadable();
            ByteBuf fragment = block.readSlice(Math.min(block.readableBytes(), Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
            Http2CodecUtil.writeFrameHeader(
                    frames,
                    fragment.readableBytes(),
                    isFirst ? firstType : Http2FrameTypes.CONTINUATION,
                    new Http2Flags().endOfStream(isFirst && headersEndStream).endOfHeaders(!block.isReadable()),
                    streamId);
            frames.writeBytes(fragment);
        }
        return frames;
    }
}
