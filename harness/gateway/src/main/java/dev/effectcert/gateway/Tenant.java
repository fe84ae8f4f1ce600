package dev.effectcert.gateway;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.Event;

/** What the gateway keeps for one deployment. Thread-safe. */
final class Tenant {
    static final int MAIN_DEPLOYMENT = -1;

    private final int cell;
    private final Partitions partitions = new Partitions();
    private volatile GatewayHooks hooks;

    /** {@code cell} is {@link #MAIN_DEPLOYMENT}, or the number of a cell. */
    Tenant(int cell, GatewayHooks hooks) {
        this.cell = cell;
        this.hooks = hooks;
    }

    int getCell() {
        return cell;
    }

    boolean isCell() {
        return cell != MAIN_DEPLOYMENT;
    }

    Partitions getPartitions() {
        return partitions;
    }

    GatewayHooks getHooks() {
        return hooks;
    }

    void setHooks(GatewayHooks hooks) {
        this.hooks = hooks;
    }

    /** Returns {@code event} of this deployment as the agent's evidence stores it. */
    Event wrapEvent(Event event) {
        return isCell() ? new InCell(cell, event) : event;
    }
}
