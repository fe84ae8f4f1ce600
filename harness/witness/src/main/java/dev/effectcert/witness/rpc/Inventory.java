package dev.effectcert.witness.rpc;

import java.util.List;

/** Everything that one replica holds, as its peers need it for catch-up and repair. */
public record Inventory(List<StreamState> streams, List<String> deletedRuns) {}
