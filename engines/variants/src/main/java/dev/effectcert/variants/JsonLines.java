package dev.effectcert.variants;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes flat records on Jackson's streaming API. Initializing data binding would double the cost of each start of a host. */
final class JsonLines {
    // The default pool keeps buffers per thread, so each virtual thread would allocate its own.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build();
    /** The JVM creates them anew for each call. */
    private static final Map<Class<?>, RecordComponent[]> COMPONENTS = new ConcurrentHashMap<>();

    private JsonLines() {}

    /** Each component of {@code entry} is a string, a number, a list of those, or null, which is left out. */
    static byte[] encodeLine(Record entry) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        try (JsonGenerator generator = FACTORY.createGenerator(line)) {
            generator.writeStartObject();
            for (RecordComponent component : COMPONENTS.computeIfAbsent(entry.getClass(), Class::getRecordComponents)) {
                Object value = component.getAccessor().invoke(entry);
                if (value instanceof List<?> elements) {
                    generator.writeArrayFieldStart(component.getName());
                    for (Object element : elements) {
                        generator.writePOJO(element);
                    }
                    generator.writeEndArray();
                } else if (value != null) {
                    generator.writePOJOField(component.getName(), value);
                }
            }
            generator.writeEndObject();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot read the components of " + entry, e);
        }
        line.write('\n');
        return line.toByteArray();
    }
}
