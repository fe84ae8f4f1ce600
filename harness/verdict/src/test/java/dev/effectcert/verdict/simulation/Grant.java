package dev.effectcert.verdict.simulation;

/** One epoch of a step's ownership. The store fences a request by comparing its grant with the step's current one. */
final class Grant {
    /** The ids of an effect, with the grant under which its body ran. */
    record Delivery(Grant grant, String deliveryId, String executionId) {}

    final int step;
    final HostProcess owner;
    final Lease lease;
    /** The delivery that an earlier owner stored, if there is one. */
    final Delivery storedDelivery;
    /** Whether the previous owner's process had exited. */
    final boolean followsExit;

    /** Whether the step's signal, timer or tick, if it has one, came before this grant. */
    final boolean wasDue;

    Grant(int step, HostProcess owner, Lease lease, Delivery storedDelivery, boolean followsExit, boolean wasDue) {
        this.step = step;
        this.owner = owner;
        this.lease = lease;
        this.storedDelivery = storedDelivery;
        this.followsExit = followsExit;
        this.wasDue = wasDue;
    }
}
