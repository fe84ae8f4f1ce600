package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.io.IOException;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class DbosAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithDistinctExecutorIds() throws Exception {
        assertVerdict("dbos/engine.yaml", Outcome.PASS, Requirement.SINGLE_EFFECT, Reason.SATISFIED);
    }

    @Test
    void shouldFindSharedDbosExecutorIdByRestartingRival() throws Exception {
        assertVerdict(
                "dbos/shared-executor-id.yaml",
                TestProfiles.readShortLoad("rival-restart"),
                Outcome.FAIL,
                Requirement.SINGLE_EFFECT,
                Reason.UNJUSTIFIED_REPEAT);

        // Other restarts cause repeats by chance, and verdict.json keeps only the first findings.
        assertThat(new RunEvidence(directory.resolve("out"))
                        .judgeScenario("rival-restart")
                        .findings())
                .extracting(Finding::reason)
                .contains(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldVaryOnlyExecutorIdBetweenDbosManifests() throws IOException {
        assertOnlyDifference("dbos/shared-executor-id.yaml", "host-${EFFECTCERT_HOST_ID}", "local");
    }
}
