package dev.effectcert.cli.manual;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.evidence.event.CellEvent;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.verdict.Party;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Status;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Renders the manual's tables of reasons, events and settings as Markdown. */
final class ManualTables {
    private record Setting(String key, JsonNode schema, boolean required) {}

    private ManualTables() {}

    static String renderTable(String name) {
        return switch (name) {
            case "unmet" -> renderReasonsWithAdvice(streamReasons(Status.UNMET));
            case "blocked-by-integration" -> renderBlockingReasons(Party.INTEGRATION);
            case "blocked-by-engine" -> renderBlockingReasons(Party.ENGINE);
            case "blocked-by-unknown" -> renderBlockingReasons(Party.UNDETERMINED);
            case "runner-blocked" -> renderReasons(Status.RUNNER_BLOCKED);
            case "met" -> renderReasons(Status.MET, Status.INAPPLICABLE);
            case "events" -> renderEvents();
            case "manifest" -> renderManifestSettings();
            case "profile" -> renderProfileSettings();
            default -> throw new IllegalArgumentException("unknown table name: " + name);
        };
    }

    private static String renderReasons(Status... statuses) {
        return formatTable(
                List.of("Reason", "Meaning"),
                streamReasons(statuses).map(reason -> List.of(formatCode(reason.getCode()), reason.getDescription())));
    }

    private static String renderReasonsWithAdvice(Stream<Reason> reasons) {
        return formatTable(
                List.of("Reason", "Meaning", "Next step"),
                reasons.map(
                        reason -> List.of(formatCode(reason.getCode()), reason.getDescription(), reason.getAdvice())));
    }

    private static String renderBlockingReasons(Party party) {
        return renderReasonsWithAdvice(streamReasons(Status.UNOBSERVABLE).filter(reason -> reason.getParty() == party));
    }

    private static Stream<Reason> streamReasons(Status... statuses) {
        return Stream.of(Reason.values()).filter(reason -> Set.of(statuses).contains(reason.getStatus()));
    }

    private static String renderEvents() {
        return formatTable(
                List.of("Type", "Fields"),
                streamRecordTypes(Event.class)
                        // The envelope is encoded in the record's kind byte.
                        .filter(type -> type != CellEvent.InCell.class)
                        .map(type -> List.of(
                                formatCode(type.getSimpleName()),
                                formatCodeList(
                                        Stream.of(type.getRecordComponents()).map(RecordComponent::getName)))));
    }

    private static Stream<Class<?>> streamRecordTypes(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses())
                        .flatMap(ManualTables::streamRecordTypes)
                        .distinct();
    }

    private static String renderManifestSettings() {
        Map<JsonNode, String> firstKeys = new HashMap<>();
        return formatTable(
                List.of("Key", "Default", "Meaning"), streamSettings("manifest").map(setting -> {
                    String firstKey = firstKeys.putIfAbsent(setting.schema(), setting.key());
                    return List.of(
                            formatCode(setting.key()),
                            setting.required()
                                    ? "required"
                                    : formatValue(setting, setting.schema().path("default")),
                            firstKey == null ? describeSetting(setting.schema()) : "As " + formatCode(firstKey) + ".");
                }));
    }

    private static String renderProfileSettings() {
        JsonNode defaults = Json.MAPPER.valueToTree(Profiles.load(Profiles.CERTIFICATION));
        return formatTable(
                List.of("Key", "Default", "Meaning"),
                streamSettings("profile")
                        .map(setting -> List.of(
                                formatCode(setting.key()),
                                formatValue(
                                        setting,
                                        setting.schema()
                                                .optional("default")
                                                .orElseGet(() -> defaults.at(
                                                        "/" + setting.key().replace('.', '/')))),
                                describeSetting(setting.schema()))));
    }

    /** {@code SchemasTest} keeps the schemas consistent with the records that the loaders return. */
    private static Stream<Setting> streamSettings(String schemaName) {
        return streamSettings("", YamlFiles.readTree(Path.of("../../docs/schemas", schemaName + ".schema.json")))
                .filter(setting -> !setting.schema().has("properties"));
    }

    private static Stream<Setting> streamSettings(String prefix, JsonNode parent) {
        return parent.path("properties").propertyStream().flatMap(property -> {
            String key = prefix + property.getKey();
            JsonNode schema = property.getValue();
            boolean required =
                    parent.path("required").valueStream().map(JsonNode::asText).anyMatch(property.getKey()::equals);
            return Stream.concat(
                    Stream.of(new Setting(key, schema, required)),
                    schema.has("items")
                            ? streamSettings(key + "[].", schema.get("items"))
                            : streamSettings(key + ".", schema));
        });
    }

    private static String describeSetting(JsonNode schema) {
        String description = schema.required("description").asText();
        JsonNode choices = schema.optional("items").orElse(schema).path("enum");
        if (choices.isArray()) {
            return description + " Values: "
                    + formatCodeList(choices.valueStream().map(JsonNode::asText)) + ".";
        }
        return schema.has("maximum")
                ? String.format(
                        Locale.ROOT,
                        "%s %,d–%,d.",
                        description,
                        schema.get("minimum").asLong(),
                        schema.get("maximum").asLong())
                : description;
    }

    private static String formatValue(Setting setting, JsonNode value) {
        if (value.isMissingNode()) {
            return "";
        }
        if (setting.schema().path("$ref").asText().endsWith("/duration")) {
            return formatCode(Durations.format(Duration.parse(value.asText())));
        }
        return formatCode(value.isTextual() ? value.asText() : value.toString());
    }

    private static String formatTable(List<String> header, Stream<List<String>> rows) {
        return formatRow(header) + "|---".repeat(header.size()) + "|\n"
                + rows.map(ManualTables::formatRow).collect(joining());
    }

    private static String formatRow(List<String> cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }

    private static String formatCodeList(Stream<String> texts) {
        return texts.map(ManualTables::formatCode).collect(joining(", "));
    }

    private static String formatCode(String text) {
        return "`" + text + "`";
    }
}
