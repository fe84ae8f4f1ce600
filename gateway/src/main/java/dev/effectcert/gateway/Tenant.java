package dev.effectcert.gateway;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.Event;

/**
 * What the gateway keeps for one deployment.
 *
 * @param cell {@link #MAIN_DEPLOYMENT}, or the number of a cell
 */
record Tenant(int cell, GatewayHooks hooks, Partitions partitions) {
    static final int MAIN_DEPLOYMENT = -1;

    Tenant(int cell, GatewayHooks hooks) {
        this(cell, hooks, new Partitions());
    }

    boolean isCell() {
        return cell != MAIN_DEPLOYMENT;
    }

    /** Returns {@code event} of this deployment as the agent's evidence stores it. */
    Event wrapEvent(Event event) {
        return isCell() ? new InCell(cell, event) : event;
    }
}
