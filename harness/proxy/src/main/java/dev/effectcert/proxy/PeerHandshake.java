package dev.effectcert.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers {@code CONNECT host-N:80} on a host's peer proxy port, then passes the rest of the stream on unchanged. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PeerHandshake extends ByteToMessageDecoder {
    private static final int MAX_REQUEST_BYTES = 8192;
    private static final String END_OF_HEADERS = "\r\n\r\n";
    private static final Pattern REQUEST_LINE = Pattern.compile("CONNECT host-(\\d{1,9})(:80)? HTTP/1\\.[01]\r\n");

    private final Predicate<LinkTarget> targetExists;
    private final Consumer<LinkTarget.Host> connector;

    private PeerHandshake(Predicate<LinkTarget> targetExists, Consumer<LinkTarget.Host> connector) {
        this.targetExists = targetExists;
        this.connector = connector;
    }

    /** Calls {@code connector} once {@code channel} has named a host that {@code routes} know. */
    static void readRequest(Channel channel, LinkRoutes routes, Consumer<LinkTarget.Host> connector) {
        channel.pipeline().addLast(new PeerHandshake(target -> routes.findRoute(target) != null, connector));
        channel.config().setAutoRead(true);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        String request = input.toString(
                input.readerIndex(), Math.min(input.readableBytes(), MAX_REQUEST_BYTES), StandardCharsets.ISO_8859_1);
        int endIndex = request.indexOf(END_OF_HEADERS);
        if (endIndex < 0 && request.length() < MAX_REQUEST_BYTES) {
            return;
        }
        Matcher requestLine = REQUEST_LINE.matcher(request);
        if (endIndex < 0 || !requestLine.lookingAt()) {
            refuseRequest(
                    context,
                    input,
                    "400 Bad Request",
                    "expected CONNECT host-N:80 in at most " + MAX_REQUEST_BYTES + " bytes");
            return;
        }
        LinkTarget.Host target = new LinkTarget.Host(Integer.parseInt(requestLine.group(1)));
        if (!targetExists.test(target)) {
            refuseRequest(context, input, "404 Not Found", "this run has no host " + target.host());
            return;
        }
        input.skipBytes(endIndex + END_OF_HEADERS.length());
        writeText(context, "HTTP/1.1 200 OK" + END_OF_HEADERS);
        connector.accept(target);
        context.pipeline().remove(this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // The only event on this pipeline is the end of the input, which leaves the request incomplete.
        context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private static void refuseRequest(ChannelHandlerContext context, ByteBuf input, String status, String problem) {
        input.skipBytes(input.readableBytes());
        writeText(
                context,
                "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: " + problem.length() + END_OF_HEADERS
                        + problem);
        context.close();
    }

    private static void writeText(ChannelHandlerContext context, String text) {
        context.writeAndFlush(Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
    }
}
