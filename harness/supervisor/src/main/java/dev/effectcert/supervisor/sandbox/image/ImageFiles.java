package dev.effectcert.supervisor.sandbox.image;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.TaggedIOException;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.TaggedInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.apache.commons.io.output.TaggedOutputStream;

/** The files of an untrusted image: a directory, or a tar archive that may be compressed. Confined to one thread. */
final class ImageFiles {
    private static final int MAX_JSON_BYTES = 4 << 20;
    private static final int MAX_ENTRIES = 1_000_000;
    // The library holds an entry's extended headers in memory.
    private static final int MAX_HEADER_BYTES = 1 << 20;
    private static final int MAX_ARCHIVE_NAME_LENGTH = 255;
    private static final int MAX_ARCHIVE_ENTRIES = 10_000;
    private static final int SIGNATURE_BYTES = 4;

    private final String imageName;
    private final long maxBytes;
    private final Map<Path, Path> filesByName = new HashMap<>();
    private long byteCount;
    private long entryCount;

    @FunctionalInterface
    private interface EntryHandler {
        void handleEntry(TarArchiveEntry entry, InputStream content) throws IOException;
    }

    /** {@code maxBytes} bounds the archive, and the sum of the image's layers. */
    ImageFiles(String imageName, Path source, Path scratchDirectory, long maxBytes) throws IOException {
        this.imageName = imageName;
        this.maxBytes = maxBytes;
        require(Files.exists(source), "does not exist in the build");
        if (Files.isDirectory(source)) {
            Path root = source.toRealPath();
            try (Stream<Path> files = Files.find(root, 3, (_, attributes) -> attributes.isRegularFile())) {
                files.forEach(file -> filesByName.put(root.relativize(file), file));
            }
        } else {
            extractArchive(source, scratchDirectory);
            byteCount = 0;
        }
    }

    boolean hasFile(String name) {
        return !name.contains("\0") && filesByName.containsKey(Path.of(name));
    }

    Path getFile(String name) {
        require(hasFile(name), "lacks the file \"" + name + "\"");
        return Objects.requireNonNull(filesByName.get(Path.of(name)));
    }

    JsonNode readJson(String name) throws IOException {
        require(Files.size(getFile(name)) <= MAX_JSON_BYTES, name + " exceeds " + MAX_JSON_BYTES + " bytes");
        try {
            return Json.MAPPER.readTree(getFile(name).toFile());
        } catch (JsonProcessingException e) {
            throw createException(name + " is not JSON: " + e.getOriginalMessage());
        }
    }

    /** Writes the layer {@code name} to {@code target} without compression, and returns the digest of that. */
    String decompressLayer(String name, Path target) throws IOException {
        MessageDigest digest = Sha256.createDigest();
        try (OutputStream output = new BufferedOutputStream(new TaggedOutputStream(Files.newOutputStream(target)))) {
            readTar(getFile(name), new DigestOutputStream(output, digest), (_, _) -> {});
        }
        return Sha256.formatHash(digest.digest());
    }

    /** Reads all of a tar archive, within the limits, and writes its uncompressed bytes to {@code copy}. */
    private void readTar(Path file, OutputStream copy, EntryHandler handler) throws IOException {
        try (InputStream stored = new BufferedInputStream(new TaggedInputStream(Files.newInputStream(file)));
                LimitedInput input =
                        new LimitedInput(new TeeInputStream(decompressStream(stored, readSignature(file)), copy));
                // "umoci insert" does not pad a layer's last entry. A layer's digest detects real truncation.
                TarArchiveInputStream tar = new TarArchiveInputStream(new SequenceInputStream(
                        CloseShieldInputStream.wrap(input),
                        new ByteArrayInputStream(new byte[TarConstants.DEFAULT_RCDSIZE])))) {
            for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
                long headerBytes = MAX_HEADER_BYTES - input.remainingBytes;
                byteCount += headerBytes + Math.min(maxBytes + 1, Math.max(entry.getSize(), entry.getRealSize()));
                require(byteCount <= maxBytes, "exceeds isolation.dataMib, which is " + (maxBytes >> 20));
                require(++entryCount <= MAX_ENTRIES, "has more than " + MAX_ENTRIES + " entries");
                input.remainingBytes = entry.getSize();
                handler.handleEntry(entry, tar);
                IOUtils.consume(tar);
                input.remainingBytes = MAX_HEADER_BYTES;
            }
            IOUtils.consume(input);
        } catch (TaggedIOException | FileSystemException diskFailure) {
            throw diskFailure;
        } catch (IOException | IllegalArgumentException e) {
            throw createException("has a corrupt or truncated tar archive: " + e.getMessage());
        }
    }

    private static InputStream decompressStream(InputStream stored, byte[] signature) throws IOException {
        if (ZstdUtils.matches(signature, SIGNATURE_BYTES)) {
            return new ZstdInputStreamNoFinalizer(stored);
        }
        return GzipCompressorInputStream.matches(signature, SIGNATURE_BYTES)
                ? new GZIPInputStream(stored, 1 << 16)
                : stored;
    }

    void require(boolean condition, String problem) {
        if (!condition) {
            throw createException(problem);
        }
    }

    /** The files get numbers for names, so no entry's name reaches the file system. */
    private void extractArchive(Path archive, Path directory) throws IOException {
        Map<Path, Path> targetsByLink = new HashMap<>();
        readTar(archive, OutputStream.nullOutputStream(), (entry, content) -> {
            require(
                    entry.getName().length() + entry.getLinkName().length() <= MAX_ARCHIVE_NAME_LENGTH
                            && entryCount <= MAX_ARCHIVE_ENTRIES,
                    "is not an image archive: it has too many entries, or too long a name");
            Path name = Path.of(entry.getName()).normalize();
            if (entry.isSymbolicLink()) {
                // docker save stores a repeated layer as a link.
                targetsByLink.put(name, name.resolveSibling(entry.getLinkName()).normalize());
            } else if (!entry.isDirectory()) {
                Path file = directory.resolve(Long.toString(entryCount));
                try (OutputStream output = new TaggedOutputStream(Files.newOutputStream(file))) {
                    content.transferTo(output);
                }
                filesByName.put(name, file);
            }
        });
        targetsByLink.forEach((link, target) -> filesByName.compute(link, (_, _) -> filesByName.get(target)));
    }

    private InvalidInputException createException(String problem) {
        return new InvalidInputException("image \"" + imageName + "\": " + problem);
    }

    private static byte[] readSignature(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.copyOf(input.readNBytes(SIGNATURE_BYTES), SIGNATURE_BYTES);
        }
    }

    private final class LimitedInput extends ProxyInputStream {
        long remainingBytes = MAX_HEADER_BYTES;

        LimitedInput(InputStream input) {
            super(input);
        }

        @Override
        protected void afterRead(int readCount) {
            remainingBytes -= Math.max(0, readCount);
            require(remainingBytes >= 0, "has a tar header or padding of more than " + MAX_HEADER_BYTES + " bytes");
        }
    }
}
