package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.ReleasedMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Holds and releases messages, and records every hold, however short. Thread-safe. */
public final class MessageHolds {
    private final Cell cell;
    private final IdleTraffic idleTraffic;
    private final @Nullable Integer batchIndex;
    /** By message id. */
    private final Map<Long, Hold> holds;
    /** By exchange id. */
    private final Map<Long, Long> peerRequestTimesNs;

    /** The senders are those at the start of the hold, since a host may have restarted by the time of the release. */
    private record Hold(
            Sender sender,
            @Nullable Sender peer,
            AtomicInteger holderCount,
            Set<Integer> batchIndexes,
            CompletableFuture<Boolean> recording) {}

    public MessageHolds(Cell cell, IdleTraffic idleTraffic) {
        this(cell, idleTraffic, null, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    private MessageHolds(
            Cell cell,
            IdleTraffic idleTraffic,
            @Nullable Integer batchIndex,
            Map<Long, Hold> holds,
            Map<Long, Long> peerRequestTimesNs) {
        this.cell = cell;
        this.idleTraffic = idleTraffic;
        this.batchIndex = batchIndex;
        this.holds = holds;
        this.peerRequestTimesNs = peerRequestTimesNs;
    }

    /** Returns a view of the same holds, which attributes its own to the experiment at {@code batchIndex}. */
    public MessageHolds shareHolds(int batchIndex) {
        return new MessageHolds(cell, idleTraffic, batchIndex, holds, peerRequestTimesNs);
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

    /** Returns the decision that the interceptor must give for {@code message}. Each call needs its own release. */
    public Decision holdMessage(Message message) {
        Hold hold = holds.computeIfAbsent(message.id(), _ -> startHold(message));
        hold.holderCount().incrementAndGet();
        if (batchIndex != null) {
            hold.batchIndexes().add(batchIndex);
        }
        return Decision.HOLD;
    }

    private Hold startHold(Message message) {
        boolean isRequest = message.kind() == Message.Kind.REQUEST;
        Sender sender = cell.getSender(message.host());
        Sender peer = message.peer().isPresent() ? cell.getSender(message.peer().getAsInt()) : null;
        recordHoldStart(message, sender, isRequest);
        if (peer != null && !peer.equals(sender)) {
            recordHoldStart(message, peer, !isRequest);
        }
        return new Hold(sender, peer, new AtomicInteger(), new ConcurrentSkipListSet<>(), new CompletableFuture<>());
    }

    /** The records of an agent that is lost during a hold then still show that hold. */
    private void recordHoldStart(Message message, Sender sender, boolean fromHost) {
        cell.getRecorder()
                .recordEvent(new MessageHoldStarted(sender, message.shape(), fromHost, isIdleTraffic(message)));
    }

    /** Releases together those of {@code messages} that nobody else holds, and completes once all their holds are recorded. */
    public CompletableFuture<?> releaseMessages(List<Message> messages) {
        List<Message> freeMessages = new ArrayList<>();
        List<CompletableFuture<?>> recordings = new ArrayList<>();
        for (Message message : messages) {
            Hold hold = Objects.requireNonNull(holds.get(message.id()));
            if (hold.holderCount().decrementAndGet() == 0) {
                freeMessages.add(message);
            } else {
                recordings.add(hold.recording());
            }
        }
        if (!freeMessages.isEmpty()) {
            recordings.add(cell.getInterception()
                    .releaseMessages(freeMessages)
                    .thenAccept(releases -> releases.forEach(this::recordHold)));
        }
        return CompletableFuture.allOf(recordings.toArray(CompletableFuture<?>[]::new));
    }

    /** A message between two hosts is recorded for both: either can be the executor that depends on it. */
    private void recordHold(ReleasedMessage release) {
        Message message = release.message();
        boolean isRequest = message.kind() == Message.Kind.REQUEST;
        Hold hold = Objects.requireNonNull(holds.remove(message.id()));
        Sender sender = hold.sender();
        recordHoldOfHost(release, hold, sender, isRequest, null);
        Sender peer = hold.peer();
        // A host does not wait for its own reply, unless that is its sign of life or blocks what follows.
        boolean holdsPeer = isRequest || isIdleTraffic(message) || release.blockedMessageCount() > 0;
        if (peer != null && !peer.equals(sender)) {
            recordHoldOfHost(
                    release,
                    hold,
                    peer,
                    !isRequest,
                    holdsPeer
                            ? null
                            : message.arrivalTimeNs() - peerRequestTimesNs.getOrDefault(message.exchangeId(), 0L));
        }
        hold.recording().complete(true);
    }

    private void recordHoldOfHost(
            ReleasedMessage release, Hold hold, Sender sender, boolean fromHost, @Nullable Long replyDelayNs) {
        Message message = release.message();
        Recorder recorder = cell.getRecorder();
        MessageHeld event = new MessageHeld(
                sender,
                message.shape(),
                fromHost,
                isIdleTraffic(message),
                release.blockedMessageCount(),
                !release.isConnectionOpen(),
                recorder.getTimeNs() - message.arrivalTimeNs(),
                replyDelayNs);
        recorder.recordEvent(event);
        hold.batchIndexes().forEach(index -> recorder.recordEvent(ActionRecorded.create(index, event)));
    }
}
