package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.lab.api.BuildSummary;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RegistryFixture;
import dev.effectcert.lab.queue.RunArchives;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TeamRunsTest {
    private static final RunRecord CERTIFYING_PASS = createRun(Outcome.PASS, true, null);

    @Test
    void shouldCertifyBuildOnlyForACurrentCertifyingPassWithoutAnyFailure() {
        assertThat(isCertified(createRun(Outcome.RUNNER_BLOCKED, true, null), CERTIFYING_PASS))
                .isTrue();
        assertThat(isCertified(CERTIFYING_PASS, createRun(Outcome.FAIL, false, null)))
                .isFalse();
        assertThat(isCertified(createRun(Outcome.PASS, false, null), createRun(Outcome.BLOCKED, true, null)))
                .isFalse();
        assertThat(isCertified(createRun(Outcome.PASS, true, "rerun"))).isFalse();
    }

    @Test
    void shouldNotCertifyBuildForPassThatAnEarlierReleaseStored() {
        ObjectNode document = Json.decode(
                RunRecord.FORMAT.encodeValue(CERTIFYING_PASS).getBytes(StandardCharsets.UTF_8), ObjectNode.class);
        document.put("formatVersion", 3).withObject("completion").remove("rulesVersion");
        RunRecord stored = RunRecord.FORMAT.decodeValue(document.toString());

        assertThat(stored.getOutcome()).isEqualTo(Outcome.PASS);
        assertThat(isCertified(stored)).isFalse();
        assertThat(isCertified(CERTIFYING_PASS, stored)).isTrue();
    }

    @Test
    void shouldNotCertifyBuildWhoseFailureARestoreHasReplaced() {
        RunRecord run = createRun(Outcome.RUNNER_BLOCKED, true, null);
        RunRecord restored = run.withCompletion(
                run.archives().reports(), run.completion().withOtherVerdict(Outcome.FAIL, "receipt"));

        assertThat(TeamRuns.summarizeBuild(List.of(CERTIFYING_PASS, restored), Set.of()))
                .returns(Outcome.FAIL, BuildSummary::outcome)
                .returns(false, BuildSummary::certified);
    }

    @ParameterizedTest
    @CsvSource({"blue, , FAIL", "blue, previous, PASS", "red, previous, FAIL"})
    void shouldCountTheFailureOfAnotherTeamUnlessItsRunHadAPreviousBuild(
            String team, String previousArchiveDigest, Outcome expected) {
        ObjectNode spec = Json.MAPPER.valueToTree(RegistryFixture.createSpec("failed", team, "", ""));
        RunRecord running = RunRecord.createQueued(Json.MAPPER.convertValue(
                        spec.put("previousArchiveDigest", previousArchiveDigest), RunSpec.class))
                .withAllocation(CERTIFYING_PASS.allocation());

        Set<String> failedDigests = TeamRuns.listFailedDigests(
                Stream.of(CERTIFYING_PASS, finishRun(running, Outcome.FAIL, true, null)), "red");

        assertThat(TeamRuns.summarizeBuild(List.of(CERTIFYING_PASS), failedDigests))
                .returns(expected, BuildSummary::outcome)
                .returns(expected == Outcome.PASS, BuildSummary::certified);
    }

    @Test
    void shouldGiveBuildNoOutcomeForCancelledRunUnlessItFailed() {
        RunRecord cancelled = createRunningRun().withCancellation("admin");

        assertThat(TeamRuns.summarizeBuild(List.of(finishRun(cancelled, Outcome.RUNNER_BLOCKED, true, null)), Set.of())
                        .outcome())
                .isNull();
        assertThat(TeamRuns.summarizeBuild(List.of(finishRun(cancelled, Outcome.FAIL, true, null)), Set.of())
                        .outcome())
                .isEqualTo(Outcome.FAIL);
    }

    @Test
    void shouldKeepTheFirstTeamThatCancelled() {
        RunRecord cancelled = createRunningRun().withCancellation("admin").withCancellation("red");
        String stored = RunRecord.FORMAT.encodeValue(finishRun(cancelled, Outcome.RUNNER_BLOCKED, true, null));

        assertThat(RunRecord.FORMAT.decodeValue(stored).cancelledBy()).isEqualTo("admin");
    }

    private static boolean isCertified(RunRecord... runs) {
        return TeamRuns.summarizeBuild(List.of(runs), Set.of()).certified();
    }

    private static RunRecord createRun(Outcome outcome, boolean isCertifying, String rerunId) {
        return finishRun(createRunningRun(), outcome, isCertifying, rerunId);
    }

    private static RunRecord createRunningRun() {
        return RunRecord.createQueued(RegistryFixture.createSpec("run", "red", "", ""))
                .withAllocation(new Allocation(Instant.EPOCH, List.of(), 1));
    }

    private static RunRecord finishRun(RunRecord run, Outcome outcome, boolean isCertifying, String rerunId) {
        return run.withCompletion(
                new RunArchives.Archive("", 0),
                new Completion(
                        Instant.EPOCH,
                        outcome,
                        isCertifying,
                        "",
                        "",
                        null,
                        rerunId,
                        List.of(),
                        Verdict.RULES_VERSION,
                        List.of()));
    }
}
