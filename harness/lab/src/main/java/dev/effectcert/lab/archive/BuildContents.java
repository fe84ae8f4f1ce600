package dev.effectcert.lab.archive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.commons.io.function.Uncheck;

/**
 * The entries of a build, by their paths relative to the manifest's directory.
 *
 * @param files the regular files, which include the manifest only if its {@code files} cover it
 * @param links the target of each symbolic link
 * @param directories those that must exist even if they are empty
 * @param omittedPaths the hidden entries and dangling links, which are no part of the build
 */
public record BuildContents(
        Path manifestFile,
        SortedSet<String> files,
        SortedMap<String, String> links,
        SortedSet<String> directories,
        SortedSet<String> omittedPaths) {

    public Path resolvePath(String name) {
        return manifestFile.toAbsolutePath().resolveSibling(name);
    }

    public String getManifestName() {
        return manifestFile.getFileName().toString();
    }

    public SortedSet<String> listFilesWithManifest() {
        SortedSet<String> names = new TreeSet<>(files);
        names.add(getManifestName());
        return names;
    }

    public SortedSet<String> listFilesAndLinks() {
        SortedSet<String> names = listFilesWithManifest();
        names.addAll(links.keySet());
        return names;
    }

    /** Reads the mode, because the right to execute also depends on the user and on the mount. */
    static boolean hasExecutableBit(Path file) {
        return Uncheck.get(() -> Files.getPosixFilePermissions(file)).contains(PosixFilePermission.OWNER_EXECUTE);
    }

    /** Lists the executable files. */
    public List<String> listExecutables() {
        return files.stream()
                .filter(name -> hasExecutableBit(resolvePath(name)))
                .toList();
    }

    public long countBytes() {
        return listFilesWithManifest().stream()
                .mapToLong(name -> resolvePath(name).toFile().length())
                .sum();
    }
}
