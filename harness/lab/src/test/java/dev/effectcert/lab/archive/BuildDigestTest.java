package dev.effectcert.lab.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildDigestTest {
    @TempDir
    Path directory;

    @Test
    void shouldNotDependOnLocationOrOnRunOutput() throws IOException {
        Path original = createBuild("original");
        Path copy = createBuild("copy");
        Files.createFile(
                Files.createDirectories(copy.resolveSibling("runs/first")).resolve(BuildDigest.OUTPUT_MARKER_FILE));
        Files.writeString(copy.resolveSibling("runs/first/verdict.json"), "{}");

        assertThat(BuildDigest.computeDigest(copy, List.of(".")))
                .isEqualTo(BuildDigest.computeDigest(original, List.of(".")));
    }

    @Test
    void shouldChangeWithContentFileNameAndManifest() throws IOException {
        Path manifest = createBuild("build");
        List<String> files = List.of("lib");
        List<String> digests = new ArrayList<>(List.of(BuildDigest.computeDigest(manifest, files)));

        Files.writeString(manifest.resolveSibling("lib/host"), "changed");
        digests.add(BuildDigest.computeDigest(manifest, files));
        Files.move(manifest.resolveSibling("lib/host"), manifest.resolveSibling("lib/renamed"));
        digests.add(BuildDigest.computeDigest(manifest, files));
        Files.writeString(manifest, "name: changed");
        digests.add(BuildDigest.computeDigest(manifest, files));

        assertThat(digests).doesNotHaveDuplicates();
    }

    @Test
    void shouldNameMissingEntry() throws IOException {
        Path manifest = createBuild("build");

        assertThatThrownBy(() -> BuildDigest.computeDigest(manifest, List.of("host.jar")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("engine.yaml: files: \"host.jar\" does not exist");
    }

    @Test
    void shouldChangeWithExecutableBit() throws IOException {
        Path manifest = createBuild("build");
        String before = BuildDigest.computeDigest(manifest, List.of("lib"));

        assertThat(manifest.resolveSibling("lib/host").toFile().setExecutable(true))
                .isTrue();

        assertThat(BuildDigest.computeDigest(manifest, List.of("lib"))).isNotEqualTo(before);
        BuildContents stored = BuildScanner.scanBuild(manifest, List.of("lib"), BuildScanner.Source.STORED);
        assertThat(BuildDigest.matchesDigest(stored, before))
                .as("as an earlier release stored it")
                .isTrue();
        assertThat(BuildDigest.matchesDigest(stored, "sha256:0")).isFalse();
    }

    /** Root may execute a file with any executable bit, but an archive keeps only the owner's. */
    @Test
    void shouldDependOnTheOwnersBitAndNotOnTheRightToExecute() throws IOException {
        Path manifest = createBuild("build");
        String before = BuildDigest.computeDigest(manifest, List.of("lib"));

        Files.setPosixFilePermissions(
                manifest.resolveSibling("lib/host"), PosixFilePermissions.fromString("rw-r-xr--"));

        assertThat(BuildDigest.computeDigest(manifest, List.of("lib"))).isEqualTo(before);
    }

    private Path createBuild(String name) throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve(name, "lib")).resolve("host"), "code");
        return Files.writeString(directory.resolve(name, "engine.yaml"), "name: test");
    }
}
