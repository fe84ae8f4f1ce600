package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutdatedVerdictsTest {
    @ParameterizedTest
    @CsvSource({
        "old, 1, pass true, fail true, gives fail",
        "old, 1, pass true, pass false, not certifying",
        "old, 1, pass true, pass true, Harness old recorded",
        "old, 2, pass true, pass true, Harness old recorded",
        "old, 1, pass false, pass false,",
        "new, 2, pass true, pass true,",
        "old, 2, blocked true, blocked true, Harness old recorded",
        "old, 2, pass false, pass false, Harness old recorded",
        "old, 2, fail true, fail true,",
        "new, 2, blocked true, blocked true,"
    })
    void shouldWarnOnlyIfTheUpgradeMayHaveAffectedTheVerdict(
            String harnessVersion, int rulesVersion, String published, String current, String expectedText)
            throws IOException {
        Optional<String> warning = OutdatedVerdicts.findWarning(
                createVerdict(harnessVersion, rulesVersion, published),
                createVerdict(harnessVersion, 2, current),
                "new");

        if (expectedText == null) {
            assertThat(warning).isEmpty();
        } else {
            assertThat(warning.orElseThrow()).contains(expectedText);
        }
    }

    @ParameterizedTest
    @CsvSource({"old, runner_blocked false, true", "new, runner_blocked false, false", "old, fail false, false"})
    void shouldBlameTheUpgradeOnlyForAnAbortedRunOfAnEarlierVersion(
            String harnessVersion, String published, boolean expected) throws IOException {
        assertThat(OutdatedVerdicts.isAbortedByUpgrade(createVerdict(harnessVersion, 2, published), "new"))
                .isEqualTo(expected);
    }

    private static Verdict createVerdict(String harnessVersion, int rulesVersion, String outcomeAndCertifying)
            throws IOException {
        String[] fields = outcomeAndCertifying.split(" ", -1);
        return Json.MAPPER.treeToValue(
                Json.MAPPER
                        .createObjectNode()
                        .put("harnessVersion", harnessVersion)
                        .put("rulesVersion", rulesVersion)
                        .put("outcome", fields[0])
                        .put("certifying", Boolean.parseBoolean(fields[1])),
                Verdict.class);
    }
}
