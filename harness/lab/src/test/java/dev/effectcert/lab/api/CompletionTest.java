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
    @CsvSource({
        "repeat-during-lab-noise, 3, 1",
        "undetermined-repeat, 3, 1",
        "undetermined-loss, 3, 1",
        "undeclared-setting, 3, 1",
        "harness-stalled, 3, 1",
        "harness-stalled, null, 0",
        "plan-incomplete, 3, 0"
    })
    void shouldKeepOnlyFindingsThatLeaveAStepUndecided(String reason, String step, int expectedCount)
            throws IOException {
        Verdict verdict = Json.MAPPER.readValue("""
                {"runId": "a", "summary": "", "coverage": {},
                 "requirements": [{"findings": [{"id": "F1", "reason": "%s", "step": %s, "message": "Step 3", "records": []}]}]}
                """.formatted(reason, step), Verdict.class);

        assertThat(Completion.summarizeVerdict(verdict, null, null, List.of()).undecidedFindings())
                .isEqualTo(Collections.nCopies(expectedCount, "Run a, finding F1: Step 3"));
    }
}
