package dev.effectcert.lab.archive;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the entries of a build below the paths that its manifest lists. A listed path is followed if it is a link. Below
 * it, a link stays a link and a hidden entry is omitted. Confined to one thread.
 */
public final class BuildScanner {
    /** Package managers keep programs and libraries in hidden directories there, such as .bin and .libs. */
    private static final Pattern INSTALLED_PACKAGE_PATH = Pattern.compile("(^|/)(node_modules|site-packages)/");
    /** Such as a virtualenv's interpreter, which the machine supplies. */
    private static final Pattern INSTALLED_PROGRAM_PATH = Pattern.compile("(/.*)?/s?bin/[^/.][^/]*");

    /** Where the scanned directory comes from. */
    public enum Source {
        /** It runs where it is, so the build includes whatever its links lead to. */
        LOCAL,
        /** It will be uploaded, so a link to an unlisted path is refused. */
        UPLOAD,
        /** An untrusted archive, in which not even a listed link may lead out of the directory. */
        ARCHIVE,
        /** The lab's own archive of a build, which has no entry to omit. */
        STORED
    }

    /** A listed path, by its {@code name} in the build. */
    private record Root(Path name, Path realPath) {}

    private final Source source;
    private final Path buildDirectory;
    private final FieldChecks checks;
    private final List<Root> roots = new ArrayList<>();
    private final Set<Path> rootNames = new HashSet<>();
    private final Set<Path> rootAncestors = new HashSet<>();
    private final BuildContents contents;
    private int entryCount;

