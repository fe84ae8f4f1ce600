package dev.effectcert.system;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects variants by their entries in {@code selftest/expectations}. */
final class VariantExpectations {
    /** Whether {@code selftest --short} checks an entry without a whole run. */
    static final Predicate<JsonNode> IS_REPLAYED = entry -> entry.has("experiment") || entry.has("scenarios");

    private static final String VARIANT_PREFIX = "reference:";

    private VariantExpectations() {}

    static List<String> listVariants(Predicate<JsonNode> entryFilter) throws IOException {
        Path expectations = CommandProcess.LAUNCHER.resolveSibling("engines/variants/selftest/expectations");
        try (Stream<Path> files = Files.list(expectations)) {
            return files.sorted()
                    .flatMap(file -> YamlFiles.readTree(file).get("engines").valueStream())
                    .filter(entryFilter)
                    .map(entry -> entry.get("engine").asText())
                    .filter(engine -> engine.startsWith(VARIANT_PREFIX))
                    .map(engine -> engine.substring(VARIANT_PREFIX.length()))
                    .toList();
        }
    }
}
