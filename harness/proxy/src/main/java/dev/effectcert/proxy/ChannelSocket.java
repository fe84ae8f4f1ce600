package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;

/** A TCP socket on loopback. It uses Netty directly, because a Vert.x socket cannot be half closed. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel, which channelInactive reports.
final class ChannelSocket implements LinkSocket {
    private final SocketChannel channel;
    private boolean inputEnded;
    private boolean outputEnded;

    ChannelSocket(SocketChannel channel) {
        this.channel = channel;
    }

    @Override
    public void attachPipes(Pipe input, Pipe output) {
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object data) {
                input.onData((ByteBuf) data);
            }

            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                output.updateReading();
            }

            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof ChannelInputShutdownEvent && channel.isOpen()) {
                    inputEnded = true;
                    input.onEndOfFile();
                    closeIfEnded();
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                channel.close();
                if (!(cause instanceof IOException)) {
                    context.fireExceptionCaught(cause);
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                input.onSourceClosed(!inputEnded || !outputEnded);
            }
        });
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void writeData(ByteBuf data) {
        channel.writeAndFlush(data);
    }

    @Override
    public void shutdownOutput() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(_ -> channel.shutdownOutput().addListener(shutdown -> {
                    outputEnded = shutdown.isSuccess();
                    if (outputEnded) {
                        closeIfEnded();
                    } else {
                        channel.close();
                    }
                }));
    }

    @Override
    public void resetConnection() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            if (channel.isOpen()) {
                channel.config().setSoLinger(0);
                channel.close();
            }
        });
    }

    private void closeIfEnded() {
        if (inputEnded && outputEnded) {
            channel.close();
        }
    }
}
