package dev.effectcert.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.config.YamlFiles;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenApiTest {
    private static final JsonNode API = YamlFiles.readTree(Path.of("openapi.yaml"));
    private static final String JSON_SCHEMA = "/content/application~1json/schema";

    @Test
    void shouldDescribeExactlyTheRoutes() throws IllegalAccessException {
        List<String> expected =
                new ArrayList<>(List.of(Routes.WORKFLOWS + "/{workflowId}", Routes.SCHEDULES + "/{scheduleId}"));
        for (Field route : Routes.class.getFields()) {
            expected.add((String) route.get(null));
        }
        assertThat(API.path("paths").fieldNames()).toIterable().containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void shouldMatchEachBodyToItsRecord() {
        Map.of(
                        Routes.WORKFLOWS,
                        Workflow.class,
                        Routes.DISPATCHES,
                        Dispatch.class,
                        Routes.SIGNALS,
                        Signal.class,
                        Routes.SCHEDULES,
                        RecurringSchedule.class,
                        Routes.EFFECTS,
                        Effect.class,
                        Routes.CLAIM_ENTRIES,
                        ClaimEntry.class,
                        Routes.CLAIM_RESULTS,
                        ClaimResult.class,
                        Routes.GATE_ENTRIES,
                        GateEntry.class)
                .forEach((path, type) -> assertBodyMatches(path, "/post/requestBody", type));
        assertBodyMatches(Routes.WORKFLOWS + "/{workflowId}", "/get/responses/200", WorkflowStatus.class);
    }

    @Test
    void shouldStateTheLimits() {
        JsonNode schemas = API.at("/components/schemas");
        assertThat(schemas.at("/Id/maxLength").asInt()).isEqualTo(Limits.MAX_ID_BYTES);
        assertThat(schemas.at("/Payload/maxLength").asInt()).isEqualTo(Limits.MAX_PAYLOAD_BYTES);
        assertThat(schemas.at("/Workflow/properties/steps/maxItems").asInt()).isEqualTo(Limits.MAX_STEPS_PER_WORKFLOW);
    }

    @Test
    void shouldResolveEveryReference() {
        assertThat(API.findParents("$ref"))
                .isNotEmpty()
                .allMatch(node -> resolveReference(node).isObject());
    }

    private static void assertBodyMatches(String path, String bodyPointer, Class<?> type) {
        assertSchemaMatches(
                API.path("paths").path(path).at(bodyPointer + JSON_SCHEMA), Json.MAPPER.constructType(type));
    }

    private static void assertSchemaMatches(JsonNode node, JavaType type) {
        JsonNode schema = resolveReference(node);
        Map<Class<?>, String> typeNames = Map.of(
                String.class,
                "string",
                boolean.class,
                "boolean",
                Integer.class,
                "integer",
                int.class,
                "integer",
                long.class,
                "integer",
                List.class,
                "array");
        assertThat(schema.path("type").asText())
                .as("%s", type)
                .isEqualTo(typeNames.getOrDefault(type.getRawClass(), "object"));
        if (type.isCollectionLikeType()) {
            assertSchemaMatches(schema.path("items"), type.getContentType());
        } else if (type.isRecordType()) {
            List<RecordComponent> components = List.of(type.getRawClass().getRecordComponents());
            JsonNode properties = schema.path("properties");
            assertThat(properties.fieldNames())
                    .toIterable()
                    .containsExactlyElementsOf(
                            components.stream().map(RecordComponent::getName).toList());
            components.forEach(component -> assertSchemaMatches(
                    properties.path(component.getName()), Json.MAPPER.constructType(component.getGenericType())));
        }
    }

    private static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? API.at(node.get("$ref").asText().substring(1)) : node;
    }
}
