package dev.effectcert.lab.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.DefaultBackingStoreSupplier;
import org.apache.commons.compress.archivers.zip.ParallelScatterZipCreator;
import org.apache.commons.compress.archivers.zip.UnixStat;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;

/** Writes zip archives whose bytes depend only on the comment and the files' relative paths, contents and executable bits. */
public final class ZipWriter {
    private static final Pattern COMPRESSED_NAME = Pattern.compile(".*\\.(jar|zip|gz|tgz|xz|zst|whl)");
    // A zip entry stores local time.
    private static final long ENTRY_TIME_MS = LocalDateTime.of(2000, 1, 1, 0, 0)
            .atZone(ZoneId.systemDefault())
            .toInstant()
            .toEpochMilli();

    private ZipWriter() {}

    /** Writes the manifest and the files and links that its build digest covers. */
    public static void writeBuild(BuildContents contents, String comment, Path archive) throws IOException {
        SortedSet<String> names = contents.listFilesWithManifest();
        contents.directories().forEach(directory -> names.add(directory + "/"));
        writeFiles(contents.resolvePath(""), names, contents.links(), comment, archive);
    }

    /** Writes the regular files under {@code root} that match {@code filter}. */
    public static void writeDirectory(Path root, Predicate<Path> filter, Path archive) throws IOException {
        try (Stream<Path> files = Files.find(
                root, Integer.MAX_VALUE, (file, attributes) -> attributes.isRegularFile() && filter.test(file))) {
            writeFiles(
                    root,
                    files.map(file -> root.relativize(file).toString()).collect(Collectors.toCollection(TreeSet::new)),
                    Map.of(),
                    "",
                    archive);
        }
    }

    /** Writes the entries of the zip {@code source} whose names match {@code filter}. */
    public static void copyEntries(Path source, Predicate<String> filter, Path archive) throws IOException {
        try (ZipFile input = ZipFile.builder().setPath(source).get();
                ZipArchiveOutputStream output = new ZipArchiveOutputStream(archive)) {
            input.copyRawEntries(output, entry -> filter.test(entry.getName()));
        }
    }

    private static void writeFiles(
            Path root, SortedSet<String> names, Map<String, String> links, String comment, Path archive)
            throws IOException {
        // One core deflates about 55 MB/s, and a run's logs or evidence can have gigabytes.
        try (ScratchDirectory scratch =
                        ScratchDirectory.createIn(archive.toAbsolutePath().resolveSibling(""));
                ExecutorService executor =
                        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
                ZipArchiveOutputStream output = new ZipArchiveOutputStream(archive)) {
            output.setComment(comment);
            ParallelScatterZipCreator creator = new ParallelScatterZipCreator(
                    executor, new DefaultBackingStoreSupplier(scratch.path()), Deflater.BEST_SPEED);
            for (String name : names) {
                Path file = root.resolve(name);
                int mode = (name.endsWith("/") ? UnixStat.DIR_FLAG : UnixStat.FILE_FLAG)
                        | (BuildContents.hasExecutableBit(file) ? 0755 : 0644);
                creator.addArchiveEntry(createEntry(name, mode), () -> Uncheck.get(() -> openContent(file)));
            }
            links.forEach((name, target) -> creator.addArchiveEntry(
                    createEntry(name, UnixStat.LINK_FLAG | 0777),
                    () -> IOUtils.toInputStream(target, StandardCharsets.UTF_8)));
            creator.writeTo(output);
        } catch (ExecutionException e) {
            throw new IOException("cannot archive " + root + ": " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while archiving " + root);
        }
    }

    private static ZipArchiveEntry createEntry(String name, int mode) {
        ZipArchiveEntry entry = new ZipArchiveEntry(name);
        entry.setTime(ENTRY_TIME_MS);
        entry.setUnixMode(mode);
        entry.setMethod(COMPRESSED_NAME.matcher(name).matches() ? ZipEntry.STORED : ZipEntry.DEFLATED);
        return entry;
    }

    private static InputStream openContent(Path file) throws IOException {
        return Files.isDirectory(file) ? InputStream.nullInputStream() : Files.newInputStream(file);
    }
}
