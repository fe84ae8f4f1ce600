package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the published JSON Schemas and the documented examples consistent with the records and loaders. */
class SchemasTest {
    private static final Path DOCS = Path.of("../../docs");
    private static final Map<Class<?>, String> JSON_TYPES = Map.of(
            String.class,
            "string",
            int.class,
            "integer",
            Integer.class,
            "integer",
            double.class,
            "number",
            boolean.class,
            "boolean",
            Boolean.class,
            "boolean",
            List.class,
            "array");

    @TempDir
    private Path directory;

    @Test
    void shouldDescribeEveryRecordComponent() throws IOException {
        assertDescribesType(readSchema("manifest"), Json.MAPPER.constructType(Manifest.class));
        assertDescribesType(readSchema("profile"), Json.MAPPER.constructType(Profile.class));
    }

    @Test
    void shouldStateRequiredKeysAndDefaultsOfManifestLoader() throws IOException {
        Path file = Files.writeString(directory.resolve("engine.yaml"), """
                name: minimal
                guarantee: at-most-once
                timings: {recoveryDeadline: 1s, ackTimeout: 1s, redeliveryHorizon: 1s}
                host: {command: [host]}
                services: [{name: db, command: [db]}]
                """);
        JsonNode schema = readSchema("manifest");
        JsonNode minimal = YamlFiles.readTree(file);
        JsonNode loaded = Json.MAPPER.valueToTree(Manifests.load(file));
        Map.of(
                        "",
                        "",
                        "/properties/timings",
                        "/timings",
                        "/properties/host",
                        "/host",
                        "/properties/services/items",
                        "/services/0")
                .forEach((schemaPointer, pointer) -> {
                    assertThat(Stream.of("/required", "/oneOf/0/required")
                                    .flatMap(keyword ->
                                            schema.at(schemaPointer + keyword).valueStream()))
                            .map(JsonNode::asText)
                            .containsExactlyElementsOf(minimal.at(pointer)
                                    .propertyStream()
                                    .map(Map.Entry::getKey)
                                    .filter(key -> !key.equals("services"))
                                    .toList());
                    loaded.at(pointer)
                            .propertyStream()
                            .filter(entry -> !minimal.at(pointer).has(entry.getKey()))
                            .forEach(entry -> assertThat(
                                            schema.at(schemaPointer + "/properties/" + entry.getKey() + "/default"))
                                    .as(entry.getKey())
                                    .isEqualTo(entry.getValue()));
                });
    }

    @Test
    void shouldPlanDocumentedExamples() throws IOException {
        Plan plan = Plan.create(
                1,
                Profiles.load(extractExample("profiles.md").toString()),
                Manifests.load(extractExample("manifest.md")));
        assertThat(plan.getQuietWindow()).hasSeconds(30);
    }

    private Path extractExample(String page) throws IOException {
        return Files.writeString(
                directory.resolve(page), Files.readString(DOCS.resolve(page)).split("```(yaml)?", -1)[1]);
    }

    private static JsonNode readSchema(String name) throws IOException {
        return Json.MAPPER.readTree(
                DOCS.resolve("schemas", name + ".schema.json").toFile());
    }

    private static void assertDescribesType(JsonNode schema, JavaType type) {
        if (type.hasRawClass(Duration.class)) {
            assertThat(schema.path("$ref").asText()).isEqualTo("#/$defs/duration");
        } else if (type.isEnumType()) {
            assertThat(schema.path("enum"))
                    .isEqualTo(Json.MAPPER.valueToTree(type.getRawClass().getEnumConstants()));
        } else {
            assertThat(schema.path("type").toString())
                    .as("%s", schema)
                    .contains(JSON_TYPES.getOrDefault(type.getRawClass(), "object"));
        }
        if (type.isContainerType()) {
            assertDescribesType(
                    schema.path(type.isMapLikeType() ? "additionalProperties" : "items"), type.getContentType());
        } else if (type.isRecordType()) {
            List<String> expectedKeys =
                    new ArrayList<>(type.hasRawClass(Profile.class) ? List.of("extends") : List.of());
            for (RecordComponent component : type.getRawClass().getRecordComponents()) {
                expectedKeys.add(component.getName());
                assertDescribesType(
                        schema.required("properties").required(component.getName()),
                        Json.MAPPER.constructType(component.getGenericType()));
            }
            assertThat(schema.path("properties").fieldNames()).toIterable().containsExactlyElementsOf(expectedKeys);
            assertThat(schema.path("additionalProperties").asBoolean(true)).isFalse();
        }
    }
}
