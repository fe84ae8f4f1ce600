package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Coverage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardedTaskReportTest {
    @Test
    void shouldSayAsTextWhyATaskWasRepeated(@TempDir Path directory) throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(SampleRun.writeEvidence(directory, 1, 0));
        var task = new Coverage.DiscardedTask(7, /* hasMainDeployment= */ true, "<b>Agent 0 stalled");
        verdict.withObject("coverage")
                .putPOJO("tasks", new Coverage.Tasks(2, 1, List.of(), List.of(), null, List.of(task)));

        RunOutput.writeFiles(directory, Json.encode(verdict), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(Files.readString(directory.resolve("report.html")))
                .contains("Task 7 (the main deployment): &lt;b&gt;Agent 0 stalled");
    }
}
