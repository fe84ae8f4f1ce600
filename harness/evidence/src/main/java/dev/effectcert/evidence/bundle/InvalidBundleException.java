package dev.effectcert.evidence.bundle;

import java.io.IOException;

/** The index, run description or schedule of a bundle is missing or altered. */
public final class InvalidBundleException extends IOException {
    InvalidBundleException(String message) {
        super(message);
    }

    InvalidBundleException(String message, Throwable cause) {
        super(message, cause);
    }
}
