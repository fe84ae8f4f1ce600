package dev.effectcert.lab.archive;

import dev.effectcert.lab.archive.EntryWriter.Limits;
import dev.effectcert.protocol.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.archivers.zip.ZipMethod;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.TaggedIOException;
import org.apache.commons.io.input.ProxyInputStream;

/** Extracts an untrusted zip, tar or gzipped tar archive into a new directory. Confined to one thread. */
public final class ArchiveExtractor {
    static final int MAX_ENTRIES = 100_000;
    private static final int MAX_PATH_BYTES = 1024;
    private static final int LINUX_PATH_MAX = 4096;
    // The libraries hold a zip's directory, and a tar entry's extended headers, in memory.
    private static final int MAX_ZIP_METADATA_BYTES = 32 << 20;
    private static final int MAX_TAR_HEADER_BYTES = 64 << 10;
    private static final int SIGNATURE_BYTES = 512;
    private static final int TAR_END_MARKER_BYTES = 1024;
    // The library also accepts XZ and Zstandard, but needs optional dependencies for them.
    private static final Set<Integer> ZIP_METHODS = Set.of(
            ZipMethod.STORED.getCode(),
            ZipMethod.DEFLATED.getCode(),
            ZipMethod.ENHANCED_DEFLATED.getCode(),
            ZipMethod.BZIP2.getCode());

    private final EntryWriter writer;
    private long remainingMetadataBytes = Long.MAX_VALUE;

    private ArchiveExtractor(EntryWriter writer) {
        this.writer = writer;
    }

    /**
     * Creates {@code directory} with the archive's content, readable by every user.
     *
     * @throws InvalidInputException if the archive is malformed or unsafe, or its files exceed {@code maxBytes}
     * @throws IOException if the local disk fails
     */
    public static void extractArchive(Path archive, Path directory, long maxBytes) throws IOException {
        extractWithin(archive, directory, new Limits(maxBytes, MAX_ENTRIES, MAX_PATH_BYTES, false));
    }

    /** Like {@link #extractArchive}, but creates symbolic links, whatever their targets. {@link BuildScanner} checks those. */
    static void extractBuild(Path archive, Path directory, long maxBytes) throws IOException {
        extractWithin(archive, directory, new Limits(maxBytes, MAX_ENTRIES, MAX_PATH_BYTES, true));
    }

    /** Extracts an archive from {@link ZipWriter#writeBuild}. */
    public static void extractStoredBuild(Path archive, Path directory) throws IOException {
        extractWithin(archive, directory, new Limits(Long.MAX_VALUE, Integer.MAX_VALUE, LINUX_PATH_MAX, true));
    }

    /** Extracts an archive that the lab wrote. The limits of an upload do not apply: a run's logs can exceed them. */
    public static void extractStoredArchive(Path archive, Path directory) throws IOException {
        extractWithin(archive, directory, new Limits(Long.MAX_VALUE, Integer.MAX_VALUE, LINUX_PATH_MAX, false));
    }

    private static void extractWithin(Path archive, Path directory, Limits limits) throws IOException {
        ArchiveExtractor extractor = new ArchiveExtractor(new EntryWriter(directory, limits));
        try (InputStream input = new BufferedInputStream(Files.newInputStream(archive))) {
            byte[] signature = peekSignature(input);
            if (ZipArchiveInputStream.matches(signature, signature.length)) {
                extractor.extractZip(archive);
            } else if (GzipCompressorInputStream.matches(signature, signature.length)) {
                extractor.extractGzip(input);
            } else if (TarArchiveInputStream.matches(signature, signature.length)) {
                extractor.extractTar(input);
            } else {
                throw new InvalidInputException("archive: expected the format zip, tar or tar.gz");
            }
            extractor.writer.createSymbolicLinks();
        } catch (TaggedIOException | FileSystemException diskFailure) {
            throw diskFailure;
        } catch (IOException | IllegalArgumentException e) {
            throw new InvalidInputException("archive: is corrupt or truncated: " + e.getMessage(), e);
        }
    }

