package dev.effectcert.reference.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The values of the database have the binary form of messages. Initializing JSON data binding would double the cost of a start. */
public final class StoredValues {
    private StoredValues() {}

    public static byte[] encodeValue(Object value) {
        try {
            return MessageCodec.encodeMessage(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decodeValue(byte[] bytes, Class<T> type) {
        try {
            return type.cast(Objects.requireNonNull(MessageCodec.decodeMessage(bytes)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
