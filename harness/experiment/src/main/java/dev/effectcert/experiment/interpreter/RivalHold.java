package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Briefly holds the polls of all hosts but one, so that this one claims the steps of a round. Not thread-safe. */
final class RivalHold {
    private static final int NO_OWNER = -1;

    private final MessageHolds holds;
    private final Duration timeout;
    private final Stopwatch age;
    private final List<Message> heldPolls = new ArrayList<>();
    private int owner = NO_OWNER;

    RivalHold(MessageHolds holds, Duration timeout, Recorder clock) {
        this.holds = holds;
        this.timeout = timeout;
        age = new Stopwatch(clock);
    }

    void holdPolls(int owner) {
        releasePolls();
        this.owner = owner;
        age.restart();
    }

    boolean isActive() {
        return owner != NO_OWNER;
    }

    Decision interceptMessage(Message message) {
        if (!isActive()
                || message.host() == owner
                || message.kind() != Message.Kind.REQUEST
                || message.isBlocked()
                || !holds.isIdleTraffic(message)) {
            return Decision.PASS;
        }
        heldPolls.add(message);
        return holds.holdMessage(message);
    }

    void releaseIfDue() {
        if (age.hasReached(timeout)) {
            releasePolls();
        }
    }

    void releasePolls() {
        owner = NO_OWNER;
        if (!heldPolls.isEmpty()) {
            var _ = holds.releaseMessages(List.copyOf(heldPolls));
            heldPolls.clear();
        }
    }
}
