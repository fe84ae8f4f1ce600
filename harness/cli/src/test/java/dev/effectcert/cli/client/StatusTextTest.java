package dev.effectcert.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.verdict.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusTextTest {
    @ParameterizedTest
    @CsvSource({"true, certified", "false, not certified"})
    void shouldSayWhetherAPassingBuildIsCertified(boolean isCertified, String expectedText) {
        assertThat(StatusText.formatHistory(
                        new BuildHistory("sha256:0", Outcome.PASS, isCertified, 0, List.of(), List.of())))
                .startsWith("Build sha256:0: pass, " + expectedText + "\n");
    }

    @Test
    void shouldNameTheUndecidedFindingsOfACertifiedBuild() {
        BuildHistory history =
                new BuildHistory("sha256:0", Outcome.PASS, true, 0, List.of(), List.of("Run a, finding U1: Step 3"));

        assertThat(StatusText.formatHistory(history)).contains("Undecided: Run a, finding U1: Step 3\n");
    }
}
