package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.verdict.text.Messages;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Selects the lines of the executors' logs that name a step or its workflow. Any other line could hold a secret. */
public final class LogExcerpt {
    private static final int MAX_LINES_PER_FILE = 10;
    /** A shorter id, such as a counter, occurs in unrelated lines. */
    private static final int MIN_ID_LENGTH = 6;

    private LogExcerpt() {}

    /** Each line begins with the path of its log, and holds no secret of {@code manifest}. */
    public static List<String> selectLines(Path outputDirectory, FindingHistory history, Manifest manifest) {
        return selectLines(
                outputDirectory, history, ManifestSecrets.fromManifest(manifest).createRedactor());
    }

    /** Selects the lines unredacted, for a reader who has the logs. */
    public static List<String> selectLines(Path outputDirectory, FindingHistory history) {
        return selectLines(outputDirectory, history, UnaryOperator.identity());
    }

    private static List<String> selectLines(
            Path outputDirectory, FindingHistory history, UnaryOperator<String> redactor) {
        List<String> ids = Stream.concat(
                        Stream.of(history.workflowId()),
                        history.events().stream().map(StepEvent::getEvent).flatMap(LogExcerpt::streamIds))
                .filter(id -> id.length() >= MIN_ID_LENGTH)
                .distinct()
                .toList();
        return history.listLogFiles().stream()
                .flatMap(name -> searchFile(outputDirectory.resolve(name), ids).stream()
                        .map(line -> name + ": " + Messages.abbreviateText(redactor.apply(line))))
                .toList();
    }

    private static List<String> searchFile(Path file, List<String> ids) {
        try (var reader =
                new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            return reader.lines()
                    .filter(line -> ids.stream().anyMatch(line::contains))
                    .limit(MAX_LINES_PER_FILE)
                    .toList();
        } catch (IOException _) {
            // Logs are no evidence, and may be missing.
            return List.of();
        }
    }

    private static Stream<String> streamIds(Event event) {
        return switch (event) {
            case Attempt attempt -> Stream.of(attempt.logicalId(), attempt.deliveryId(), attempt.executionId());
            case AttemptRefused attempt -> Stream.of(attempt.logicalId(), attempt.deliveryId(), attempt.executionId());
            case GateEntered entry -> Stream.of(entry.executionId());
            default -> Stream.empty();
        };
    }
}
