package dev.effectcert.evidence.stream;

import java.io.IOException;

/** Bytes that are not a valid continuation of a stream. */
public final class CorruptStreamException extends IOException {
    public CorruptStreamException(String message) {
        super(message);
    }

    CorruptStreamException(String message, Throwable cause) {
        super(message, cause);
    }
}
