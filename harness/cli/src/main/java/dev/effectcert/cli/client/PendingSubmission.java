package dev.effectcert.cli.client;

import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.SecureRandom;
import java.util.List;

/**
 * Lets a {@code submit} that is repeated after an interruption continue its run. It uses the open {@code marker} of the output
 * directory, since closing another descriptor of that file would release its lock.
 */
record PendingSubmission(FileChannel marker) {
    private static final int NONCE_BYTES = 16;

    /** Returns the same key for an equal {@code request} until {@link #finishSubmission}. Another request is another run. */
    String deriveKey(RunRequest request) throws IOException {
        ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
        if (marker.read(nonce, 0) < NONCE_BYTES) {
            new SecureRandom().nextBytes(nonce.array());
            marker.write(nonce.clear(), 0);
            marker.force(true);
        }
        return Sha256.digestBytes(Json.encode(List.of(nonce.array(), request)));
    }

    /** A run that was cancelled leaves the directory empty, and must not answer the next submission. */
    void finishSubmission() throws IOException {
        marker.truncate(0);
    }
}
