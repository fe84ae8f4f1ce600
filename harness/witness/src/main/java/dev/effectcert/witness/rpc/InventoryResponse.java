package dev.effectcert.witness.rpc;

/**
 * A replica's response to a peer.
 *
 * @param tokenShare the responder's half of the pair token (see {@link Vote})
 */
public record InventoryResponse(Inventory inventory, long tokenShare) {}
