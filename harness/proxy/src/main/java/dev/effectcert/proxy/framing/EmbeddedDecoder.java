package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;

/** Runs a Netty decoder over one direction. The decoder must act on its own output, which is discarded. */
final class EmbeddedDecoder {
    /** Heap buffers need no release, so the channel need not be closed. */
    private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

    private final EmbeddedChannel channel;

    EmbeddedDecoder(ChannelHandler decoder) {
        channel = new EmbeddedChannel(decoder);
        channel.config().setAllocator(ALLOCATOR);
    }

    void readData(ByteBuf data) {
        // A decoder may change its input, so it gets a copy.
        channel.writeInbound(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data)));
        channel.inboundMessages().clear();
    }
}
