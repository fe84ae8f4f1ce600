package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;

/** The simulated disks of a cell. These records excuse nothing: a loss of power is judged as the crash that it accompanies. */
public sealed interface PowerEvent extends Event {
    /**
     * After a crash of {@code node}, its data directory lost {@code droppedBytes} that it had not synced, and a planted write.
     *
     * @param revertedFileCount the files whose unsynced creation, renaming or deletion was undone
     */
    record PowerLost(NodeId node, long droppedBytes, long revertedFileCount) implements PowerEvent {
        public boolean lostData() {
            return droppedBytes > 0 || revertedFileCount > 0;
        }
    }

    /** From now until their crash, no sync of the services returns. */
    record SyncsHeld() implements PowerEvent {}

    /** The experiment that has just started needs a loss of power, which this agent cannot stage. */
    record PowerLossUnavailable(String cause) implements PowerEvent {}
}
