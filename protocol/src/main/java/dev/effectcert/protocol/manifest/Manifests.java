package dev.effectcert.protocol.manifest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.YamlFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Loads and validates {@code engine.yaml}. */
public final class Manifests {
    private static final String DEFAULT_START_TIMEOUT = "2m";

    private Manifests() {}

    /** Returns the {@code engine.yaml} or {@code engine.yml} of {@code directory}, which must not have both. */
    public static Path locateFile(Path directory) {
        Path defaultFile = directory.resolve("engine.yaml");
        Path alternativeFile = directory.resolve("engine.yml");
        if (!Files.exists(alternativeFile)) {
            return defaultFile;
        }
        if (Files.exists(defaultFile)) {
            throw new InvalidInputException(
                    "both " + defaultFile + " and " + alternativeFile + " exist; pass the path of one of them");
        }
        return alternativeFile;
    }

    /**
     * Loads {@code file}.
     *
     * @throws InvalidInputException if it is missing or invalid
     */
    public static Manifest load(Path file) {
        ObjectNode tree = YamlFiles.normalizeTree(file.toString(), YamlFiles.readTree(file), Manifest.class);
        YamlFiles.applyDefaults(tree, Map.of("files", List.of("."), "capabilities", List.of(), "services", List.of()));
        YamlFiles.applyDefaults(
                tree.path("host"),
                Map.of("environment", Map.of(), "executors", 2, "startTimeout", DEFAULT_START_TIMEOUT));
        for (JsonNode service : tree.path("services")) {
            if (service.has("builtIn")) {
                YamlFiles.applyDefaults(service, Map.of("command", List.of()));
            }
            YamlFiles.applyDefaults(
                    service,
                    Map.of(
                            "environment",
                            Map.of(),
                            "readinessCommand",
                            List.of(),
                            "claimLink",
                            false,
                            "startTimeout",
                            DEFAULT_START_TIMEOUT));
        }
        Manifest manifest = YamlFiles.bindTree(file.toString(), tree, Manifest.class);
        if (manifest.hasConnectionOwnership() && manifest.timings().takeoverTimeout() == null) {
            // A lock has no takeover time to declare, but its steps are taken over, and holds are measured in this
            // unit.
            YamlFiles.applyDefaults(
                    tree.path("timings"),
                    Map.of("takeoverTimeout", manifest.timings().ackTimeout().toString()));
            manifest = YamlFiles.bindTree(file.toString(), tree, Manifest.class);
        }
        validateManifest(file.toString(), manifest);
        return manifest;
    }

    /** Throws {@link InvalidInputException} unless this version accepts {@code manifest}, which an earlier one may have stored. */
    public static void validateManifest(String fileName, Manifest manifest) {
        new ManifestValidator(fileName, manifest).validateManifest();
    }
}
