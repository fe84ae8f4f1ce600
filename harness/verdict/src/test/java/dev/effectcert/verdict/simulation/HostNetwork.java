package dev.effectcert.verdict.simulation;

import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Partition.Direction;
import dev.effectcert.plan.Partition.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The faults on one host's links, which outlast its incarnations. */
final class HostNetwork {
    final HoldQueue toServices = new HoldQueue();
    final HoldQueue fromServices = new HoldQueue();
    final HoldQueue toWitness = new HoldQueue();
    final HoldQueue fromWitness = new HoldQueue();

    private final Context context;
    private Runnable onFirstDiscard;
    private long discardUntilNs;
    private MessageHold armedHold;

    /** A hold of the next request of {@code shape}, or of its reply, if that comes before {@code expiryNs}. */
    record MessageHold(String shape, boolean fromHost, long durationNs, long expiryNs) {}

    HostNetwork(Context context) {
        this.context = context;
    }

    /** The simulated engines have no peer links, so a partition from peers holds nothing. */
    List<HoldQueue> listLinks(Partition partition) {
        List<HoldQueue> links = new ArrayList<>();
        for (Target target : List.of(Target.SERVICES, Target.WITNESS)) {
            if (partition.target() == target || partition.target() == Target.ALL) {
                if (partition.direction() != Direction.TO_HOST) {
                    links.add(target == Target.SERVICES ? toServices : toWitness);
                }
                if (partition.direction() != Direction.FROM_HOST) {
                    links.add(target == Target.SERVICES ? fromServices : fromWitness);
                }
            }
        }
        return links;
    }

    void armHold(MessageHold hold) {
        armedHold = hold;
    }

    /** Returns the duration of the armed hold if it applies to this message, and disarms it. */
    OptionalLong takeHoldNs(String shape, boolean fromHost) {
        MessageHold hold = armedHold;
        if (hold == null
                || !hold.shape().equals(shape)
                || hold.fromHost() != fromHost
                || hold.expiryNs() < context.getTimeNs()) {
            return OptionalLong.empty();
        }
        armedHold = null;
        return OptionalLong.of(hold.durationNs());
    }

    void armLostReply(Runnable onFirstDiscard) {
        this.onFirstDiscard = onFirstDiscard;
    }

    void disarmLostReply() {
        onFirstDiscard = null;
        discardUntilNs = 0;
    }

    /** Called for each reply of the store. Returns whether the proxy discards it. */
    boolean discardReply() {
        if (onFirstDiscard != null) {
            discardUntilNs =
                    context.getTimeNs() + context.plan().getSettleTime().toNanos();
            onFirstDiscard.run();
            onFirstDiscard = null;
        }
        return context.getTimeNs() < discardUntilNs;
    }
}