    private BuildScanner(Path manifestFile, Source source) throws IOException {
        this.source = source;
        buildDirectory = manifestFile.toAbsolutePath().resolveSibling("").toRealPath();
        checks = new FieldChecks(manifestFile.toString());
        contents = new BuildContents(manifestFile, new TreeSet<>(), new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
    }

    /**
     * Scans the manifest's {@code entries}.
     *
     * @throws InvalidInputException if an entry is missing, a name is not UTF-8, or {@code source} forbids a link
     */
    public static BuildContents scanBuild(Path manifestFile, List<String> entries, Source source) throws IOException {
        BuildScanner scanner = new BuildScanner(manifestFile, source);
        for (String entry : entries) {
            scanner.addRoot(Path.of(entry).normalize());
        }
        // Scanning can add roots.
        for (int index = 0; index < scanner.roots.size(); index++) {
            Root root = scanner.roots.get(index);
            scanner.scanPath(root, root.name(), root.realPath());
        }
        scanner.omitDanglingChains();
        return scanner.contents;
    }

    static boolean isInInstalledPackage(String name) {
        return INSTALLED_PACKAGE_PATH.matcher(name).find();
    }

    private void addRoot(Path name) throws IOException {
        Path path = buildDirectory.resolve(name);
        require(
                Files.exists(path),
                name,
                "does not exist in " + buildDirectory
                        + (Files.isSymbolicLink(path) ? ": it is a dangling link or part of a link loop" : ""));
        Path realPath = path.toRealPath();
        require(
                source == Source.LOCAL || source == Source.UPLOAD || realPath.startsWith(buildDirectory),
                name,
                "leads out of the archive through a symbolic link; store its target in the archive instead");
        if (rootNames.add(name)) {
            roots.add(new Root(name, realPath));
            Stream.iterate(name.getParent(), Objects::nonNull, Path::getParent).forEach(rootAncestors::add);
            addDirectory(name, realPath);
        }
    }

    private void scanPath(Root root, Path name, Path realPath) throws IOException {
        // Many listed links to one directory multiply its entries.
        require(
                source != Source.ARCHIVE || ++entryCount <= ArchiveExtractor.MAX_ENTRIES + 1,
                name,
                "exceeds the limit of " + ArchiveExtractor.MAX_ENTRIES + " entries and directories");
        if (Files.isSymbolicLink(realPath)) {
            // A link that a listed path passes through becomes a directory.
            if (!rootAncestors.contains(name)) {
                scanLink(root, name, realPath);
            }
        } else if (Files.isRegularFile(realPath)) {
            contents.files().add(name.toString());
        } else if (Files.isDirectory(realPath) && !isGenerated(realPath)) {
            try (Stream<Path> children = Files.list(realPath)) {
                for (Path child : children.sorted().toList()) {
                    scanChild(root, name.resolve(child.getFileName()), child);
                }
            }
        }
    }

    private void scanChild(Root root, Path name, Path realPath) throws IOException {
        if (rootNames.contains(name)) {
            return;
        }
        if (isHidden(name, realPath)) {
            if (!rootAncestors.contains(name)) {
                contents.omittedPaths().add(name.toString());
            }
        } else {
            require(name.equals(Path.of(name.toString())), name, "has a name that is not valid UTF-8; rename it");
            scanPath(root, name, realPath);
        }
    }

    private void scanLink(Root root, Path name, Path link) throws IOException {
        Path linkText = Files.readSymbolicLink(link);
        Optional<Path> target = locateTarget(link.resolveSibling(linkText));
        Optional<Path> targetName = target.flatMap(path -> findName(root, path));
        if (targetName.isPresent()) {
            String relativePath =
                    name.resolveSibling("").relativize(targetName.get()).toString();
            contents.links().put(name.toString(), relativePath.isEmpty() ? "." : relativePath);
            addDirectory(targetName.get(), target.orElseThrow());
        } else if (INSTALLED_PROGRAM_PATH.matcher(linkText.toString()).matches()) {
            contents.links().put(name.toString(), linkText.toString());
        } else if (source == Source.LOCAL && Files.exists(link)) {
            addRoot(name);
        } else {
            require(
                    source == Source.LOCAL || (target.isEmpty() && isDanglingInside(link.resolveSibling(linkText))),
                    name,
                    "is a symbolic link to " + linkText
                            + ", which is not in the build; remove the link, or list it under \"files\" to upload a copy of its target");
            contents.omittedPaths().add(name.toString());
        }
    }

    /** Resolves every link in {@code path} but its last name. The result is empty if there is no such entry. */
    private static Optional<Path> locateTarget(Path path) throws IOException {
        if (Files.isSymbolicLink(path)) {
            return Optional.of(path.resolveSibling("").toRealPath().resolve(path.getFileName()));
        }
        return Files.exists(path) ? Optional.of(path.toRealPath()) : Optional.empty();
    }

    private boolean isDanglingInside(Path path) throws IOException {
        return Files.exists(path)
                ? path.toRealPath().startsWith(buildDirectory)
                : isDanglingInside(path.resolveSibling(""));
    }

    /** Returns the name that {@code realPath} has in the build. */
    private Optional<Path> findName(Root preferredRoot, Path realPath) {
        return Stream.concat(Stream.of(preferredRoot), roots.stream())
                .filter(root -> realPath.startsWith(root.realPath()))
                .flatMap(root -> findNameInRoot(root, realPath).stream())
                .findFirst();
    }

    private Optional<Path> findNameInRoot(Root root, Path realPath) {
        if (realPath.equals(root.realPath())) {
            return Optional.of(root.name());
        }
        return findNameInRoot(root, realPath.resolveSibling(""))
                .map(parentName -> parentName.resolve(realPath.getFileName()))
                .filter(name -> !isHidden(name, realPath) && !isGenerated(realPath));
    }

    private void addDirectory(Path name, Path realPath) {
        if (!name.toString().isEmpty() && Files.isDirectory(realPath, LinkOption.NOFOLLOW_LINKS)) {
            contents.directories().add(name.toString());
        }
    }

    /** Omits each link whose target is an omitted link, so that the extracted build has the same digest. */
    private void omitDanglingChains() {
        Map<String, List<String>> linksByTarget = contents.links().keySet().stream()
                .collect(Collectors.groupingBy(name -> Path.of(name)
                        .resolveSibling(contents.links().get(name))
                        .normalize()
                        .toString()));
        Queue<String> omittedTargets = new ArrayDeque<>(contents.omittedPaths());
        while (!omittedTargets.isEmpty()) {
            for (String name : linksByTarget.getOrDefault(omittedTargets.remove(), List.of())) {
                contents.links().remove(name);
                contents.omittedPaths().add(name);
                omittedTargets.add(name);
            }
        }
    }

    private boolean isHidden(Path name, Path realPath) {
        return source != Source.STORED
                && name.getFileName().toString().startsWith(".")
                && !(isInInstalledPackage(name.toString()) && Files.isDirectory(realPath, LinkOption.NOFOLLOW_LINKS));
    }

    /** These change between runs of one build. */
    private static boolean isGenerated(Path directory) {
        return directory.endsWith(".git")
                || directory.endsWith("__pycache__")
                || Files.exists(directory.resolve(BuildDigest.OUTPUT_MARKER_FILE), LinkOption.NOFOLLOW_LINKS);
    }

    private void require(boolean condition, Path name, String problem) {
        checks.require(condition, "files", "\"" + name + "\" " + problem);
    }
}
