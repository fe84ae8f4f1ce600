package dev.effectcert.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletionTest {
    @ParameterizedTest
    @CsvSource({"repeat-during-lab-noise, 1", "undetermined-repeat, 1", "undetermined-loss, 1", "plan-incomplete, 0"})
    void shouldKeepOnlyFindingsThatLeaveAStepUndecided(String reason, int expectedCount) throws IOException {
        Verdict verdict = Json.MAPPER.readValue("""
                {"runId": "a", "summary": "", "coverage": {},
                 "requirements": [{"findings": [{"id": "F1", "reason": "%s", "message": "Step 3", "records": []}]}]}
                """.formatted(reason), Verdict.class);

        assertThat(Completion.summarizeVerdict(verdict, null, null, List.of()).undecidedFindings())
                .isEqualTo(Collections.nCopies(expectedCount, "Run a, finding F1: Step 3"));
    }
}
