package dev.effectcert.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class EstimateTextTest {
    private static final Profile THOROUGH = Profiles.load("thorough");

    @Test
    void shouldNameTheTimingsToShortenAndWhatThatSaves() {
        assertThat(EstimateText.formatAdvice(loadManifest("five-minute-lease.yaml"), THOROUGH, 32))
                .contains("takeoverTimeout: 6s", "clockSkewTolerance: 3s", "recoveryDeadline: 30s")
                .containsPattern("thorough takes about \\d{1,2} min instead of \\d{2,3} min");
        assertThat(EstimateText.formatAdvice(loadManifest("engine.yaml"), THOROUGH, 32))
                .isEmpty();
    }

    @Test
    void shouldGiveEachProfileItsDurationAndCost() {
        assertThat(EstimateText.formatEstimates(
                        loadManifest("engine.yaml"), List.of(Profiles.load("quick"), THOROUGH), 8))
                .contains("8 idle cores", "CORE-HOURS")
                .containsPattern("quick +\\d+ min +0\\.\\d\\d ")
                .containsPattern("thorough +\\d+ min +\\d+\\.\\d\\d ");
    }

    private static Manifest loadManifest(String name) {
        return Manifests.load(Path.of("../../engines/db-scheduler", name));
    }
}
