package dev.effectcert.witness.reader;

import java.io.IOException;

/** A shard did not respond in time. Unlike a replica's statement that it lacks a batch, this does not show a loss. */
public final class ShardUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    public ShardUnavailableException(String message) {
        super(message);
    }
}
