package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class DbSchedulerAdapterTest extends AbstractAdapterTest {
    @Test
    void shouldPassWithLockAndFetchPolling() throws Exception {
        assertVerdict("db-scheduler/engine.yaml", Outcome.PASS, Requirement.EXCLUSIVE_CLAIM, Reason.SATISFIED);
    }

    /** Default polling has a real duplicate, which a long hold in the load exposes if it begins just after a claim. */
    @Test
    void shouldPassWithDefaultPollingUnlessTheLoadExposesItsDuplicate() throws Exception {
        Verdict verdict = runAdapter("db-scheduler/default-polling.yaml");

        assertThat(verdict.getResult(Requirement.EXCLUSIVE_CLAIM).reason()).isEqualTo(Reason.SATISFIED);
        assertThat(verdict.requirements())
                .filteredOn(row -> row.id() != Requirement.SINGLE_EFFECT)
                .allSatisfy(row -> assertThat(row.status()).isIn(Status.MET, Status.INAPPLICABLE));
        if (verdict.outcome() != Outcome.PASS) {
            var result = verdict.getResult(Requirement.SINGLE_EFFECT);
            assertThat(result.findings())
                    .isNotEmpty()
                    .hasSize(Math.toIntExact(result.findingCount()))
                    .allSatisfy(this::assertStalePick);
        }
    }

    /** The engine's own log must show that a host ran an execution which another host had picked. */
    private void assertStalePick(Finding finding) throws Exception {
        assertThat(finding.reason()).isIn(Reason.UNDETERMINED_REPEAT, Reason.UNJUSTIFIED_REPEAT);
        String history = runCommand(directory, "explain out " + finding.id(), 0).readStdout();
        Matcher workflow = Pattern.compile("in load workflow (\\d+)").matcher(history);
        assertThat(workflow.find()).as("%s", history).isTrue();
        List<String> stalePicks = new ArrayList<>();
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory.resolve("out/logs"), "host-*.log")) {
            for (Path log : logs) {
                String host = log.getFileName().toString().replace(".log", "");
                Pattern stalePick = Pattern.compile(
                        "Failed while completing execution.*id=workflow-0*%s\\b.*pickedBy=(?!%s\\b)host-"
                                .formatted(workflow.group(1), host));
                Files.readAllLines(log).stream().filter(stalePick.asPredicate()).forEach(stalePicks::add);
            }
        }
        // A stale host that completes first logs nothing. Its wait for the read after the pick remains as evidence.
        if (stalePicks.isEmpty()) {
            assertThat(history).contains("waited for a reply to \"select * from scheduled_tasks where task_name");
        }
    }

    @Test
    void shouldVaryOnlyPollingStrategyBetweenManifests() throws IOException {
        assertOnlyDifference("db-scheduler/default-polling.yaml", "LOCK_AND_FETCH", "FETCH");
        assertOnlyDifference("db-scheduler/single-statement.yaml", "LOCK_AND_FETCH", "SINGLE_STATEMENT");
    }
}
