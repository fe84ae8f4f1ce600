package dev.effectcert.bench;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * One keep-alive HTTP/1.1 connection, which pipelines the requests of the clients that share it. It shares the machine
 * with the gateway, so it skips a general client's codec: every ack is the same bytes, and any other response fails the
 * benchmark. Owned by an event loop.
 */
final class HttpEffectClient extends SimpleChannelInboundHandler<ByteBuf> implements EffectStore.Client {
    private static final String ACK = "HTTP/1.1 204 No Content\r\nconnection: keep-alive\r\n\r\n";

    private final String requestHead;
    private final Channel channel;
    private final Deque<CompletableFuture<Void>> responses = new ArrayDeque<>();
    private String partialAck = "";

    /** Blocks until it has connected. */
    HttpEffectClient(EventLoop eventLoop, URI gateway, String credential) {
        requestHead =
                "POST %s HTTP/1.1\r\nhost: %s\r\nauthorization: Bearer %s\r\ncontent-type: application/json\r\ncontent-length: "
                        .formatted(Routes.EFFECTS, gateway.getAuthority(), credential);
        channel = new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .handler(this)
                .connect(gateway.getHost(), gateway.getPort())
                .syncUninterruptibly()
                .channel();
        // The requests of one event loop iteration share a system call.
        channel.pipeline().addFirst(new FlushConsolidationHandler(Integer.MAX_VALUE, true));
    }

    @Override
    public CompletableFuture<?> sendEffect(Effect effect) {
        byte[] body = Json.encode(effect);
        byte[] head = (requestHead + body.length + "\r\n\r\n").getBytes(StandardCharsets.ISO_8859_1);
        CompletableFuture<Void> response = new CompletableFuture<>();
        responses.add(response);
        var _ = channel.writeAndFlush(
                channel.alloc()
                        .directBuffer(head.length + body.length)
                        .writeBytes(head)
                        .writeBytes(body),
                channel.voidPromise());
        return response;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        String text = partialAck + bytes.toString(StandardCharsets.ISO_8859_1);
        int index = 0;
        for (; text.startsWith(ACK, index); index += ACK.length()) {
            responses.remove().complete(null);
        }
        partialAck = text.substring(index);
        if (!ACK.startsWith(partialAck)) {
            exceptionCaught(context, new IOException("expected an ack, got: " + partialAck));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, new IOException("the gateway closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        responses.forEach(response -> response.completeExceptionally(cause));
    }
}
