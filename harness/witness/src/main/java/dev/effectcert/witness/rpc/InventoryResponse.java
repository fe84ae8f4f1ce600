package dev.effectcert.witness.rpc;

/**
 * A replica's response to a peer.
 *
 * @param changes the current state of the streams that changed or were requested, and the new tombstones
 * @param isComplete whether this response and the earlier ones of this process together give its whole current inventory
 * @param tokenShare the responder's half of the pair token (see {@link Vote})
 */
public record InventoryResponse(Inventory changes, Cursor cursor, boolean isComplete, long tokenShare) {}
