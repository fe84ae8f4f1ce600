package dev.effectcert.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** A list that only grows, and is stored in documents of bounded size. Confined to one thread at a time. */
final class ChunkedList<T> {
    // Escaping can double the size, which must stay below the registry's limit of 256 KiB.
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private static final DocumentFormat<Chunk> FORMAT = new DocumentFormat<>(Chunk.class, 1);

    record Chunk(List<JsonNode> elements) {}

    record Range(int start, int end) {}

    private final Class<T> type;
    private final List<T> elements = new ArrayList<>();
    private final Map<T, Integer> firstIndexes = new HashMap<>();
    private int storedCount;

    ChunkedList(Class<T> type) {
        this.type = type;
    }

    Range addRange(List<T> added) {
        for (T element : added) {
            firstIndexes.putIfAbsent(element, elements.size());
            elements.add(element);
        }
        return new Range(elements.size() - added.size(), elements.size());
    }

    /** Adds {@code element} unless the list has it. */
    int findIndex(T element) {
        return Objects.requireNonNullElseGet(
                firstIndexes.get(element), () -> addRange(List.of(element)).start());
    }

    int getSize() {
        return elements.size();
    }

    T getElement(int index) {
        return elements.get(index);
    }

    List<T> getRange(Range range) {
        return List.copyOf(elements.subList(range.start(), range.end()));
    }

    /** The chunks must be loaded in order. */
    void loadChunk(String document) {
        var _ = addRange(FORMAT.decodeValue(document).elements().stream()
                .map(element -> Json.MAPPER.convertValue(element, type))
                .toList());
        storedCount = elements.size();
    }

    /** Passes each new chunk to {@code writer}, after the index of its first element. */
    void storeNewChunks(BiConsumer<Integer, String> writer) {
        while (storedCount < elements.size()) {
            List<JsonNode> chunk = new ArrayList<>();
            for (int byteCount = 0; storedCount + chunk.size() < elements.size() && byteCount < MAX_CHUNK_BYTES; ) {
                chunk.add(Json.MAPPER.valueToTree(elements.get(storedCount + chunk.size())));
                byteCount += Json.encode(chunk.getLast()).length;
            }
            writer.accept(storedCount, FORMAT.encodeValue(new Chunk(chunk)));
            storedCount += chunk.size();
        }
    }
}
