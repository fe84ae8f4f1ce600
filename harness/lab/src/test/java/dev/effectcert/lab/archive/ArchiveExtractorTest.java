package dev.effectcert.lab.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveExtractorTest {
    private static final int MAX_BYTES = 10_000;

    @TempDir
    Path directory;

    @Test
    void shouldPreserveDigestAndExecutableBitOfABuild() throws IOException {
        Path source = Files.createDirectories(directory.resolve("source/empty")).getParent();
        Path manifestFile = Files.writeString(source.resolve("engine.yaml"), """
                {name: e, guarantee: exactly-once, files: [host, empty], host: {command: [./host]},
                 timings: {recoveryDeadline: 9s, ackTimeout: 1s, redeliveryHorizon: 2s}}
                """);
        Files.setPosixFilePermissions(
                Files.writeString(source.resolve("host"), "code"), PosixFilePermissions.fromString("rwx------"));
        Files.writeString(source.resolve("unlisted"), "secret");
        Manifest manifest = Manifests.load(manifestFile);
        ZipWriter.writeBuild(
                UploadPolicy.selectContents(manifestFile, BuildScanner.Source.UPLOAD), "comment", getArchive());

        Path output = extractArchive();
        assertThat(BuildDigest.computeDigest(output.resolve("engine.yaml"), manifest.files()))
                .isEqualTo(BuildDigest.computeDigest(manifestFile, manifest.files()));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output.resolve("host"))))
                .isEqualTo("rwxr-xr-x");
        assertThat(output.resolve("unlisted")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"zip, ../escaped", "zip, a/../../escaped", "zip, ROOT/escaped", "tar, ../escaped", "tar, ROOT/escaped"})
    void shouldRefusePathOutsideTheDirectory(String format, String template) throws IOException {
        String name = template.replace("ROOT", directory.toString());
        if (format.equals("zip")) {
            writeZip(1, name);
        } else {
            writeTar(new TarArchiveEntry(name, true));
        }
        assertRefusal("is outside");
        assertThat(directory.resolve("escaped")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(bytes = {TarConstants.LF_SYMLINK, TarConstants.LF_LINK, TarConstants.LF_FIFO, TarConstants.LF_CHR})
    void shouldRefuseLinksAndSpecialFiles(byte type) throws IOException {
        TarArchiveEntry link = new TarArchiveEntry("link", type);
        link.setLinkName(directory.toString());
        writeTar(link, new TarArchiveEntry("link/escaped"));
        assertRefusal(link.isLink() || link.isSymbolicLink() ? "is a link" : "is a special file");
        assertThat(directory.resolve("escaped")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(bytes = {TarConstants.LF_SYMLINK, TarConstants.LF_LINK})
    void shouldNotWriteThroughALinkOfABuild(byte type) throws IOException {
        TarArchiveEntry link = new TarArchiveEntry("link", type);
        link.setLinkName(directory.toString());
        writeTar(link, new TarArchiveEntry("link/escaped"));

        assertThatThrownBy(() -> ArchiveExtractor.extractBuild(getArchive(), directory.resolve("output"), MAX_BYTES))
                .isInstanceOf(InvalidInputException.class);
        assertThat(directory.resolve("escaped")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void shouldRefuseACorruptGzipTrailer(int offsetFromEnd) throws IOException {
        writeTar(new TarArchiveEntry("file"));
        byte[] tar = readUncompressedArchive();
        // The padding, as from "tar --blocking-factor=128", keeps the trailer out of any read-ahead buffer.
        try (OutputStream gzip = new GZIPOutputStream(Files.newOutputStream(getArchive()))) {
            gzip.write(Arrays.copyOf(tar, 128 * 512));
        }
        byte[] bytes = Files.readAllBytes(getArchive());
        bytes[bytes.length - offsetFromEnd] ^= 1;
        Files.write(getArchive(), bytes);

        assertRefusal("corrupt or truncated");
    }

    @Test
    void shouldRefuseATarThatEndsBetweenEntriesOrHasACorruptHeader() throws IOException {
        writeTar(new TarArchiveEntry("first"), new TarArchiveEntry("second"));
        byte[] tar = readUncompressedArchive();
        Files.write(getArchive(), Arrays.copyOf(tar, 512));
        assertRefusal("no end marker");

        PathUtils.deleteDirectory(directory.resolve("output"));
        tar[512] ^= 1;
        Files.write(getArchive(), tar);
        assertRefusal("header checksum");
    }

    @Test
    void shouldRefuseALatin1Name() throws IOException {
        try (ZipOutputStream zip =
                new ZipOutputStream(Files.newOutputStream(getArchive()), StandardCharsets.ISO_8859_1)) {
            zip.putNextEntry(new ZipEntry("café.txt"));
        }

        assertRefusal("not valid UTF-8");
    }

    @Test
    void shouldLimitTheTotalOfExtractedBytes() throws IOException {
        writeZip(MAX_BYTES / 2, "first", "second", "third");
        assertRefusal("\"third\": exceeds the limit");
        assertThat(PathUtils.sizeOfDirectory(directory.resolve("output"))).isEqualTo(MAX_BYTES);
    }

    @Test
    void shouldRefuseTheFirstEntryAboveTheLimit() throws IOException {
        List<TarArchiveEntry> entries =
                new ArrayList<>(Collections.nCopies(100_000, new TarArchiveEntry("directory/")));
        entries.add(new TarArchiveEntry("last"));
        writeTar(entries.toArray(TarArchiveEntry[]::new));
        assertRefusal("\"last\": exceeds the limit of 100000 entries");
    }

    @Test
    void shouldLimitPathsOnlyInUploads() throws IOException {
        String name = "directory/".repeat(110) + "host.log";
        writeZip(1, name);
        assertRefusal("at most 1024 bytes");
        ArchiveExtractor.extractStoredArchive(getArchive(), directory.resolve("results"));
        assertThat(directory.resolve("results", name)).hasSize(1);
    }

    @Test
    void shouldLimitTarHeaders() throws IOException {
        TarArchiveEntry entry = new TarArchiveEntry("file");
        entry.addPaxHeader("comment", "x".repeat(1 << 17));
        writeTar(entry);
        assertRefusal("headers exceed the limit");
    }

    @ParameterizedTest
    @CsvSource({"./file, occurs twice", "file/child, needs a directory"})
    void shouldRefuseConflictingEntries(String secondName, String expectedMessage) throws IOException {
        writeZip(1, "file", secondName);
        assertRefusal(expectedMessage);
    }

    @Test
    void shouldRefuseTruncatedArchive() throws IOException {
        writeZip(100, "file");
        Files.write(getArchive(), Arrays.copyOf(Files.readAllBytes(getArchive()), 60));
        assertRefusal("corrupt or truncated");
    }

    @Test
    void shouldRefuseUnknownFormat() throws IOException {
        Files.writeString(getArchive(), "name: engine");
        assertRefusal("zip, tar or tar.gz");
    }

    @ParameterizedTest
    @CsvSource({"95, XZ", "93, ZSTD", "14, LZMA"})
    void shouldNameAnUnsupportedZipMethod(int method, String methodName) throws IOException {
        ZipArchiveEntry entry = new ZipArchiveEntry("engine.yaml");
        entry.setMethod(method);
        entry.setCrc(0);
        entry.setSize(1);
        entry.setCompressedSize(1);
        try (ZipArchiveOutputStream zip = new ZipArchiveOutputStream(getArchive())) {
            zip.addRawArchiveEntry(entry, new ByteArrayInputStream(new byte[1]));
        }

        assertRefusal("is compressed with method %s (%s)".formatted(method, methodName));
    }

    private byte[] readUncompressedArchive() throws IOException {
        return new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(getArchive()))).readAllBytes();
    }

    private Path getArchive() {
        return directory.resolve("archive");
    }

    private Path extractArchive() throws IOException {
        ArchiveExtractor.extractArchive(getArchive(), directory.resolve("output"), MAX_BYTES);
        return directory.resolve("output");
    }

    private void assertRefusal(String expectedMessage) {
        assertThatThrownBy(this::extractArchive)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    private void writeZip(int bytesPerFile, String... names) throws IOException {
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(getArchive()))) {
            for (String name : names) {
                zip.putNextEntry(new ZipEntry(name));
                zip.write(new byte[bytesPerFile]);
            }
        }
    }

    private void writeTar(TarArchiveEntry... entries) throws IOException {
        try (TarArchiveOutputStream tar =
                new TarArchiveOutputStream(new GZIPOutputStream(Files.newOutputStream(getArchive())))) {
            tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_GNU);
            for (TarArchiveEntry entry : entries) {
                tar.putArchiveEntry(entry);
                tar.closeArchiveEntry();
            }
        }
    }
}
