package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.BindMount;
import dev.effectcert.supervisor.sandbox.image.Image;
import dev.effectcert.supervisor.sandbox.image.ImageUnpacker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The root file systems of a sandbox's images. Each is read-only, and has the data and log directories at their usual paths, so
 * the contract's variables hold in it. Thread-safe.
 */
final class ImageRoots {
    private static final Path MOUNT_POINT = Path.of("/.images");
    /** At its own path, such as /app, the build would hide the image's files, which are the ones that the digest covers. */
    private static final Path BUILD_MOUNT_POINT = Path.of("/.build");

    private static final String DEFAULT_PATH = "/usr/local/sbin:/usr/local/bin:" + Namespaces.TOOL_PATH;
    private static final List<String> SYSTEM_PATHS = List.of("/dev", "/proc", "/sys/devices/system/cpu", "/tmp");

    private final SandboxPaths paths;
    private final Path directory;
    private final Map<String, Image> images = new ConcurrentHashMap<>();

    /** For each image, the path in the sandbox at which it has each shared directory, in the order of their mounts. */
    private final Map<String, Map<Path, Path>> mountPoints = new ConcurrentHashMap<>();

    ImageRoots(SandboxPaths paths) throws IOException {
        this.paths = paths;
        directory = Files.setPosixFilePermissions(
                Files.createDirectory(paths.scratch().resolve("images")), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    BindMount getMount() {
        return new BindMount(directory, MOUNT_POINT, false);
    }

    /** Call it before any engine process starts, since one could replace a mount point below /tmp with a link. */
    void mountImage(String name, Namespaces namespaces, long maxBytes) throws IOException {
        Image image = ImageUnpacker.unpackImage(
                paths.build(), name, directory.resolve(Integer.toString(images.size())), maxBytes);
        String hostName =
                Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
        image.appendConfiguration("hosts", "127.0.0.1 localhost " + hostName);
        image.appendConfiguration("passwd", "engine:x:%d:%<d::/tmp:/bin/sh".formatted(namespaces.getUserId()));
        image.appendConfiguration("group", "engine:x:%d:".formatted(namespaces.getUserId()));
        List<Path> sharedPaths = Stream.concat(
                        SYSTEM_PATHS.stream().map(Path::of), Stream.of(paths.data(), paths.logs()))
                .map(Path::normalize)
                .filter(Files::exists)
                .toList();
        Map<Path, Path> targets = new LinkedHashMap<>();
        for (Path path : sharedPaths) {
            Path target = locateInSandbox(image.createDirectory(path));
            namespaces.bindPath(path, target);
            targets.put(path, target);
        }
        mountPoints.put(name, targets);
        namespaces.bindPath(paths.build().normalize(), locateInSandbox(image.createDirectory(BUILD_MOUNT_POINT)));
        images.put(name, image);
    }

    /** Returns those of a node's {@code mounts} that the image can see, with their targets inside it. */
    List<BindMount> relocateMounts(String name, List<BindMount> mounts) {
        Map<Path, Path> targets = Objects.requireNonNull(mountPoints.get(name));
        return mounts.stream()
                .flatMap(mount -> targets.entrySet().stream()
                        .filter(shared -> mount.target().startsWith(shared.getKey()))
                        .limit(1)
                        .map(shared -> new BindMount(
                                mount.source(),
                                shared.getValue().resolve(shared.getKey().relativize(mount.target())),
                                mount.writable())))
                .toList();
    }

    Map<String, String> getEnvironment(String name) {
        Map<String, String> environment = new HashMap<>(getImage(name).environment());
        environment.putIfAbsent("PATH", DEFAULT_PATH);
        return environment;
    }

    /** Returns the prefix that runs a command in the image, which need not contain a shell or any other tool. */
    List<String> createEntryCommand(String name) {
        Image image = getImage(name);
        return createChrootCommand(
                locateInSandbox(image.rootDirectory()),
                image.workingDirectory().isEmpty() ? BUILD_MOUNT_POINT.toString() : "/" + image.workingDirectory());
    }

    /** A user namespace permits the chroot. The command runs without its capabilities. */
    static List<String> createChrootCommand(Path root, String workingDirectory) {
        return List.of("/usr/bin/unshare", "--map-current-user", "--root=" + root, "--wd=" + workingDirectory, "--");
    }

    private Image getImage(String name) {
        return Objects.requireNonNull(images.get(name), () -> "the image " + name + " is not mounted");
    }

    private Path locateInSandbox(Path path) {
        return MOUNT_POINT.resolve(directory.relativize(path));
    }
}
