package dev.effectcert.registry;

/** The outcome of a call is unknown: a write may have taken effect, or may still do so. Repeating it is safe. */
public final class RegistryUnavailableException extends RuntimeException {
    RegistryUnavailableException(String message) {
        super(message);
    }
}
