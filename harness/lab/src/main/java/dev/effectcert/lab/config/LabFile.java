package dev.effectcert.lab.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A loaded lab config file. The paths in {@code config} are relative to the directory of {@code path}. */
public record LabFile(Path path, LabConfig config) {
    /** Loads {@code path}, or throws {@link dev.effectcert.protocol.InvalidInputException}. */
    public static LabFile loadFile(Path path) {
        String source = path.toString();
        ObjectNode tree = YamlFiles.normalizeTree(source, YamlFiles.readTree(path), LabConfig.class);
        YamlFiles.applyDefaults(
                tree,
                Map.of(
                        "credentialsDirectory",
                        LabConfig.DEFAULT_CREDENTIALS_DIRECTORY,
                        "tls",
                        false,
                        "coordinators",
                        List.of(),
                        "teams",
                        List.of(),
                        "limits",
                        Map.of()));
        YamlFiles.applyDefaults(tree.path("limits"), LabLimits.DEFAULT);
        LabConfig config = YamlFiles.bindTree(source, tree, LabConfig.class);
        new LabConfigValidator(source, config).validateConfig();
        return new LabFile(path, config);
    }

    public Path getCredentialsDirectory() {
        return resolvePath(config.credentialsDirectory());
    }

    public Path getDataDirectory(NodeConfig node) {
        return resolvePath(node.dataDirectory());
    }

    /** Lists the paths that no submitted build may read. */
    public List<Path> listPrivatePaths() {
        return Stream.concat(
                        Stream.of(path.toAbsolutePath(), getCredentialsDirectory()),
                        config.listNodes().stream().map(this::getDataDirectory))
                .toList();
    }

    public <N extends NodeConfig> N selectNode(List<N> nodes, String name) {
        List<String> names = nodes.stream().map(NodeConfig::name).toList();
        new FieldChecks(path.toString())
                .require(names.contains(name), "--name", "must be one of " + names + ", but is \"" + name + "\"");
        return nodes.get(names.indexOf(name));
    }

    private Path resolvePath(String value) {
        return path.toAbsolutePath().resolveSibling(value).normalize();
    }
}
