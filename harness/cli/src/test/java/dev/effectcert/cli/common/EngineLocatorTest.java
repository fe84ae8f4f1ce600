package dev.effectcert.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineLocatorTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"engine.yaml", "engine.yml"})
    void shouldFindManifestInDirectory(String name) throws IOException {
        Path manifestFile = Files.createFile(directory.resolve(name));

        assertThat(EngineLocator.locateManifest(directory.toString())).isEqualTo(manifestFile);
    }

    @Test
    void shouldRejectDirectoryWithTwoManifests() throws IOException {
        Path yamlFile = Files.createFile(directory.resolve("engine.yaml"));
        Path ymlFile = Files.createFile(directory.resolve("engine.yml"));

        assertThatThrownBy(() -> EngineLocator.locateManifest(directory.toString()))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(yamlFile.toString(), ymlFile.toString());
        assertThat(EngineLocator.locateManifest(ymlFile.toString())).isEqualTo(ymlFile);
    }
}
