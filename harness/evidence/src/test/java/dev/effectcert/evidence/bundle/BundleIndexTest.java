package dev.effectcert.evidence.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.RunDescription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleIndexTest {
    @ParameterizedTest
    @CsvSource({"0.3.0, 3", "0.4.0, 4", "0.5.0, 5", "0.6.0, 6", "0.30.0, 6"})
    void shouldExportARunInTheFormatOfItsHarnessVersion(
            String harnessVersion, int formatVersion, @TempDir Path directory) throws IOException {
        var run = new RunDescription("run-1", harnessVersion, "sha256:0", 1, null, null, 1, 1, 1);

        Bundle bundle = new BundleWriter(directory, run, "{}".getBytes(StandardCharsets.UTF_8)).writeClosed(Map.of());

        assertThat(bundle.findAlterations()).isEmpty();
        assertThat(bundle.hasCurrentFormat()).isEqualTo(formatVersion == 6);
        assertThat(directory.resolve("seals.json")).content().startsWith("{\"formatVersion\":" + formatVersion + ",");
    }
}
