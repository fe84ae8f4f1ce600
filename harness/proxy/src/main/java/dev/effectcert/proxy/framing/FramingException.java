package dev.effectcert.proxy.framing;

/** The traffic does not follow, or no longer follows, the protocol that was detected. */
final class FramingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FramingException(String message) {
        super(message);
    }

    FramingException(Throwable cause) {
        super(cause);
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new FramingException(message);
        }
    }
}
