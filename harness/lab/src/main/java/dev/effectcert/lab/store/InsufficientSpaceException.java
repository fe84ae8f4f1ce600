package dev.effectcert.lab.store;

import java.io.IOException;

/** A majority of the archive replicas responded, and has too little free space for an archive. */
public final class InsufficientSpaceException extends IOException {
    InsufficientSpaceException(String message) {
        super(message);
    }
}
