package dev.effectcert.cli.common;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Resolves the value of {@code --engine} to a manifest file. */
public final class EngineLocator {
    public static final String REFERENCE = "reference";
    public static final String VARIANT_PREFIX = REFERENCE + ":";

    private static final String MANIFEST_NAME = "engine.yaml";
    private static final String EXTENSION = ".yaml";

    private EngineLocator() {}

    public static Path locateManifest(String engine) throws IOException {
        String name = engine.toLowerCase(Locale.ROOT);
        if (name.equals(REFERENCE)) {
            return Installation.getEnginesDirectory().resolve(REFERENCE, MANIFEST_NAME);
        }
        if (name.startsWith(VARIANT_PREFIX)) {
            return locateVariant(name.substring(VARIANT_PREFIX.length()));
        }
        Path path = Path.of(engine);
        return Files.isDirectory(path) ? Manifests.locateFile(path) : path;
    }

    private static Path locateVariant(String variant) throws IOException {
        Path directory = Installation.getEnginesDirectory().resolve("variants");
        try (Stream<Path> files = Files.list(directory)) {
            List<String> variants = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(EXTENSION))
                    .map(name -> name.substring(0, name.length() - EXTENSION.length()))
                    .sorted()
                    .toList();
            if (!variants.contains(variant)) {
                throw new InvalidInputException("--engine: unknown variant \"" + variant + "\"; the variants are "
                        + String.join(", ", variants));
            }
        }
        return directory.resolve(variant + EXTENSION);
    }
}
