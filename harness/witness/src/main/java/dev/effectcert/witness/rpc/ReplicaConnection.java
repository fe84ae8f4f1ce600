package dev.effectcert.witness.rpc;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import io.vertx.core.parsetools.RecordParser;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One connection to a replica and its outstanding calls. After a failure it fails every call. Owned by an event loop. */
final class ReplicaConnection {
    private static final int MAX_OUTSTANDING_BYTES = 8 << 20;
    private static final int CALL_OVERHEAD_BYTES = 512;
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_SILENT_CHECKS = 5;

    record Call<T>(Frame request, Function<Buffer, T> decoder, CompletableFuture<T> result) {
        int getByteCount() {
            return CALL_OVERHEAD_BYTES + request.body().length();
        }

        void acceptResponse(Frame response) {
            if (response.type() != Frame.Type.SUCCESS) {
                result.completeExceptionally(new IOException(response.subject()));
                return;
            }
            try {
                result.complete(decoder.apply(response.body()));
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        }
    }

    private final Scheduler scheduler;
    private final Map<Long, Call<?>> outstanding = new LinkedHashMap<>();
    // One instance, because a paused replica refuses thousands of calls a second.
    private final IOException overload =
            new IOException("outstanding calls exceed " + MAX_OUTSTANDING_BYTES + " bytes");
    private @Nullable NetSocket socket;
    private @Nullable Throwable failure;
    private long failureNs;
    private int outstandingBytes;
    private int silentCheckCount;

    ReplicaConnection(Scheduler scheduler, Future<NetSocket> connecting) {
        this.scheduler = scheduler;
        connecting.onComplete(this::attachSocket, this::failConnection);
    }

    void sendCall(Call<?> call) {
        if (failure != null || outstandingBytes > MAX_OUTSTANDING_BYTES) {
            call.result().completeExceptionally(failure != null ? failure : overload);
            return;
        }
        outstanding.put(call.request().callId(), call);
        outstandingBytes += call.getByteCount();
        if (socket != null) {
            socket.write(call.request().encode());
        }
    }

    boolean hasBeenFailedFor(Duration duration) {
        return failure != null && scheduler.getNanoTime() - failureNs >= duration.toNanos();
    }

    void failConnection(Throwable cause) {
        if (failure != null) {
            return;
        }
        failure = cause;
        failureNs = scheduler.getNanoTime();
        if (socket != null) {
            socket.close();
        }
        List<Call<?>> calls = List.copyOf(outstanding.values());
        outstanding.clear();
        calls.forEach(call -> call.result().completeExceptionally(cause));
    }

    private void attachSocket(NetSocket connected) {
        if (failure != null) {
            connected.close();
            return;
        }
        socket = connected;
        RecordParser parser = Frame.createParser(connected, this::completeCall);
        connected.handler(data -> {
            silentCheckCount = 0;
            parser.handle(data);
        });
        connected.exceptionHandler(this::failConnection);
        connected.closeHandler(_ -> failConnection(new IOException("connection closed")));
        List.copyOf(outstanding.values())
                .forEach(call -> connected.write(call.request().encode()));
        connected.resume();
        checkTimeout();
    }

    private void completeCall(Frame response) {
        Call<?> call = outstanding.remove(response.callId());
        if (call != null) {
            outstandingBytes -= call.getByteCount();
            call.acceptResponse(response);
        }
    }

    /** Counts checks instead of time, so that a pause of this process does not time out a healthy replica. */
    private void checkTimeout() {
        if (!outstanding.isEmpty() && ++silentCheckCount > MAX_SILENT_CHECKS) {
            failConnection(new IOException("no response for "
                    + CHECK_INTERVAL.multipliedBy(MAX_SILENT_CHECKS).toSeconds() + " s"));
        } else if (failure == null) {
            scheduler.scheduleTask(CHECK_INTERVAL, this::checkTimeout);
        }
    }
}
