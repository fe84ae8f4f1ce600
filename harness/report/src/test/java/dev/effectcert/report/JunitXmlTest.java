package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xml.sax.InputSource;

class JunitXmlTest {
    /** A CI system shows a test as passed unless it has a failure or an error. The counts are those of the suite, then of its elements. */
    @ParameterizedTest
    @CsvSource({
        "CAPABILITY_NOT_TESTED, 0 0 1 0 0 1",
        "REPEATED_EFFECT, 1 0 0 1 0 0",
        "EXPERIMENT_NOT_LANDED, 0 1 0 0 1 0",
        "PLAN_INCOMPLETE, 0 1 0 0 1 0"
    })
    void shouldGiveAFailureForAViolationAndAnErrorForABlockedRequirement(
            Reason reason, String expectedCounts, @TempDir Path directory) throws Exception {
        ObjectNode verdict = Json.MAPPER.valueToTree(SampleRun.writeEvidence(directory, 1, 0));
        verdict.putPOJO(
                "requirements",
                List.of(new RequirementResult(Requirement.TIMERS, reason.getStatus(), reason, "", 0, List.of())));

        String xml = JunitXml.formatVerdict(Verdict.decodeJson(Json.encode(verdict)));

        assertThat(XPathFactory.newDefaultInstance().newXPath().evaluate("""
                                concat(/testsuite/@failures, ' ', /testsuite/@errors, ' ', /testsuite/@skipped, ' ',
                                    count(//testcase/failure), ' ', count(//testcase/error), ' ', count(//testcase/skipped))
                                """, new InputSource(new StringReader(xml))))
                .isEqualTo(expectedCounts);
    }
}
