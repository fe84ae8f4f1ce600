package dev.effectcert.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/** Netty discards all input from a syntax error on. This decoder passes those bytes on as plain buffers. */
final class RequestDecoder extends HttpRequestDecoder {
    private boolean hasFailed;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        hasFailed |= !output.isEmpty()
                && output.getLast() instanceof HttpObject part
                && part.decoderResult().isFailure();
        if (hasFailed) {
            output.add(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
        }
    }
}
