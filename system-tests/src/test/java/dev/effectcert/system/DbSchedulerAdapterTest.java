package dev.effectcert.system;

import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.io.IOException;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class DbSchedulerAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithLockAndFetchPolling() throws Exception {
        assertVerdict("db-scheduler/engine.yaml", Outcome.PASS, Requirement.EXCLUSIVE_CLAIM, Reason.SATISFIED);
    }

    @Test
    void shouldPassWithDefaultPolling() throws Exception {
        assertVerdict("db-scheduler/default-polling.yaml", Outcome.PASS, Requirement.EXCLUSIVE_CLAIM, Reason.SATISFIED);
    }

    @Test
    void shouldVaryOnlyPollingStrategyBetweenManifests() throws IOException {
        assertOnlyDifference("db-scheduler/default-polling.yaml", "LOCK_AND_FETCH", "FETCH");
        assertOnlyDifference("db-scheduler/single-statement.yaml", "LOCK_AND_FETCH", "SINGLE_STATEMENT");
    }
}
