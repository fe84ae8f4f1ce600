package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.BindMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOStream;

/**
 * The directories in which one host or member can write. It sees no sibling of {@code data} or {@code logs}, so it shares
 * no file and no Unix socket with another node. All are absolute.
 *
 * @param scratch backs its private /tmp and the like; created on demand
 * @param harnessDirectories those through which the harness instruments the process
 * @param builds stay readable, since a later process of the node may run in one of them
 */
public record NodeDirectories(Path data, Path logs, Path scratch, List<Path> harnessDirectories, List<Path> builds) {

    private static final int TEMPORARY_MODE = 01777;
    private static final int PARENT_MODE = 0755;

    public NodeDirectories(Path data, Path logs, Path scratch, List<Path> harnessDirectories) {
        this(data, logs, scratch, harnessDirectories, List.of());
    }

    /**
     * Creates the directories below {@code scratch}, and returns the mounts of the node's otherwise read-only file system.
     *
     * @param temporaryDirectories those of which the node gets its own
     * @param programPaths stay readable even below one of {@code temporaryDirectories}
     */
    List<BindMount> createMounts(List<Path> temporaryDirectories, List<Path> programPaths) throws IOException {
        List<Path> visiblePaths = new ArrayList<>(List.of(data, logs));
        IOStream.adapt(Stream.concat(programPaths.stream(), builds.stream()))
                .filter(Files::exists)
                .forEach(path -> {
                    visiblePaths.add(path.toAbsolutePath().normalize());
                    visiblePaths.add(path.toRealPath());
                });
        List<BindMount> mounts = new ArrayList<>();
        for (Path directory : temporaryDirectories) {
            // A build that is /tmp itself cannot be told apart from the other files there, so /tmp stays read-only.
            if (!visiblePaths.contains(directory)) {
                mounts.add(createEmptyMount(directory, mounts.size(), TEMPORARY_MODE));
                listEntries(directory, visiblePaths).forEach(entry -> mounts.add(new BindMount(entry, entry, false)));
            }
        }
        for (Path directory : List.of(data, logs)) {
            mounts.add(createEmptyMount(Objects.requireNonNull(directory.getParent()), mounts.size(), PARENT_MODE));
            mounts.add(new BindMount(directory, directory, true));
        }
        harnessDirectories.forEach(directory -> mounts.add(new BindMount(directory, directory, true)));
        return mounts;
    }

    private BindMount createEmptyMount(Path target, int index, int mode) throws IOException {
        Path source = Files.createDirectories(scratch.resolve(index + "-" + target.getFileName()));
        Files.setAttribute(source, "unix:mode", mode);
        return new BindMount(source, target, true);
    }

    /** Returns the entries of {@code directory} that lead to one of {@code paths}, since a build may refer to its siblings. */
    private static Set<Path> listEntries(Path directory, List<Path> paths) {
        Set<Path> entries = new TreeSet<>();
        paths.stream()
                .filter(path -> path.startsWith(directory))
                .forEach(path -> entries.add(directory.resolve(path.getName(directory.getNameCount()))));
        return entries;
    }
}
