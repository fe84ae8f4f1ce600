package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Frames HTTP/1.1. A request is pending from the end of its headers to the end of its response's body. */
final class Http1Framer implements Framer {
    private static final int MAX_TARGET_LENGTH = 1024;
    private static final int MAX_HEADER_BYTES = 64 * 1024;
    private static final Pattern QUERY_VALUE = Pattern.compile("=[^&]*");
    /** Heap buffers need no release, so the decoders need not be closed. */
    private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

    private static final HttpDecoderConfig CONFIG =
            new HttpDecoderConfig().setMaxInitialLineLength(MAX_HEADER_BYTES).setMaxHeaderSize(MAX_HEADER_BYTES);

    private final PendingRequests pending;
    /** The methods of the requests whose final response has not begun. */
    private final Deque<HttpMethod> methods = new ArrayDeque<>();

    private final EmbeddedChannel requestDecoder = createChannel(new HttpRequestDecoder(CONFIG));
    private final EmbeddedChannel responseDecoder = createChannel(new ResponseDecoder());
    private boolean isFinalResponse;

    Http1Framer(PendingRequests pending) {
        this.pending = pending;
    }

    /** The shape keeps the names of query parameters, because one of them may make the request a long poll. */
    static Request createRequest(String method, String target) {
        String text = method + " " + target.substring(0, Math.min(target.length(), MAX_TARGET_LENGTH));
        return new Request(
                line -> Shapes.removeIds(
                        QUERY_VALUE.matcher(line.replace('?', '&')).replaceAll("")),
                text.getBytes(StandardCharsets.ISO_8859_1));
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        decodeData(requestDecoder, data, part -> {
            if (part instanceof HttpRequest request) {
                methods.add(request.method());
                pending.startRequest(createRequest(request.method().name(), request.uri()));
            }
        });
        return true;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        decodeData(responseDecoder, data, part -> {
            if (part instanceof HttpResponse response) {
                FramingException.require(
                        !response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS), "the protocol was upgraded");
                isFinalResponse = isFinal(response);
            }
            if (part instanceof LastHttpContent && isFinalResponse) {
                pending.endRequest(pending.getOldest());
            }
        });
        return true;
    }

    private static boolean isFinal(HttpResponse response) {
        return response.status().codeClass() != HttpStatusClass.INFORMATIONAL;
    }

    private static EmbeddedChannel createChannel(ChannelHandler decoder) {
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        channel.config().setAllocator(ALLOCATOR);
        return channel;
    }

    private static void decodeData(EmbeddedChannel decoder, ByteBuf data, Consumer<HttpObject> consumer) {
        // A decoder may append to its input, so it gets a copy.
        decoder.writeInbound(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data)));
        for (HttpObject part = decoder.readInbound(); part != null; part = decoder.readInbound()) {
            FramingException.require(part.decoderResult().isSuccess(), "an HTTP message is malformed");
            consumer.accept(part);
        }
    }

    private final class ResponseDecoder extends HttpResponseDecoder {
        ResponseDecoder() {
            super(CONFIG);
        }

        @Override
        protected boolean isContentAlwaysEmpty(HttpMessage message) {
            return (isFinal((HttpResponse) message) && HttpMethod.HEAD.equals(methods.poll()))
                    || super.isContentAlwaysEmpty(message);
        }
    }
}
