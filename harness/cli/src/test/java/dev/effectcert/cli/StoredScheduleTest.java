package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.UnjudgedVerdict;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The planner throws for this run, so a reader that calls it fails the test. */
class StoredScheduleTest {
    private static final byte[] SCHEDULE = """
            {"settings": {
               "certifying": true, "gatedSteps": [1],
               "thresholds": {"quietWindow": "PT7S", "drainDeadline": "PT9S", "stall": "PT0.3S", "serviceDelay": "PT0.1S"},
               "payloads": {"baseSeed": 0, "keyCount": 1, "keySkew": 0.0, "sizeWeights": {"8": 1}}},
             "groups": [{"index": 0, "firstHost": 0, "hostCount": 8}],
             "races": [], "controlRaces": [], "scenarios": [], "spareRounds": [], "faults": [],
             "workflows": {
               "purposes": [{"purpose": "load", "count": 1}],
               "groups": [0], "hosts": [0], "stepCounts": [2], "awaitingDispatch": [], "branched": []}}
            """.getBytes(StandardCharsets.UTF_8);

    @TempDir
    Path directory;

    @Test
    void shouldJudgeReportVerifyAndExplainWithoutThePlanner() throws IOException {
        ObjectNode settings = Json.MAPPER.valueToTree(Profiles.load(Profiles.QUICK));
        Profile profile = Json.MAPPER.treeToValue(settings.put("workflows", 1).put("steps", 2), Profile.class);
        RunDescription run = new RunDescription(
                "run",
                "test",
                "sha256:0",
                1,
                Manifests.load(Path.of("../../engines/reference/engine.yaml")),
                profile,
                1,
                1,
                1);
        assertThatThrownBy(run::createPlan).isInstanceOf(InvalidInputException.class);
        Bundle evidence = new BundleWriter(directory.resolve("evidence"), run, SCHEDULE)
                .writeClosed(Map.of(new StreamId(0, 0, 0), List.of(createAttempt(0), createAttempt(1))));

        Verdict verdict = Judge.judgeEvidence(evidence);
        RunOutput.writeFiles(
                directory, verdict.encodeJson(), SigningKey.generate(), new RunCommands("engine", directory));

        assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(evidence.getPlan().isCertifying()).as("as stored").isTrue();
        assertThat(verdict.certifying())
                .as("with a profile below today's certification")
                .isFalse();
        assertThat(verdict.timings().quietWindowMs())
                .isEqualTo(7000
                        + evidence.getRun()
                                .manifest()
                                .timings()
                                .redeliveryHorizon()
                                .toMillis());
        assertThat(evidence.getPlan().isGated(1)).isTrue();
        assertThat(evidence.getPlan().getPayload(1)).isEqualTo("key-0-ke");
        assertThat(verdict.scheduleDigest())
                .isEqualTo(Sha256.digestBytes(SCHEDULE))
                .isEqualTo(UnjudgedVerdict.createAbandoned(evidence).scheduleDigest());
        assertThat(Main.executeCommand(
                        Main.createCommandLine(), "verify", directory.toString(), "--allow-unauthenticated"))
                .isZero();
        assertThat(Main.executeCommand(Main.createCommandLine(), "explain", directory.toString(), "1"))
                .isZero();
    }

    private static EvidenceRecord createAttempt(int host) {
        return new EvidenceRecord(
                new RecordId(0, host),
                host,
                new Attempt(1, new Sender(host, 1), "L", "D" + host, "E" + host, "key-0-ke"));
    }
}
