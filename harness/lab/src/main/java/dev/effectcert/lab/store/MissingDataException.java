package dev.effectcert.lab.store;

import java.io.IOException;

/** The witness nodes lack an archive or a part of a stream, as opposed to a failure of the caller's own disk. */
public final class MissingDataException extends IOException {
    private static final long serialVersionUID = 1;

    MissingDataException(String message) {
        super(message);
    }
}
