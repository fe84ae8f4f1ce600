package dev.effectcert.witness.rpc;

import java.util.List;

/** The runs of which a replica process has deleted streams or found batches corrupt, up to {@code cursor}. */
public record Losses(List<String> runIds, Cursor cursor) {}
