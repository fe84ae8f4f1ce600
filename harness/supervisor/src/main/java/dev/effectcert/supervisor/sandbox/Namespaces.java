package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.BindMount;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The mount, PID, IPC and network namespaces of one sandbox, and its user. Their init process exits when the pipe from this JVM
 * closes, however the JVM exits. Thread-safe.
 *
 * <p>A root agent runs the engine under an unused user id, because a user namespace that maps root would still own
 * root's files, such as those in /proc/sys. Any other agent maps its own id in a user namespace. Its parent is that of
 * the broker, which can therefore copy the mounts for each node, while the engine has no capability over the copies.
 */
final class Namespaces implements AutoCloseable {
    static final String TOOL_PATH = "/usr/sbin:/usr/bin:/sbin:/bin";

    static final boolean IS_ROOT = isRootUser();

    /** A process that creates a user namespace writes to /proc. */
    static final BindMount PROC_MOUNT = new BindMount(Path.of("/proc"), Path.of("/proc"), true);
    // systemd and Debian's adduser allocate no user in this range.
    private static final int FIRST_USER_ID = 60_578;
    private static final int USER_ID_COUNT = 600;
    private static final AtomicInteger USER_COUNTER =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(USER_ID_COUNT));
    private static final int EXIT_TIMEOUT_SECONDS = 5;

    private final int userId = FIRST_USER_ID + Math.floorMod(USER_COUNTER.getAndIncrement(), USER_ID_COUNT);
    private final List<String> brokerEntryCommand;
    private final Process unshare;
    private final ProcessHandle init;

    /** Applies {@code mounts} in order to an empty root file system, which is assembled on {@code mountPoint}. */
    Namespaces(Path mountPoint, List<BindMount> mounts, NodeNamespaces broker) throws IOException {
        brokerEntryCommand = IS_ROOT
                ? List.of()
                : List.of("nsenter", "--user=" + broker.awaitOwnerFile(), "--preserve-credentials", "--");
        ProcessBuilder builder = new ProcessBuilder(createInitCommand(mountPoint, mounts)).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().put("PATH", TOOL_PATH);
        unshare = builder.start();
        awaitInit();
        init = unshare.children().findFirst().orElseThrow(() -> new IOException("the sandbox's init process exited"));
        ProcessTable.addAdopter(init);
    }

    /** Returns the sandbox's own /proc, which lists exactly its processes. */
    Path getProcDirectory() {
        return Path.of("/proc/" + init.pid() + "/root/proc");
    }

    long getInitPid() {
        return init.pid();
    }

    boolean isAlive() {
        return init.isAlive();
    }

    int getUserId() {
        return userId;
    }

    /** Mounts one path of the sandbox on another, with the same access. */
    synchronized void bindPath(Path source, Path target) throws IOException {
        unshare.outputWriter(StandardCharsets.UTF_8)
                .append(source + "\0" + target + "\0")
                .flush();
        awaitInit();
    }

    Path getMountFile() {
        return Path.of("/proc/" + init.pid() + "/ns/mnt");
    }

    /** Returns the prefix that runs a broker. Without root, it gets a user namespace with {@code unshareOptions}. */
    static List<String> createBrokerCommand(String... unshareOptions) {
        List<String> command = new ArrayList<>(List.of("env", "PATH=" + TOOL_PATH, "setsid"));
        if (!IS_ROOT) {
            command.add("unshare");
            command.addAll(List.of(unshareOptions));
            command.add("--");
        }
        return command;
    }

    void grantOwnership(Path directory) throws IOException {
        if (IS_ROOT) {
            Files.setAttribute(directory, "unix:uid", userId, LinkOption.NOFOLLOW_LINKS);
        }
    }

    /**
     * Returns the prefix that runs a command in the namespaces without privileges. Only the command's children are in the
     * PID namespace. Unless they are null, the two files replace the sandbox's network and mount namespaces.
     */
    List<String> createEntryCommand(@Nullable Path networkFile, @Nullable Path mountFile) {
        String entry = IS_ROOT ? "--setuid=%d --setgid=%d".formatted(userId, userId) : "--user --preserve-credentials";
        List<String> command = new ArrayList<>(brokerEntryCommand);
        if (IS_ROOT) {
            // Opening /dev/stdout or /dev/stderr needs write permission on the output pipe, which root created.
            command.addAll(List.of(
                    "sh", "-c", "chown %d /proc/self/fd/1 && exec \"$@\"".formatted(userId), "effectcert-sandbox"));
        }
        command.addAll(List.of(
                "nsenter --target=%d --mount%s --pid --ipc --net%s --no-fork %s setpriv --no-new-privs --inh-caps=-all --"
                        .formatted(
                                init.pid(),
                                mountFile == null ? "" : "=" + mountFile,
                                networkFile == null ? "" : "=" + networkFile,
                                entry)
                        .split(" ")));
        return command;
    }

    @Override
    public void close() {
        init.destroyForcibly();
        // The kernel kills the other processes at once, but init exits only when the machine's init has reaped them.
        unshare.onExit()
                .completeOnTimeout(unshare, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()
                .destroyForcibly();
        ProcessTable.removeAdopter(init);
    }

    private List<String> createInitCommand(Path mountPoint, List<BindMount> mounts) throws IOException {
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(brokerEntryCommand);
        command.addAll(List.of("unshare", "--mount", "--pid", "--ipc", "--net", "--kill-child"));
        if (!IS_ROOT) {
            command.addAll(List.of("--map-user=" + userId, "--map-group=" + userId, "--keep-caps"));
        }
        String script =
                IOUtils.resourceToString("/dev/effectcert/supervisor/sandbox/init.bash", StandardCharsets.UTF_8);
        command.addAll(
                List.of("bash", "-c", script, "effectcert-sandbox", mountPoint.toString(), Integer.toString(userId)));
        for (BindMount mount : mounts) {
            command.addAll(List.of(
                    mount.writable() ? "rw" : "ro",
                    mount.source().toString(),
                    mount.target().toString()));
        }
        return command;
    }

    private void awaitInit() throws IOException {
        List<String> errors = new ArrayList<>();
        BufferedReader output = unshare.inputReader(StandardCharsets.UTF_8);
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            if (line.equals("ready")) {
                return;
            }
            errors.add(line);
        }
        unshare.destroyForcibly();
        throw new IOException("cannot create a sandbox: " + String.join("; ", errors));
    }

    private static boolean isRootUser() {
        try {
            return Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
