package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Coverage.ScenarioCounts;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.checker.JudgedCells;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;

class RunOutputTest {
    @TempDir
    Path directory;

    @Test
    void shouldWriteWellFormedJunitXml() throws Exception {
        SampleRun.writeOutput(directory);
        Document xml = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(directory.resolve("junit.xml").toFile());
        XPath path = XPathFactory.newDefaultInstance().newXPath();

        assertThat(path.evaluate("/testsuite/@name", xml)).endsWith(SampleRun.MARKUP.replace('\u0001', '?'));
        assertThat(path.evaluate("//testcase[@name='single-effect']/failure/@type", xml))
                .isEqualTo("unmet: repeated-effect");
        for (var count : Map.of("tests", "testcase", "failures", "failure", "errors", "error", "skipped", "skipped")
                .entrySet()) {
            assertThat(path.evaluate("/testsuite/@" + count.getKey(), xml))
                    .isNotEqualTo("0")
                    .isEqualTo(path.evaluate("count(//" + count.getValue() + ")", xml));
        }
    }

    @Test
    void shouldDrawRepeatAndKeepEngineMarkupAsText() throws IOException {
        SampleRun.writeOutput(directory);

        assertThat(Files.readString(directory.resolve("report.html")))
                .contains(
                        "&lt;script&gt;alert(1)",
                        "<text>effect 1</text>",
                        "<text>retry 1 &times;2</text>",
                        "mark repeat",
                        "with no quiet window",
                        "effectcert explain out 0",
                        "effectcert run --engine 'team'\\''s build/engine.yaml' --profile quick --seed 1")
                .doesNotContain("<script", "<img");
    }

    @Test
    void shouldLabelOnlyAScenarioThatWasInapplicableTwiceAndNeverStaged() throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(SampleRun.writeEvidence(directory, 1, 0));
        verdict.withObject("coverage")
                .putPOJO(
                        "scenarios",
                        List.of(
                                new ScenarioCounts("twice", 3, 0, 2),
                                new ScenarioCounts("once", 3, 0, 1),
                                new ScenarioCounts("staged", 3, 1, 2)));

        RunOutput.writeFiles(directory, Json.encode(verdict), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(Files.readString(directory.resolve("report.html")).replaceAll("(<[^>]*>|\\s)+", " "))
                .contains(
                        "Scenarios staged: 1 of the 3 that this manifest allows; inapplicable: 1",
                        "twice 3 0 Inapplicable:",
                        "once 3 0 Not staged")
                .containsOnlyOnce("Inapplicable:");
    }

    @Test
    void shouldKeepCitedRecordsOfTruncatedHistory() throws IOException {
        RunOutput.writeFiles(
                directory,
                SampleRun.writeEvidence(directory, 30, 1000).encodeJson(),
                SampleRun.KEY,
                SampleRun.COMMANDS);

        assertThat(Files.readString(directory.resolve("report.html")))
                .contains("Findings shown: 8.", "later records are not shown", "mark repeat")
                .hasSizeLessThan(1_000_000);
    }

    @Test
    void shouldRefuseToSignVerdictOfOtherEvidence() throws IOException {
        Verdict other = SampleRun.writeEvidence(directory.resolve("other"), 2, 0);
        SampleRun.writeEvidence(directory, 1, 0);

        assertThatThrownBy(() -> RunOutput.writeFiles(directory, other.encodeJson(), SampleRun.KEY, SampleRun.COMMANDS))
                .hasMessageContaining(other.evidenceDigest());
        assertThat(directory.resolve("certificate.sig")).doesNotExist();
        assertThat(directory.resolve("verdict.json")).doesNotExist();
    }

    @Test
    void shouldLeaveNoVerdictWhenSignatureCannotBeWritten() throws IOException {
        Files.createDirectory(directory.resolve("certificate.sig"));

        assertThatThrownBy(() -> SampleRun.writeOutput(directory)).isInstanceOf(IOException.class);
        assertThat(directory.resolve("verdict.json")).doesNotExist();
    }

