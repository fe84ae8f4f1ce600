package dev.effectcert.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.registry.Document;
import dev.effectcert.registry.RegistryClient;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * The JSON encoding of a record that is kept in the registry, with a format version that is checked on reading.
 *
 * @param oldestVersion the versions from this one on differ only by optional fields
 */
public record DocumentFormat<T extends Record>(Class<T> type, int oldestVersion, int formatVersion) {
    private static final String VERSION_FIELD = "formatVersion";

    public DocumentFormat(Class<T> type, int formatVersion) {
        this(type, formatVersion, formatVersion);
    }

    public String encodeValue(T value) {
        return Json.MAPPER
                .<ObjectNode>valueToTree(value)
                .put(VERSION_FIELD, formatVersion)
                .toString();
    }

    public T decodeValue(String json) {
        ObjectNode tree = Json.decode(json.getBytes(StandardCharsets.UTF_8), ObjectNode.class);
        JsonNode actualVersion = tree.remove(VERSION_FIELD);
        if (actualVersion == null || actualVersion.asInt() < oldestVersion || actualVersion.asInt() > formatVersion) {
            throw new IllegalStateException(
                    "the registry holds a %s with formatVersion %s, but this build reads only versions %s to %s"
                            .formatted(type.getSimpleName(), actualVersion, oldestVersion, formatVersion));
        }
        return Json.MAPPER.convertValue(tree, type);
    }

    Optional<T> loadValue(RegistryClient registry, String key) {
        return registry.getDocument(key).map(document -> decodeValue(document.value()));
    }

    void replaceValue(RegistryClient registry, long epoch, String key, T value) {
        long version = registry.getDocument(key).map(Document::version).orElse(0L);
        registry.putDocument(epoch, key, version, encodeValue(value));
    }
}
