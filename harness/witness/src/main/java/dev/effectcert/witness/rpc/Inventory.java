package dev.effectcert.witness.rpc;

import java.util.List;

/** Streams and tombstones that one replica holds. */
public record Inventory(List<StreamState> streams, List<String> deletedRuns) {}
