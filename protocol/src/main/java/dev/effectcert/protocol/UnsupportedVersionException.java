package dev.effectcert.protocol;

/** A stored document has a format or rules version that this harness does not know. */
public final class UnsupportedVersionException extends InvalidInputException {
    public UnsupportedVersionException(String message) {
        super(message);
    }
}