    private void extractZip(Path archive) throws IOException {
        remainingMetadataBytes = MAX_ZIP_METADATA_BYTES;
        try (MeteredChannel channel = new MeteredChannel(Files.newByteChannel(archive), this::countMetadata);
                ZipFile zip = ZipFile.builder()
                        .setSeekableByteChannel(channel)
                        .setIgnoreLocalFileHeader(true)
                        .get()) {
            remainingMetadataBytes = Long.MAX_VALUE;
            for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
                EntryWriter.require(
                        ZIP_METHODS.contains(entry.getMethod()),
                        entry.getName(),
                        "is compressed with method %s (%s); create the zip with Deflate"
                                .formatted(entry.getMethod(), ZipMethod.getMethodByCode(entry.getMethod())));
                try (CheckedInputStream content = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                    extractZipEntry(entry, content);
                    EntryWriter.require(
                            entry.isDirectory() || content.getChecksum().getValue() == entry.getCrc(),
                            entry.getName(),
                            "is corrupt: its CRC-32 does not match");
                }
            }
        }
    }

    private void extractGzip(InputStream compressedInput) throws IOException {
        try (InputStream input = new BufferedInputStream(new GZIPInputStream(compressedInput))) {
            byte[] signature = peekSignature(input);
            if (!TarArchiveInputStream.matches(signature, signature.length)) {
                throw new InvalidInputException(
                        "archive: is compressed with gzip, but its content is not a tar archive");
            }
            extractTar(input);
        }
    }

    private void extractTar(InputStream input) throws IOException {
        InputStream meteredInput = new ProxyInputStream(input) {
            @Override
            protected void afterRead(int readCount) {
                countMetadata(readCount);
            }
        };
        try (TarArchiveInputStream tar = new TarArchiveInputStream(meteredInput)) {
            while (true) {
                remainingMetadataBytes = MAX_TAR_HEADER_BYTES;
                TarArchiveEntry entry = tar.getNextEntry();
                if (entry == null) {
                    break;
                }
                remainingMetadataBytes = Long.MAX_VALUE;
                extractTarEntry(entry, tar);
            }
            if (MAX_TAR_HEADER_BYTES - remainingMetadataBytes < TAR_END_MARKER_BYTES) {
                throw new EOFException("the tar archive has no end marker");
            }
            // gzip verifies its CRC-32 only at the end of the stream, which follows the tar archive's padding.
            remainingMetadataBytes = MAX_ZIP_METADATA_BYTES;
            IOUtils.consume(meteredInput);
        }
    }

    private void extractTarEntry(TarArchiveEntry entry, InputStream content) throws IOException {
        String name = entry.getName();
        EntryWriter.require(entry.isCheckSumOK(), name, "is corrupt: its header checksum does not match");
        // The library decodes an invalid byte as a question mark.
        EntryWriter.require(
                !name.contains("?"), name, "has a name that is not valid UTF-8, or contains \"?\"; rename it");
        EntryWriter.require(
                !entry.isFIFO() && !entry.isBlockDevice() && !entry.isCharacterDevice(), name, "is a special file");
        if (entry.isSymbolicLink()) {
            writer.addSymbolicLink(name, entry.getLinkName());
        } else if (entry.isLink()) {
            writer.copyFile(name, entry.getLinkName(), entry.getMode());
        } else if (entry.isDirectory()) {
            writer.writeDirectory(name);
        } else {
            writer.writeFile(name, entry.getMode(), content);
        }
    }

    private void extractZipEntry(ZipArchiveEntry entry, InputStream content) throws IOException {
        String name = entry.getName();
        EntryWriter.require(
                name.equals(new String(entry.getRawName(), StandardCharsets.UTF_8)) || !name.contains("?"),
                name,
                "has a name that is not valid UTF-8; rename it");
        if (entry.isUnixSymlink()) {
            writer.addSymbolicLink(name, new String(content.readNBytes(LINUX_PATH_MAX), StandardCharsets.UTF_8));
        } else if (entry.isDirectory()) {
            writer.writeDirectory(name);
        } else {
            writer.writeFile(name, entry.getUnixMode(), content);
        }
    }

    private static byte[] peekSignature(InputStream input) throws IOException {
        input.mark(SIGNATURE_BYTES);
        byte[] signature = input.readNBytes(SIGNATURE_BYTES);
        input.reset();
        return signature;
    }

    private void countMetadata(int readCount) {
        remainingMetadataBytes -= Math.max(0, readCount);
        if (remainingMetadataBytes < 0) {
            throw new InvalidInputException(
                    "archive: its headers exceed the limit of %s bytes for a zip directory or %s bytes for a tar entry"
                            .formatted(MAX_ZIP_METADATA_BYTES, MAX_TAR_HEADER_BYTES));
        }
    }
}
