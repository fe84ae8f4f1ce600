package dev.effectcert.cli.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.RunOutput;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunComparisonTest {
    @Test
    void shouldListTheWorstRequirementFirst(@TempDir Path directory) throws IOException {
        Path output = directory.resolve("output");
        ArchiveExtractor.extractArchive(Path.of("src/test/fixtures/0.3.0-pass.tar.gz"), output, Long.MAX_VALUE);
        Verdict before = RunOutput.readVerdict(output);
        JsonNode after = Json.MAPPER.readTree(before.encodeJson());
        ((ObjectNode) after.at("/requirements/3")).put("status", "unobservable").put("reason", "experiment-not-landed");
        ((ObjectNode) after.at("/requirements/7")).put("status", "unmet").put("reason", "lost-effect");

        assertThat(RunComparison.compareVerdicts(before, Verdict.decodeJson(Json.encode(after))))
                .containsSubsequence("2 changed", "-> unmet (lost-effect)", "-> unobservable");
    }

    @Test
    void shouldListARequirementThatOneVerdictLacks(@TempDir Path directory) throws IOException {
        Path output = directory.resolve("output");
        ArchiveExtractor.extractArchive(Path.of("src/test/fixtures/0.3.0-pass.tar.gz"), output, Long.MAX_VALUE);
        Verdict newer = RunOutput.readVerdict(output);
        JsonNode tree = Json.MAPPER.readTree(newer.encodeJson());
        String id = tree.withArrayProperty("requirements").remove(0).path("id").asText();
        Verdict older = Verdict.decodeJson(Json.encode(tree));

        assertThat(RunComparison.compareVerdicts(older, newer)).contains("1 changed", id + ": absent -> met");
        assertThat(RunComparison.compareVerdicts(newer, older)).contains("1 changed", "-> absent");
    }
}
