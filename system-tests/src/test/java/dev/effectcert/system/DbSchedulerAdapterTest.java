package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class DbSchedulerAdapterTest extends AbstractAdapterTest {
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(4);
    private static final Pattern PICK_REQUEST =
            Pattern.compile("update scheduled_tasks set picked|select \\* from scheduled_tasks where task_name");

    @Test
    void shouldPassWithLockAndFetchPolling() throws Exception {
        assertVerdict("db-scheduler/engine.yaml", Outcome.PASS, Requirement.EXCLUSIVE_CLAIM, Reason.SATISFIED);
    }

    /** Default polling has a real duplicate, which a long hold in the load exposes if it begins just after a claim. */
    @Test
    void shouldPassWithDefaultPollingUnlessTheLoadExposesItsDuplicate() throws Exception {
        Verdict verdict = runAdapter("db-scheduler/default-polling.yaml", TestProfiles.QUICK);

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
        // On a busy machine, the doubt about a host that was also starved is the lab's.
        assertThat(finding.reason())
                .isIn(Reason.UNDETERMINED_REPEAT, Reason.REPEAT_DURING_LAB_NOISE, Reason.UNJUSTIFIED_REPEAT);
        String history = runCommand(directory, "explain out " + finding.id(), 0).readStdout();
        Matcher workflow = Pattern.compile("in load workflow (\\d+)").matcher(history);
        assertThat(workflow.find()).as("%s", history).isTrue();
        RunEvidence evidence = new RunEvidence(directory.resolve("out"));
        Map<Sender, Long> sendTimesNs = new HashMap<>();
        evidence.listEvents(Attempt.class, attempt -> attempt.step() == finding.step())
                .forEach(record -> sendTimesNs.merge(record.event().sender(), record.timeNs(), Math::min));
        for (Sender sender : sendTimesNs.keySet()) {
            Pattern stalePick =
                    Pattern.compile("Failed while completing execution.*id=workflow-0*%s\\b.*pickedBy=host-(?!%d\\b)"
                            .formatted(workflow.group(1), sender.host()));
            Path log = evidence.resolveLogs(directory.resolve("out")).resolve("host-%d.log".formatted(sender.host()));
            if (stalePick.matcher(Files.readString(log)).find()) {
                return;
            }
        }
        // A stale host that completes first logs nothing, but it sent the effect just after a pick that outlasted its
        // lease.
        assertThat(evidence.listEvents(
                        ServiceDelayed.class,
                        delay -> sendTimesNs.containsKey(delay.sender())
                                && delay.longestWaitNs() >= TAKEOVER_TIMEOUT.toNanos()
                                && PICK_REQUEST.matcher(delay.request()).lookingAt()))
                .as("%s", history)
                .anySatisfy(wait -> assertThat(sendTimesNs.get(wait.event().sender()))
                        .isCloseTo(wait.timeNs(), within(Duration.ofSeconds(1).toNanos())));
    }

    @Test
    void shouldVaryOnlyPollingStrategyBetweenManifests() throws IOException {
        assertOnlyDifference("db-scheduler/default-polling.yaml", "LOCK_AND_FETCH", "FETCH");
        assertOnlyDifference("db-scheduler/single-statement.yaml", "LOCK_AND_FETCH", "SINGLE_STATEMENT");
    }
}
