package dev.effectcert.cli.offline;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.text.Messages;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Selects the lines of the executors' logs that name a step. Logs are no evidence, and are not signed. */
final class LogExcerpt {
    private static final int MAX_LINES_PER_FILE = 10;

    private LogExcerpt() {}

    /** Returns a paragraph, or an empty string if no line names the step. */
    static String formatLines(Path outputDirectory, FindingHistory history) throws IOException {
        List<String> ids = history.events().stream()
                .map(StepEvent::getEvent)
                .flatMap(LogExcerpt::streamIds)
                .distinct()
                .toList();
        StringBuilder text = new StringBuilder();
        for (String name : history.listLogFiles()) {
            Path file = outputDirectory.resolve(name);
            if (Files.exists(file)) {
                try (var reader =
                        new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
                    reader.lines()
                            .filter(line -> ids.stream().anyMatch(line::contains))
                            .limit(MAX_LINES_PER_FILE)
                            .forEach(line -> text.append("%s: %s\n".formatted(name, Messages.abbreviateText(line))));
                }
            }
        }
        return text.isEmpty() ? "" : "\nThe engine's output about this step:\n" + text;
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
