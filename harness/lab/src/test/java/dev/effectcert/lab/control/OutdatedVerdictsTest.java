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
        "old, 5, pass true, no longer certifies",
        "old, 5, pass false,",
        "old, 5, fail true,",
        "old, 6, pass true, Harness old recorded",
        "old, 6, blocked true, Harness old recorded",
        "old, 6, pass false, Harness old recorded",
        "old, 6, fail true,",
        "new, 6, pass true,",
        "new, 6, blocked true,"
    })
    void shouldWarnOnlyIfTheUpgradeMayHaveAffectedTheVerdict(
            String harnessVersion, int rulesVersion, String published, String expectedText) throws IOException {
        Optional<String> warning =
                OutdatedVerdicts.findWarning(createVerdict(harnessVersion, rulesVersion, published), "new");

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
