package dev.effectcert.gateway;

import dev.effectcert.evidence.event.DeliveryEvent.AbortedRequest;
import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One client connection, confined to its {@link ConnectionLoop}. Each request is processed as soon as it is read,
 * pipelined or not, so closing a connection discards none. Responses are written in request order.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final int MAX_PIPELINED_REQUESTS = 256;
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final EpollSocketChannel channel;
    private final ConnectionLoop loop;
    private final RequestRouter router;
    private final ReadingPauses pauses;
    private final Deque<Exchange> unanswered = new ArrayDeque<>();
    // Responses that were written after the client's FIN, until its kernel has accepted or refused them.
    private final Deque<Exchange> unconfirmed = new ArrayDeque<>();
    // Reused for every request.
    private final ByteBuf body = Unpooled.buffer(512, Limits.MAX_GATEWAY_REQUEST_BYTES);
    private @Nullable Exchange incomplete;
    // Records a malformed request of an unknown sender, if the bytes after the syntax error hold a step token.
    private @Nullable Runnable malformedRequestRecorder;
    private @Nullable Principal lastPrincipal;
    private boolean isEngineConnection;
    private boolean isInputClosed;
    private boolean isOutputClosed;
    private boolean isFlushScheduled;
    // Hooks read this on other threads.
    private volatile boolean isOpen = true;

    Connection(EpollSocketChannel channel, ConnectionLoop loop, RequestRouter router) {
        this.channel = channel;
        this.loop = loop;
        this.router = router;
        pauses = new ReadingPauses(loop.getLateAckThresholdNs(), this::recordPause);
        // Neither the client's FIN nor a failed write may close the socket while it holds unread requests.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setOption(ChannelOption.AUTO_CLOSE, false);
    }

    /** False after the client's FIN: until a response is written, a half-close looks the same as a close. */
    boolean isOpen() {
        return isOpen;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        loop.addConnection(this);
        updateReading();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest request) {
                startRequest(request);
            }
            if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
                failRequest(part.decoderResult().cause());
            } else if (message instanceof HttpContent content && incomplete != null) {
                readContent(incomplete, content);
            } else if (message instanceof ByteBuf undecoded) {
                scanUndecodedBytes(undecoded);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateReading();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endInput();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        endInput();
        loop.removeConnection(this);
        if (isEngineConnection) {
            router.getLimiter().removeConnection();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || (isInputClosed && cause instanceof UncheckedIOException))) {
            loop.recordEvent(new HarnessFailed("the gateway failed to process a request: " + cause));
        }
        isOpen = false;
        closeChannel();
    }

    void updateReading() {
        // Netty has removed the socket from epoll by now, and enabling reads would fail the channel.
        if (isInputClosed) {
            return;
        }
        boolean isClientReading = channel.isWritable() || !isOpen;
        boolean isBacklogged = !isClientReading || unanswered.size() >= MAX_PIPELINED_REQUESTS;
        setBacklogged(isBacklogged);
        channel.config().setAutoRead(!loop.isOverloaded() && !isBacklogged);
    }

    private void setBacklogged(boolean isBacklogged) {
        if (isBacklogged || pauses.isPaused()) {
            pauses.setPaused(isBacklogged, loop.getTimeNs());
        }
    }

    /** Streams the start of the current pause in reading, if there is one. */
    LongStream streamOpenWaitsNs() {
        return pauses.isPaused() ? LongStream.of(pauses.getStartNs()) : LongStream.empty();
    }

    /** An attempt is timed from its read, so its wait in the socket needs a record of its own. */
    private void recordPause(long durationNs) {
        if (lastPrincipal != null && lastPrincipal.sender().isEngineHost()) {
            loop.recordEvent(lastPrincipal.tenant().wrapEvent(new ReadingPaused(lastPrincipal.sender(), durationNs)));
        }
    }

    /** Writes the responses that no unanswered request precedes. */
    void writeResponses() {
        while (!unanswered.isEmpty() && unanswered.element().isAnswered()) {
            Exchange exchange = unanswered.remove();
            var _ = channel.write(exchange.getResponse())
                    .addListener(write -> finishWrite(exchange, write.isSuccess()));
        }
        flushResponses();
        updateReading();
        closeIfFinished();
    }

    private void closeIfFinished() {
        if (isInputClosed && unconfirmed.isEmpty() && (unanswered.isEmpty() || isOutputClosed)) {
            closeChannel();
        }
    }

    /** Pipelined requests are stored in one batch, so their acks wait for the end of the current task and share a write. */
    private void flushResponses() {
        if (unanswered.isEmpty() || !isOpen) {
            channel.flush();
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            channel.eventLoop().execute(() -> {
                isFlushScheduled = false;
                channel.flush();
            });
        }
    }

    private void finishWrite(Exchange exchange, boolean isWritten) {
        if (isWritten && isInputClosed) {
            unconfirmed.add(exchange);
            if (unconfirmed.size() == 1) {
                loop.submitTask(() -> ReceiptProbe.probeReceipt(channel, this::finishUnconfirmed));
            }
        } else {
            finishResponse(exchange, isWritten && isOpen);
        }
    }

    private void finishUnconfirmed(boolean isReceived) {
        while (!unconfirmed.isEmpty()) {
            finishResponse(unconfirmed.remove(), isReceived);
        }
        closeIfFinished();
    }

    private void finishResponse(Exchange exchange, boolean isDelivered) {
        exchange.finishResponse(isDelivered);
        if (!isDelivered || !exchange.isKeepAlive()) {
            closeOutput();
        }
    }

    /** Sends FIN and keeps reading, so that requests already in transit are recorded. */
    void closeOutput() {
        channel.flush();
        if (!isOutputClosed) {
            isOutputClosed = true;
            isOpen = false;
            var _ = channel.shutdownOutput();
            ScheduledFuture<?> timeout =
                    channel.eventLoop().schedule(this::closeChannel, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            var _ = channel.closeFuture().addListener(_ -> timeout.cancel(false));
        }
    }

    void closeChannel() {
        var _ = channel.close();
    }

    private void startRequest(HttpRequest request) {
        Principal principal = router.resolvePrincipal(request);
        if (principal != null || request.decoderResult().isSuccess()) {
            lastPrincipal = principal;
        }
        // Only a credential attributes a connection to this run's engine, rather than to any local process.
        if (!isEngineConnection && principal != null && principal.sender().isEngineHost()) {
            isEngineConnection = true;
            router.getLimiter().addConnection();
        }
        body.clear();
        Exchange exchange = new Exchange(this, loop, lastPrincipal, request);
        incomplete = exchange;
        if (request.decoderResult().isFailure()) {
            return;
        }
        // Without a sender, the body is read up to the limit, because it may hold a step token.
        if (principal != null && HttpUtil.getContentLength(request, 0L) > body.maxCapacity()) {
            refuseOversizedRequest(exchange);
        } else if (HttpUtil.is100ContinueExpected(request)) {
            var _ = channel.writeAndFlush(Responses.encodeContinue());
        }
    }

    private void readContent(Exchange exchange, HttpContent content) {
        ByteBuf bytes = content.content();
        body.writeBytes(bytes, Math.min(bytes.readableBytes(), body.maxWritableBytes()));
        if (bytes.isReadable()) {
            refuseOversizedRequest(exchange);
        } else if (content instanceof LastHttpContent) {
            completeRequest(exchange);
            router.routeRequest(exchange, body);
        }
    }

    private void failRequest(Throwable cause) {
        // A premature closure is recorded as an aborted request when the input ends.
        if (incomplete != null && !(cause instanceof PrematureChannelClosureException)) {
            Exchange exchange = incomplete;
            InvalidRequestException problem =
                    new InvalidRequestException("the request is not valid HTTP/1.x: " + cause.getMessage());
            if (exchange.getSender() == null && !router.containsStepToken(body)) {
                malformedRequestRecorder = () -> router.refuseRequest(exchange, body, problem);
            }
            refuseLastRequest(exchange, problem);
        }
    }

    private void scanUndecodedBytes(ByteBuf bytes) {
        while (malformedRequestRecorder != null && bytes.isReadable()) {
            // A token may span two reads.
            body.readerIndex(Math.max(0, body.writerIndex() - Limits.MAX_ID_BYTES))
                    .discardReadBytes();
            body.writeBytes(bytes, Math.min(bytes.readableBytes(), body.maxWritableBytes()));
            if (router.containsStepToken(body)) {
                malformedRequestRecorder.run();
                malformedRequestRecorder = null;
            }
        }
    }

    private void refuseOversizedRequest(Exchange exchange) {
        refuseLastRequest(
                exchange,
                new InvalidRequestException(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "the body has more than " + Limits.MAX_GATEWAY_REQUEST_BYTES + " bytes"));
    }

    private void refuseLastRequest(Exchange exchange, InvalidRequestException problem) {
        exchange.disableKeepAlive();
        completeRequest(exchange);
        router.refuseRequest(exchange, body, problem);
    }

    private void completeRequest(Exchange exchange) {
        incomplete = null;
        unanswered.add(exchange);
        updateReading();
    }

    private void endInput() {
        isOpen = false;
        isInputClosed = true;
        setBacklogged(false);
        if (incomplete != null && lastPrincipal != null) {
            loop.recordEvent(incomplete.wrapEvent(new AbortedRequest(lastPrincipal.sender(), incomplete.getPath())));
        }
        incomplete = null;
        writeResponses();
    }
}
