package dev.effectcert.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreviousBuildTest {
    private static final String MANIFEST = """
            name: example
            guarantee: effectively-once
            timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
            host: {command: [host]}
            services:
              - {name: store, command: [store], claimLink: true}
            """;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "effectively-once | exactly-once | guarantee: must equal",
                "recoveryDeadline: 10s | recoveryDeadline: 11s | timings.recoveryDeadline: must not exceed",
                "ackTimeout: 1s | ackTimeout: 1s, stepTimeout: 5s | timings.stepTimeout: must equal",
                "name: store | name: cache | services: the new build has no service \"cache\""
            })
    void shouldNameTheFieldThatPreventsAnUpgrade(String text, String replacement, String expectedMessage)
            throws IOException {
        Manifest previous = loadManifest(MANIFEST.replace(text, replacement));
        Manifest next = loadManifest(MANIFEST);

        assertThatThrownBy(() -> PreviousBuild.checkCompatibility(previous, next))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("--upgrade-from: " + expectedMessage);
    }

    @Test
    void shouldPlanUpgradesUnderAnyProfileAndPublishNoSecretOfThePreviousBuild() throws IOException {
        Manifest previous = loadManifest(MANIFEST.replace("takeoverTimeout: 2s", "takeoverTimeout: 3s")
                .replace("[host]", "[host, secret-argument], environment: {KEY: secret-value}"));
        RunDescription plainRun = new RunDescription(
                "run", "1", "sha256:new", 1, loadManifest(MANIFEST), Profiles.load("quick"), 1, 1, 1);
        PreviousBuild.checkCompatibility(previous, plainRun.manifest());

        RunDescription run = plainRun.withUpgradeFrom(PreviousBuild.create("sha256:old", previous, "../secret-path"));

        assertThat(plainRun.listUpgradeExperiments()).isEmpty();
        assertThat(run.listUpgradeExperiments()).hasSize(12).allMatch(Experiment::hasUpgrade);
        assertThat(Json.encode(run.redactEnvironment()))
                .asString()
                .contains("sha256:new", "sha256:old")
                .doesNotContain("secret");
    }

    private Manifest loadManifest(String yaml) throws IOException {
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
    }
}
