package dev.effectcert.evidence.stream;

import java.io.IOException;

/** Receives the batches of one stream, in order. */
@FunctionalInterface
public interface BatchSink {
    void acceptBatch(Batch batch) throws IOException;
}
