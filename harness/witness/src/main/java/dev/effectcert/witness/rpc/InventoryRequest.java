package dev.effectcert.witness.rpc;

import java.util.List;

/**
 * A peer's request for what has changed since {@code cursor}.
 *
 * @param mayHaveLostData whether the peer's earlier votes must become void
 * @param lostKeys streams to list even if they have not changed
 */
public record InventoryRequest(int replicaIndex, boolean mayHaveLostData, Cursor cursor, List<StreamKey> lostKeys) {}
