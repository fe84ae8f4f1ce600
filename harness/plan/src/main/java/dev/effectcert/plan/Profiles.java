package dev.effectcert.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.config.YamlFiles;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Loads the built-in profiles, and profile files, which override the built-in profile that they extend. */
public final class Profiles {
    public static final String CERTIFICATION = "certification";
    public static final String QUICK = "quick";

    public static final String THOROUGH = "thorough";
    public static final String PULL_REQUEST = "pull-request";
    public static final List<String> BUILT_IN_NAMES = List.of(CERTIFICATION, QUICK, PULL_REQUEST, THOROUGH);

    private Profiles() {}

    /**
     * Loads a built-in profile by name, or a profile file by path.
     *
     * @throws InvalidInputException if the profile is missing or invalid
     */
    public static Profile load(String nameOrPath) {
        String name = nameOrPath.toLowerCase(Locale.ROOT);
        return bindProfile(nameOrPath, isBuiltIn(name) ? readBuiltIn(name) : readProfileFile(nameOrPath));
    }

    /** Loads the content of a profile file. Error messages name {@code source}. */
    public static Profile parseYaml(String source, String yaml) {
        ObjectNode tree =
                YamlFiles.readTree(source, () -> new ByteArrayInputStream(yaml.getBytes(StandardCharsets.UTF_8)));
        return bindProfile(source, applyOverrides(source, tree));
    }

    public static boolean isBuiltIn(String name) {
        return BUILT_IN_NAMES.contains(name.toLowerCase(Locale.ROOT));
    }

    private static Profile bindProfile(String source, ObjectNode settings) {
        Profile profile = YamlFiles.bindTree(source, settings, Profile.class);
        new ProfileValidator(source, profile).validateProfile();
        return profile;
    }

    private static ObjectNode readBuiltIn(String name) {
        return YamlFiles.readTree(
                name, () -> Objects.requireNonNull(Profiles.class.getResourceAsStream(name + ".yaml")));
    }

    private static ObjectNode readProfileFile(String path) {
        Path file = Path.of(path);
        if (Files.notExists(file)) {
            throw new InvalidInputException(path + ": no such file or built-in profile; the built-in profiles are "
                    + String.join(", ", BUILT_IN_NAMES));
        }
        return applyOverrides(path, YamlFiles.readTree(file));
    }

    private static ObjectNode applyOverrides(String source, ObjectNode tree) {
        ObjectNode overrides = YamlFiles.normalizeTree(source, tree, Profile.class, "extends");
        JsonNode base = overrides.remove("extends");
        String baseName = base == null ? CERTIFICATION : base.asText().toLowerCase(Locale.ROOT);
        new FieldChecks(source)
                .require(
                        BUILT_IN_NAMES.contains(baseName),
                        "extends",
                        "must be one of " + BUILT_IN_NAMES + ", but is " + base);
        ObjectNode settings = readBuiltIn(baseName).put("name", "custom");
        // Sections merge key by key. A distribution is one value, and is replaced whole.
        for (Map.Entry<String, JsonNode> entry : overrides.properties()) {
            if (settings.get(entry.getKey()) instanceof ObjectNode section
                    && entry.getValue() instanceof ObjectNode override) {
                section.setAll(override);
            } else {
                settings.set(entry.getKey(), entry.getValue());
            }
        }
        return settings;
    }
}
