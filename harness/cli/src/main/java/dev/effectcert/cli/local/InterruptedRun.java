package dev.effectcert.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What an unfinished local run leaves in its output directory, so that the same command can continue it. */
record InterruptedRun(RunDescription run) {
    private static final String FILE_NAME = "run.json";

    static Optional<InterruptedRun> findIn(Path outputDirectory) throws IOException {
        Path file = getFile(outputDirectory);
        return Files.exists(file)
                ? Optional.of(new InterruptedRun(Json.decode(Files.readAllBytes(file), RunDescription.class)))
                : Optional.empty();
    }

    static void deleteFrom(Path outputDirectory) throws IOException {
        Files.deleteIfExists(getFile(outputDirectory));
    }

    void storeIn(Path outputDirectory) throws IOException {
        Path file = getFile(outputDirectory);
        FileSync.replaceFile(Files.write(file.resolveSibling(FILE_NAME + ".pending"), Json.encode(run)), file);
    }

    /** Refuses a run whose tasks would not show the same thing as the sealed ones. */
    void requireSameRun(RunDescription requested, Path outputDirectory) {
        JsonNode stored = Json.MAPPER.valueToTree(run);
        JsonNode current = Json.MAPPER.valueToTree(requested);
        List<String> differences = Stream.of(stored, current)
                .flatMap(JsonNode::propertyStream)
                .map(Map.Entry::getKey)
                .distinct()
                .filter(name -> !stored.path(name).equals(current.path(name)))
                .toList();
        if (!differences.isEmpty()) {
            throw new InvalidInputException(
                    "--output: %s holds an interrupted run with another %s; repeat its command to continue it, or choose another directory"
                            .formatted(outputDirectory, String.join(", ", differences)));
        }
    }

    private static Path getFile(Path outputDirectory) {
        return outputDirectory.resolve(OutputDirectories.LAB_DIRECTORY).resolve(FILE_NAME);
    }
}
