package dev.effectcert.proxy.framing;

/** The traffic does not follow, or no longer follows, the protocol that was detected. */
final class FramingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isOptionalFeature;

    FramingException(String message) {
        this(message, /* isOptionalFeature= */ false);
    }

    private FramingException(String message, boolean isOptionalFeature) {
        super(message);
        this.isOptionalFeature = isOptionalFeature;
    }

    FramingException(Throwable cause) {
        super(cause);
        isOptionalFeature = false;
    }

    /** Returns whether the client has turned on a feature of the protocol that hides its messages. */
    boolean isOptionalFeature() {
        return isOptionalFeature;
    }

    static void refuseFeature(boolean isUsed, String feature) {
        if (isUsed) {
            throw new FramingException(feature, /* isOptionalFeature= */ true);
        }
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new FramingException(message);
        }
    }
}