    @Test
    void shouldListFindingsWhenDiagramsCannotBeDrawn() throws IOException {
        String json = new String(SampleRun.writeEvidence(directory, 1, 0).encodeJson(), StandardCharsets.UTF_8);
        byte[] invalidStepJson = json.replace("\"step\" : 0", "\"step\" : -1").getBytes(StandardCharsets.UTF_8);

        RunOutput.writeFiles(directory, invalidStepJson, SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(directory.resolve("report.html")).content().contains("could not be drawn", "repeated-effect");
        assertThat(directory.resolve("certificate.sig")).exists();
    }

    @Test
    void shouldWriteReportsAndLoadableProfileOfUnpublishedResult() throws IOException {
        Verdict verdict = SampleRun.writeEvidence(directory, 1, 0);
        Profile profile = Profiles.parseYaml("test", "{extends: quick, name: quick, races: {widths: {2: 1, 4: 3}}}");
        RunDescription run = new RunDescription(
                "run",
                "test",
                "sha256:0",
                7,
                RunOutput.openEvidence(directory).getRun().manifest(),
                profile,
                1,
                1,
                1);

        RunOutput.writeUnpublished(directory, verdict, run, SampleRun.COMMANDS);

        assertThat(Profiles.load(directory.resolve("profile.yaml").toString())).isEqualTo(profile);
        assertThat(directory.resolve("report.html"))
                .content()
                .contains("--profile out/profile.yaml --seed 7", "No certificate was issued", "Cause 1 of ")
                .doesNotContain("effectcert verify");
        assertThat(directory.resolve("junit.xml")).content().contains("<testsuite");
        assertThat(directory.resolve("verdict.json")).content().contains("\"published\" : false");
        assertThat(directory.resolve("certificate.sig")).doesNotExist();
    }

    @Test
    void shouldPublishNamesOfEnvironmentVariablesWithoutValues() throws IOException {
        SampleRun.writeOutput(directory);

        for (String name : List.of("report.html", "certificate.json", "evidence/run.json")) {
            assertThat(directory.resolve(name))
                    .content()
                    .contains("DB_URL", "PASSWORD")
                    .doesNotContain(SampleRun.SECRET);
        }
        assertThat(RunVerifier.verifyDirectory(directory, null).problems()).isEmpty();
    }

    @Test
    void shouldNameEachDeclarationAndTheFaultsThatNoRunStages() throws IOException {
        SampleRun.writeOutput(directory);

        for (String name : List.of("report.html", "certificate.json")) {
            assertThat(directory.resolve(name))
                    .content()
                    .contains(
                            "ownership",
                            "assignment",
                            "timings.stepTimeout",
                            "timings.sessionTimeout",
                            "timings.clockSkewTolerance",
                            "claimsAhead")
                    .contains("A failover", "Errors that a store returns", "Loss of power", "An upgrade");
        }
    }

    @Test
    void shouldQuoteLogLinesWithoutSecrets() throws IOException {
        Verdict verdict = SampleRun.writeEvidence(directory, 1, 0);
        Files.writeString(
                Files.createDirectory(directory.resolve("logs")).resolve("host-0.log"),
                "sent first0 with " + SampleRun.SECRET + " to amqp://user:from-a-file@broker");

        assertThat(RunOutput.renderReport(
                        directory,
                        RunOutput.openEvidence(directory),
                        () -> JudgedCells.NONE,
                        SampleRun.createManifest(),
                        verdict,
                        SampleRun.KEY,
                        SampleRun.COMMANDS))
                .contains("sent first0 with ${PASSWORD} to amqp://user:(redacted)@broker")
                .doesNotContain(SampleRun.SECRET);
    }

    @Test
    void shouldStateDetectionPowerAndLimitsOfTracesInReportAndCertificate() throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(SampleRun.writeEvidence(directory, 1, 0));
        var shares = new Verdict.DetectionPower.Shares(0.875, 0.125, 0);
        verdict.putPOJO("detectionPower", new Verdict.DetectionPower(shares, shares, shares));
        verdict.withObject("coverage")
                .putPOJO(
                        "experiments",
                        new Coverage.Experiments(
                                1,
                                1,
                                1,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                true,
                                true,
                                null,
                                List.of(
                                        new Coverage.ClockFault(ActionKind.SKEW_CLOCK_AHEAD, 1, null),
                                        new Coverage.ClockFault(ActionKind.JUMP_WALL_CLOCKS, 0, "the store is static")),
                                null,
                                null,
                                null,
                                null,
                                null));

        RunOutput.writeFiles(directory, Json.encode(verdict), SampleRun.KEY, SampleRun.COMMANDS);

        assertThat(directory.resolve("report.html"))
                .content()
                .contains("87.5%", "the store is static", "as under TLS", "a dispatched claim");
        assertThat(directory.resolve("certificate.json"))
                .content()
                .contains("0.875", "the store is static", "as under TLS", "a dispatched claim");
    }

    @Test
    void shouldExportEachRecordOnce() throws IOException {
        SampleRun.writeEvidence(directory, 1, 0);
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        EvidenceExport.writeJsonLines(RunOutput.openEvidence(directory), output);

        List<JsonNode> lines = output.toString(StandardCharsets.UTF_8)
                .lines()
                .map(line -> Json.decode(line.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .toList();
        assertThat(lines)
                .extracting(line -> line.get("type").asText())
                .containsExactly("PhaseStarted", "LatencySample", "Attempt", "Attempt", "Sealed");
        assertThat(lines.get(2).at("/event/payload").asText()).isEqualTo(SampleRun.MARKUP);
    }
}
