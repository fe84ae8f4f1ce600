package dev.effectcert.protocol.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.ReaderException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Parses YAML with aliases resolved and scalars kept as written. Jackson's YAML module reads an alias as its name, and
 * turns the version {@code 1.10} into {@code 1.1}.
 */
final class YamlTreeParser {
    private static final int MAX_FILE_BYTES = 1024 * 1024;
    private static final int MAX_NODES = 100_000;
    private static final int MAX_DEPTH = 20;
    private static final char NO_BREAK_SPACE = 0xA0;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private int nodeCount;

    private YamlTreeParser() {}

    static JsonNode parseTree(InputStream input) throws IOException {
        byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
        if (content.length > MAX_FILE_BYTES) {
            throw new YAMLException("file is larger than " + MAX_FILE_BYTES + " bytes");
        }
        try (Reader reader = new UnicodeReader(new ByteArrayInputStream(content))) {
            Node root = composeText(reader.readAllAsString());
            return root == null ? NODES.nullNode() : new YamlTreeParser().convertNode(root, 0);
        } catch (CharacterCodingException | ReaderException e) {
            throw new YAMLException("expected printable text in UTF-8, or in UTF-16 with a byte order mark", e);
        }
    }

    private static @Nullable Node composeText(String text) {
        LoaderOptions options = new LoaderOptions();
        options.setNestingDepthLimit(MAX_DEPTH);
        try {
            return new Yaml(options).compose(Reader.of(text));
        } catch (MarkedYAMLException e) {
            // SnakeYAML rejects a tab between tokens too, but its message blames the indentation.
            Mark mark = e.getProblemMark();
            if (mark != null && text.startsWith("\t", text.offsetByCodePoints(0, mark.getIndex()))) {
                throw new YAMLException(
                        "line %d, column %d: found a tab; use spaces"
                                .formatted(mark.getLine() + 1, mark.getColumn() + 1),
                        e);
            }
            // Text that was copied from a web page has these. They look like spaces, and the parser blames another
            // line.
            int index = text.indexOf(NO_BREAK_SPACE);
            if (index < 0) {
                throw e;
            }
            throw new YAMLException(
                    e.getMessage() + "Line "
                            + text.substring(0, index + 1).lines().count()
                            + " has a no-break space (U+00A0), which is not white space in YAML",
                    e);
        }
    }

    private JsonNode convertNode(Node node, int depth) {
        if (++nodeCount > MAX_NODES || depth > MAX_DEPTH) {
            throw new YAMLException("more than %d values or %d levels of nesting".formatted(MAX_NODES, MAX_DEPTH));
        }
        if (!node.getTag().startsWith(Tag.PREFIX)) {
            throw createException(node, "unsupported tag " + node.getTag());
        }
        return switch (node) {
            case MappingNode mapping -> convertMapping(mapping, depth);
            case SequenceNode sequence ->
                NODES.arrayNode()
                        .addAll(sequence.getValue().stream()
                                .map(item -> convertNode(item, depth + 1))
                                .toList());
            case ScalarNode scalar when !scalar.getTag().equals(Tag.NULL) -> NODES.textNode(scalar.getValue());
            default -> NODES.nullNode();
        };
    }

    /** Resolves merge keys within the limits above; SnakeYAML's own merging does not end on a self-reference. */
    private ObjectNode convertMapping(MappingNode mapping, int depth) {
        ObjectNode object = NODES.objectNode();
        for (NodeTuple entry : mapping.getValue()) {
            String key = convertNode(entry.getKeyNode(), depth + 1).asText();
            if (object.replace(key, convertNode(entry.getValueNode(), depth + 1)) != null) {
                throw createException(entry.getKeyNode(), "duplicate key \"" + key + "\"");
            }
        }
        JsonNode merged = Objects.requireNonNullElseGet(object.remove("<<"), NODES::arrayNode);
        for (JsonNode base : merged.isArray() ? merged : List.of(merged)) {
            if (!base.isObject()) {
                throw createException(mapping, "<< must refer to a mapping or a list of mappings");
            }
            base.forEachEntry(object::putIfAbsent);
        }
        return object;
    }

    private static YAMLException createException(Node node, String problem) {
        return new YAMLException("line " + (node.getStartMark().getLine() + 1) + ": " + problem);
    }
}
