package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExclusionsTest {
    @ParameterizedTest
    @CsvSource({"PT1S, the declared clockSkewTolerance", ", recoveryDeadline"})
    void shouldNameAnUntestedDrainAndTheLimitOfTheSkew(String tolerance, String expectedLimit, @TempDir Path directory)
            throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(SampleRun.writeEvidence(directory, 1, 0));
        List<Coverage.ClockFault> clockFaults = List.of(new Coverage.ClockFault(ActionKind.SKEW_CLOCK_AHEAD, 1, null));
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
                                false,
                                false,
                                true,
                                clockFaults,
                                null,
                                null,
                                null,
                                null,
                                null));
        ObjectNode run =
                Json.MAPPER.valueToTree(RunOutput.openEvidence(directory).getRun());
        run.withObject("manifest").withObject("timings").put("clockSkewTolerance", tolerance);

        List<String> exclusions = Exclusions.listExclusions(
                Verdict.decodeJson(Json.encode(verdict)), Json.decode(Json.encode(run), RunDescription.class));

        assertThat(exclusions).anyMatch(text -> text.startsWith("A graceful drain"));
        assertThat(exclusions)
                .filteredOn(text -> text.startsWith("Clock skew above"))
                .containsExactly("Clock skew above " + expectedLimit + ".");
    }

    @Test
    void shouldFirstNameWhatAnEarlierRunLeftUndecided(@TempDir Path directory) throws IOException {
        Verdict verdict = SampleRun.writeEvidence(directory, 1, 0);
        RunDescription run =
                RunOutput.openEvidence(directory).getRun().withEarlierFindings(List.of("Run a, finding U1: Step 3"));

        Certificate certificate = Certificate.create(verdict, run, Map.of());

        assertThat(certificate.exclusions().getFirst()).endsWith("Run a, finding U1: Step 3");
        assertThat(certificate.matchesVerdict(verdict, run)).isTrue();
        assertThat(certificate.matchesVerdict(
                        verdict, RunOutput.openEvidence(directory).getRun()))
                .isFalse();
    }
}
