package dev.effectcert.gateway;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a JSON request body. Ids are compared exactly, so nothing is coerced or repaired: two different bodies
 * that a lenient parser maps to one string would hide a duplicate. Unknown fields are ignored.
 */
final class RequestFields {
    private final List<String> names;
    // A string, or else the first token of the value.
    private final @Nullable Object[] values;

    private RequestFields(List<String> names) {
        this.names = names;
        values = new Object[names.size()];
    }

    static RequestFields parseBody(ByteBuf heapBody, List<String> names) throws InvalidRequestException {
        // Jackson accepts overlong encodings.
        if (!ByteBufUtil.isText(heapBody, StandardCharsets.UTF_8)) {
            throw new InvalidRequestException("the body is not valid UTF-8");
        }
        try (JsonParser parser = Json.MAPPER.getFactory().createParser(heapBody.array(), 0, heapBody.readableBytes())) {
            RequestFields fields = new RequestFields(names);
            fields.readObject(parser);
            return fields;
        } catch (IOException e) {
            throw new InvalidRequestException("the body is not valid JSON: "
                    + (e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage()));
        }
    }

    String getId(String name) throws InvalidRequestException {
        return getText(name, Limits.MAX_ID_BYTES);
    }

    String getText(String name, int maxBytes) throws InvalidRequestException {
        if (!(getValue(name) instanceof String text)) {
            throw new InvalidRequestException(name + " must be a string");
        }
        if (hasUnpairedSurrogate(text)) {
            throw new InvalidRequestException(name + " contains an unpaired surrogate, which UTF-8 cannot encode");
        }
        int byteCount = ByteBufUtil.utf8Bytes(text);
        if (byteCount == 0 || byteCount > maxBytes) {
            throw new InvalidRequestException(
                    "%s must have 1 to %d bytes, but has %d".formatted(name, maxBytes, byteCount));
        }
        return text;
    }

    boolean getBoolean(String name) throws InvalidRequestException {
        if (getValue(name) instanceof JsonToken token && token.isBoolean()) {
            return token == JsonToken.VALUE_TRUE;
        }
        throw new InvalidRequestException(name + " must be true or false");
    }

    private void readObject(JsonParser parser) throws IOException, InvalidRequestException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new InvalidRequestException("the body must be a JSON object");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            int index = names.indexOf(name);
            if (index >= 0) {
                if (values[index] != null) {
                    throw new InvalidRequestException(name + " occurs more than once");
                }
                values[index] = token == JsonToken.VALUE_STRING ? parser.getText() : token;
            }
            parser.skipChildren();
        }
        if (parser.nextToken() != null) {
            throw new InvalidRequestException("the body has content after the JSON object");
        }
    }

    private Object getValue(String name) throws InvalidRequestException {
        Object value = values[names.indexOf(name)];
        if (value == null) {
            throw new InvalidRequestException(name + " is missing");
        }
        return value;
    }

    private static boolean hasUnpairedSurrogate(String text) {
        boolean expectsLowSurrogate = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isLowSurrogate(character) != expectsLowSurrogate) {
                return true;
            }
            expectsLowSurrogate = Character.isHighSurrogate(character);
        }
        return expectsLowSurrogate;
    }
}
