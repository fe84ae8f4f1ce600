package dev.effectcert.dbos;

import dev.effectcert.protocol.Json;
import java.nio.charset.StandardCharsets;

/** Converts the contract's records to and from the strings that the workflows take as arguments. */
final class JsonText {
    private JsonText() {}

    static String encodeValue(Object value) {
        return new String(Json.encode(value), StandardCharsets.UTF_8);
    }

    static <T> T decodeValue(Object argument, Class<T> type) {
        return Json.decode(((String) argument).getBytes(StandardCharsets.UTF_8), type);
    }
}
