package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fault log. Each planned fault is either skipped, or started, landed and healed. */
public sealed interface FaultEvent extends Event {

    /**
     * Recorded before the fault is applied.
     *
     * @param targets empty for a fault on the services
     * @param member the target of a fault of one member
     */
    record FaultStarted(
            int fault, List<Sender> targets, @Nullable NodeId member) implements FaultEvent {
        public FaultStarted(int fault, List<Sender> targets) {
            this(fault, targets, null);
        }
    }

    /**
     * The fault is confirmed: the process has ended or stopped, the links hold traffic, or the reply was discarded.
     *
     * @param anchorHeld whether the gateway was still holding its response to the anchoring request when the fault was
     *     applied
     */
    record FaultLanded(int fault, boolean anchorHeld) implements FaultEvent {}

    /** Recorded when a pause or a partition is undone, and otherwise once the targets are healthy again. */
    record FaultHealed(int fault) implements FaultEvent {}

    /** The fault did not land. This may follow {@link FaultStarted}, and then ends it. */
    record FaultSkipped(int fault, SkipReason reason) implements FaultEvent {}

    enum SkipReason {
        ANCHOR_NOT_REACHED,
        /** The target was down, or under another fault. */
        TARGET_UNAVAILABLE,
        NOT_CONFIRMED,
        /** In bundle formats 1 and 2, the fault belongs to a spare scenario that did not run. */
        UNUSED_SPARE
    }

    int fault();
}
