package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.plan.Partition;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Takes a valid attempt from its record to its ack. Confined to its {@link ConnectionLoop}. */
final class PendingAttempt {
    private static final String REFUSAL_MESSAGE = "the effect was not applied; send it again";

    private final Attempt attempt;
    private final Exchange exchange;
    private final ConnectionLoop loop;
    private final GatewayHooks hooks;
    private final Partitions partitions;
    // Set from the record until the outcome of the ack is known.
    private @Nullable EvidenceRecord unackedRecord;

    PendingAttempt(Attempt attempt, Exchange exchange, GatewayHooks hooks, Partitions partitions) {
        this.attempt = attempt;
        this.exchange = exchange;
        this.hooks = hooks;
        this.partitions = partitions;
        loop = exchange.getLoop();
    }

    void recordAttempt() {
        runWhenConnected(Partition.Direction.FROM_HOST, () -> {
            Optional<Refusal> refusal = hooks.chooseRefusal(attempt);
            if (refusal.isPresent()) {
                refuseAttempt(refusal.get());
                return;
            }
            unackedRecord = loop.recordRequest(
                    exchange.wrapEvent(attempt), () -> hooks.onAttemptStored(attempt, exchange), this::sendGone);
            if (unackedRecord != null) {
                loop.addUnackedAttempt(unackedRecord.id(), this);
                exchange.setAttempt(this);
            }
        });
    }

    void runWhenConnected(Partition.Direction direction, Runnable action) {
        partitions.runWhenConnected(attempt.sender().host(), direction, loop, action);
    }

    /** Called when the ack has been written to an open connection. */
    void finishAck() {
        if (unackedRecord != null) {
            resolveAck(unackedRecord, loop.isAckLate(unackedRecord.timeNs()) ? AckOutcome.LATE : null);
            loop.runGuarded(() -> hooks.onAttemptAcked(attempt));
        }
    }

    boolean isUnackedFor(long delayNs) {
        return unackedRecord != null && loop.getElapsedNs(unackedRecord.timeNs()) >= delayNs;
    }

    /** Streams the start of an engine host's wait for this ack. A canary waits for its one shard, and excuses nothing. */
    LongStream streamOpenWaitsNs() {
        return unackedRecord != null && attempt.sender().isEngineHost()
                ? LongStream.of(unackedRecord.timeNs())
                : LongStream.empty();
    }

    void recordMissingAck(AckOutcome outcome) {
        if (unackedRecord != null) {
            resolveAck(unackedRecord, outcome);
        }
    }

    /** The record of a held attempt is discarded, so its response is no ack. */
    private void sendGone() {
        if (unackedRecord != null) {
            resolveAck(unackedRecord, null);
        }
        exchange.sendGone();
    }

    private void refuseAttempt(Refusal refusal) {
        Event event = exchange.wrapEvent(new AttemptRefused(
                attempt.step(),
                attempt.sender(),
                attempt.logicalId(),
                attempt.deliveryId(),
                attempt.executionId(),
                refusal));
        loop.recordRequest(event, () -> sendRefusal(refusal), exchange::sendGone);
    }

    private void sendRefusal(Refusal refusal) {
        switch (refusal) {
            case UNAVAILABLE -> exchange.sendError(HttpResponseStatus.SERVICE_UNAVAILABLE, REFUSAL_MESSAGE);
            case TOO_MANY_REQUESTS -> exchange.sendError(HttpResponseStatus.TOO_MANY_REQUESTS, REFUSAL_MESSAGE);
            case CONNECTION_CLOSED -> exchange.closeConnection();
        }
    }

    private void resolveAck(EvidenceRecord record, @Nullable AckOutcome anomaly) {
        unackedRecord = null;
        loop.removeUnackedAttempt(record.id());
        if (anomaly != null) {
            loop.recordEvent(exchange.wrapEvent(new AckAnomaly(
                    attempt.step(), attempt.sender(), record.id(), anomaly, loop.getElapsedNs(record.timeNs()))));
        }
    }
}
