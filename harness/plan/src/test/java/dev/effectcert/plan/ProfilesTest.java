package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfilesTest {
    @TempDir
    private Path directory;

    @Test
    void shouldExtendCertificationByDefault() throws IOException {
        assertThat(loadText("name: certification")).isEqualTo(Profiles.load("Certification"));
    }

    @Test
    void shouldMergeSectionsAndReplaceDistributions() throws IOException {
        Profile profile = loadText("extends: quick\nraces: {widths: {3: 1}}\nfaults:");
        assertThat(profile.name()).isEqualTo("custom");
        assertThat(profile.races().widths()).isEqualTo(Map.of(3, 1));
        assertThat(profile)
                .usingRecursiveComparison()
                .ignoringFields("name", "races.widths")
                .isEqualTo(Profiles.load("quick"));
    }

    @Test
    void shouldLoadEquivalentSpelling() throws IOException {
        assertThat(loadText(
                        "\uFEFFExtends: Quick\r\nWindows:\r\n  quiet_floor: PT30S\r\nGuarantees: [EXACTLY_ONCE]\r\n"))
                .isEqualTo(loadText("extends: quick\nwindows: {quietFloor: 30s}\nguarantees: [exactly-once]"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            extends: full                     | extends: must be one of [certification, quick, pull-request, thorough], but is "full"
            host: 8                           | host: unknown key
            hosts: 1                          | hosts: must be from 2 to 2000, but is 1
            hosts: 8                          | hosts: is 8, but races.widths [2, 3, 4, 8, 16] needs 16
            steps: 2,000,000                  | steps: expected an integer
            guarantees: []                    | guarantees: must not be empty
            load: 5                           | load: expected a mapping
            load: {hotKeySkew: NaN}           | load.hotKeySkew: must be from
            races: {widths: {}}               | races.widths: must map at least one value
            races: {widths: {two: 1}}         | races.widths.two: expected a decimal integer
            races: {widths: {2: 1, 02: 5}}    | races.widths.02: expected a decimal integer
            races: {widths: {2: 1, 16:5}}     | races.widths.16:5: expected a decimal integer
            races: {widths: {2: 0}}           | races.widths.2: must be from 1
            races: {minimumProven: 0}         | races.minimumProven: must be from 1
            races: {minimumProven: 999999}    | races.minimumProven: must be from 1
            experiments: {budget: 0s}         | experiments.budget: must be from 1s
            experiments: {budget: 5m, filter: a} | experiments.budget: selects the experiments, so it excludes
            experiments: {earlierFindings: [a]} | experiments.earlierFindings: needs experiments.budget
            windows: {quietFloor: 300}        | windows.quietFloor: expected a duration
            windows: {quietFloor: PT-5S}      | windows.quietFloor: must be from 1s
            """)
    void shouldNameFileFieldAndCause(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> loadText(yaml))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("profile.yaml: " + expectedMessage);
    }

    @Test
    void shouldListBuiltInProfilesForUnknownName() {
        assertThatThrownBy(() -> Profiles.load("quik"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage(
                        "quik: no such file or built-in profile; the built-in profiles are certification, quick, pull-request, thorough");
    }

    private Profile loadText(String yaml) throws IOException {
        return Profiles.load(
                Files.writeString(directory.resolve("profile.yaml"), yaml).toString());
    }
}
