package dev.effectcert.sdk;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contract's messages on Jackson's streaming API. Data binding would be shorter, but each of hundreds of hosts
 * would have to initialize and compile it. Unknown fields are ignored.
 */
final class ContractJson {
    // The default pool keeps buffers per thread, so each virtual thread would allocate its own.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build();

    private interface FieldWriter {
        void writeFields(JsonGenerator generator) throws IOException;
    }

    private ContractJson() {}

    static byte[] encodeEffect(Effect effect) {
        return encodeObject(generator -> {
            generator.writeStringField("stepToken", effect.stepToken());
            generator.writeStringField("logicalId", effect.logicalId());
            generator.writeStringField("deliveryId", effect.deliveryId());
            generator.writeStringField("executionId", effect.executionId());
            generator.writeStringField("payload", effect.payload());
        });
    }

    static byte[] encodeStatus(WorkflowStatus status) {
        return encodeObject(generator -> {
            generator.writeBooleanField("completed", status.completed());
            generator.writeArrayFieldStart("abandonedSteps");
            for (int stepIndex : status.abandonedSteps()) {
                generator.writeNumber(stepIndex);
            }
            generator.writeEndArray();
        });
    }

    /** Each value of {@code fields} is a string or a boolean. */
    static byte[] encodeFields(Map<String, ?> fields) {
        return encodeObject(generator -> {
            for (Map.Entry<String, ?> field : fields.entrySet()) {
                generator.writePOJOField(field.getKey(), field.getValue());
            }
        });
    }

    static Workflow decodeWorkflow(byte[] json) throws IOException {
        return convertWorkflow(decodeTree(json));
    }

    static Dispatch decodeDispatch(byte[] json) throws IOException {
        Object dispatch = decodeTree(json);
        return new Dispatch(
                getField(dispatch, "dispatchId", String.class),
                convertWorkflow(getField(dispatch, "workflow", Map.class)));
    }

    static Signal decodeSignal(byte[] json) throws IOException {
        Object signal = decodeTree(json);
        return new Signal(getField(signal, "workflowId", String.class), getField(signal, "stepIndex", Integer.class));
    }

    static RecurringSchedule decodeSchedule(byte[] json) throws IOException {
        Object schedule = decodeTree(json);
        return new RecurringSchedule(
                getField(schedule, "scheduleId", String.class),
                getField(schedule, "periodSeconds", Integer.class),
                getField(schedule, "timeZone", String.class),
                getField(schedule, "startEpochMs", Number.class).longValue(),
                convertSteps(schedule));
    }

    private static byte[] encodeObject(FieldWriter writer) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            writer.writeFields(generator);
            generator.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private static Workflow convertWorkflow(@Nullable Object workflow) throws JsonParseException {
        List<Step> steps = convertSteps(workflow);
        return new Workflow(
                getField(workflow, "workflowId", String.class),
                getField(workflow, "awaitsDispatch", Boolean.class),
                steps);
    }

    private static List<Step> convertSteps(@Nullable Object parent) throws JsonParseException {
        List<Step> steps = new ArrayList<>();
        for (Object step : getField(parent, "steps", List.class)) {
            List<Integer> dependencies = new ArrayList<>();
            for (Object dependency : getField(step, "dependsOn", List.class)) {
                dependencies.add(castValue(dependency, "dependsOn", Integer.class));
            }
            steps.add(new Step(
                    getField(step, "stepToken", String.class),
                    getField(step, "payload", String.class),
                    dependencies,
                    getField(step, "gated", Boolean.class),
                    hasField(step, "delayMs") ? getField(step, "delayMs", Integer.class) : 0,
                    hasField(step, "awaitsSignal") && getField(step, "awaitsSignal", Boolean.class),
                    hasField(step, "runsInChild") && getField(step, "runsInChild", Boolean.class)));
        }
        return steps;
    }

    private static boolean hasField(@Nullable Object object, String name) {
        return object instanceof Map<?, ?> fields && fields.containsKey(name);
    }

    private static <T> T getField(@Nullable Object object, String name, Class<T> type) throws JsonParseException {
        return castValue(object instanceof Map<?, ?> fields ? fields.get(name) : null, name, type);
    }

    private static <T> T castValue(@Nullable Object value, String name, Class<T> type) throws JsonParseException {
        if (value == null || !type.isInstance(value)) {
            throw new JsonParseException("field " + name + " has no value of type " + type.getSimpleName());
        }
        return type.cast(value);
    }

    private static @Nullable Object decodeTree(byte[] json) throws IOException {
        try (JsonParser parser = FACTORY.createParser(json)) {
            return parser.nextToken() == null ? null : readTree(parser);
        }
    }

    private static @Nullable Object readTree(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new HashMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    fields.put(name, readTree(parser));
                }
                yield fields;
            }
            case START_ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readTree(parser));
                }
                yield elements;
            }
            case VALUE_STRING -> parser.getText();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getNumberValue();
            default -> null;
        };
    }
}
