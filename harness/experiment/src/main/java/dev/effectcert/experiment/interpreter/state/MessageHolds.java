package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.Cell;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.ReleasedMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Holds and releases messages, and records every hold, however short. Thread-safe. */
public final class MessageHolds {
    private final Cell cell;
    private final IdleTraffic idleTraffic;
    /** By message id. The host may have restarted by the time of the release. */
    private final Map<Long, Sender> senders = new ConcurrentHashMap<>();

    private final Map<Long, Sender> peers = new ConcurrentHashMap<>();

    /** By exchange id. */
    private final Map<Long, Long> peerRequestTimesNs = new ConcurrentHashMap<>();

    public MessageHolds(Cell cell, IdleTraffic idleTraffic) {
        this.cell = cell;
        this.idleTraffic = idleTraffic;
    }

    public boolean isIdleTraffic(Message message) {
        return idleTraffic.isIdleShape(message.shape());
    }

    /** Must be called for each message, held or not. */
    public void noteMessage(Message message) {
        if (message.kind() == Message.Kind.REQUEST && message.peer().isPresent()) {
            peerRequestTimesNs.putIfAbsent(message.exchangeId(), message.arrivalTimeNs());
        }
    }

    /** Returns the decision that the interceptor must give for {@code message}. */
    public Decision holdMessage(Message message) {
        boolean isRequest = message.kind() == Message.Kind.REQUEST;
        Sender sender = cell.getSender(message.host());
        senders.put(message.id(), sender);
        recordHoldStart(message, sender, isRequest);
        message.peer().ifPresent(host -> {
            Sender peer = cell.getSender(host);
            peers.put(message.id(), peer);
            if (!peer.equals(sender)) {
                recordHoldStart(message, peer, !isRequest);
            }
        });
        return Decision.HOLD;
    }

    /** The records of an agent that is lost during a hold then still show that hold. */
    private void recordHoldStart(Message message, Sender sender, boolean fromHost) {
        cell.getRecorder()
                .recordEvent(new MessageHoldStarted(sender, message.shape(), fromHost, isIdleTraffic(message)));
    }

    /** Releases {@code messages} together, and completes once their holds are recorded. */
    public CompletableFuture<?> releaseMessages(List<Message> messages) {
        return cell.getInterception()
                .releaseMessages(messages)
                .thenAccept(releases -> releases.forEach(this::recordHold));
    }

    /** A message between two hosts is recorded for both: either can be the executor that depends on it. */
    private void recordHold(ReleasedMessage release) {
        Message message = release.message();
        boolean isRequest = message.kind() == Message.Kind.REQUEST;
        Sender sender = Objects.requireNonNull(senders.remove(message.id()));
        recordHoldOfHost(release, sender, isRequest, null);
        Sender peer = peers.remove(message.id());
        // A host does not wait for its own reply, unless that is its sign of life or blocks what follows.
        boolean holdsPeer = isRequest || isIdleTraffic(message) || release.blockedMessageCount() > 0;
        if (peer != null && !peer.equals(sender)) {
            recordHoldOfHost(
                    release,
                    peer,
                    !isRequest,
                    holdsPeer
                            ? null
                            : message.arrivalTimeNs() - peerRequestTimesNs.getOrDefault(message.exchangeId(), 0L));
        }
    }

    private void recordHoldOfHost(
            ReleasedMessage release, Sender sender, boolean fromHost, @Nullable Long replyDelayNs) {
        Message message = release.message();
        Recorder recorder = cell.getRecorder();
        recorder.recordEvent(new MessageHeld(
                sender,
                message.shape(),
                fromHost,
                isIdleTraffic(message),
                release.blockedMessageCount(),
                !release.isConnectionOpen(),
                recorder.getTimeNs() - message.arrivalTimeNs(),
                replyDelayNs));
    }
}
