package dev.effectcert.protocol.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.yaml.snakeyaml.error.YAMLException;

/** Reads YAML configuration into records. Every error is an {@link InvalidInputException} that names its source. */
public final class YamlFiles {
    private static final ObjectMapper MAPPER = Json.configureMapping(JsonMapper.builder())
            .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
            .build();

    /** Opens the bytes of a configuration source. */
    public interface Opener {
        InputStream openStream() throws IOException;
    }

    private YamlFiles() {}

    /** Reads {@code file} as a tree whose scalars are all text, so that the caller can apply defaults. */
    public static ObjectNode readTree(Path file) {
        return readTree(file.toString(), () -> Files.newInputStream(file));
    }

    public static ObjectNode readTree(String source, Opener opener) {
        try (InputStream input = opener.openStream()) {
            if (YamlTreeParser.parseTree(input) instanceof ObjectNode mapping) {
                return mapping;
            }
            throw new InvalidInputException(source + ": expected a YAML mapping of keys to values");
        } catch (NoSuchFileException e) {
            throw new InvalidInputException(source + ": no such file", e);
        } catch (IOException e) {
            throw new InvalidInputException(source + ": cannot be read: " + e, e);
        } catch (YAMLException e) {
            throw new InvalidInputException(
                    source + ": invalid YAML: " + String.valueOf(e.getMessage()).replace("in 'reader',", "at"), e);
        }
    }

    /**
     * Returns {@code tree} with keys and enum values spelled as in {@code type}, ignoring letter case, hyphens and
     * underscores. A caller that applies defaults calls this first.
     *
     * @param extraRootKeys top-level keys that the caller removes before binding
     */
    public static ObjectNode normalizeTree(
            String source, ObjectNode tree, Class<? extends Record> type, String... extraRootKeys) {
        return (ObjectNode) new SpellingNormalizer(source, List.of(extraRootKeys))
                .normalizeNode("", tree, MAPPER.constructType(type));
    }

    /** Adds the entries of {@code defaults}, a map or a record, that the mapping {@code node} lacks. */
    public static void applyDefaults(JsonNode node, Object defaults) {
        if (node instanceof ObjectNode mapping) {
            Json.MAPPER.valueToTree(defaults).forEachEntry(mapping::putIfAbsent);
        }
    }

    /** Binds {@code tree} to the record {@code type}. Only components that are marked nullable may be absent. */
    public static <T extends Record> T bindTree(String source, ObjectNode tree, Class<T> type) {
        JsonNode normalized = normalizeTree(source, tree, type);
        new RequiredValueChecker(source).checkNode("", normalized, MAPPER.constructType(type));
        try {
            return MAPPER.treeToValue(normalized, type);
        } catch (JsonMappingException e) {
            throw new InvalidInputException(source + ": " + Json.formatPath(e) + ": " + describeProblem(e), e);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(source + ": " + e.getOriginalMessage(), e);
        }
    }

    private static String describeProblem(JsonMappingException exception) {
        if (!(exception instanceof MismatchedInputException mismatch) || mismatch.getTargetType() == null) {
            return exception.getOriginalMessage();
        }
        String actual =
                mismatch instanceof InvalidFormatException format ? ", but found \"" + format.getValue() + "\"" : "";
        return "expected " + describeType(mismatch.getTargetType()) + actual;
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + MAPPER.valueToTree(type.getEnumConstants());
        }
        if (List.class.isAssignableFrom(type)) {
            return "a list, such as [a, b]";
        }
        return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
            case "int", "integer", "long" -> "an integer in range, without separators";
            case "double" -> "a number";
            case "boolean" -> "true or false";
            case "string" -> "a single value";
            default -> "a mapping of keys to values";
        };
    }

    private static final class DurationDeserializer extends JsonDeserializer<Duration> {
        @Override
        public Duration deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Durations.parse(parser.getText());
        }
    }
}
