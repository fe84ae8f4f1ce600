package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Creates mount namespaces in the {@link NamespaceBroker}. */
final class MountNamespaces {
    private static final int CLONE_FS = 0x200;
    private static final int CLONE_NEWNS = 0x2_0000;
    private static final int MS_REC = 0x4000;
    private static final int MS_SLAVE = 0x8_0000;
    private static final int SYS_OPEN_TREE = 428;
    private static final int SYS_MOVE_MOUNT = 429;
    private static final int SYS_MOUNT_SETATTR = 442;
    private static final int AT_FDCWD = -100;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int AT_RECURSIVE = 0x8000;
    private static final int OPEN_TREE_CLONE = 1;
    private static final int MOVE_MOUNT_F_EMPTY_PATH = 4;
    private static final int MOVE_MOUNT_T_SYMLINKS = 0x10;
    private static final long MOUNT_ATTR_RDONLY = 1;
    private static final int MOUNT_ATTR_BYTES = 32;
    private static final int S_IFREG = 0x8000;
    private static final int MOUNT_POINT_MODE = 0755;

    private final Arena arena;
    private final List<Integer> openDescriptors = new ArrayList<>();

    private record Request(String source, String target, boolean writable, boolean isDirectory) {}

    private MountNamespaces(Arena arena) {
        this.arena = arena;
    }

    /** Returns one word of a request to the broker. */
    static String encodeMount(BindMount mount) {
        return String.join(
                ",",
                HelperProcess.encodeWord(mount.source()),
                HelperProcess.encodeWord(mount.target()),
                Boolean.toString(mount.writable()),
                Boolean.toString(Files.isDirectory(mount.source())));
    }

    /**
     * Returns the descriptor of a read-only copy of the namespace {@code baseFile}, or of this one if that is empty, to
     * which {@code encodedMounts} were applied in order. Each source is resolved before the first of them.
     */
    static int createNamespace(String baseFile, List<String> encodedMounts) throws IOException {
        List<Request> requests =
                encodedMounts.stream().map(MountNamespaces::decodeMount).toList();
        return callInNewThread(() -> {
            try (Arena arena = Arena.ofConfined()) {
                return new MountNamespaces(arena).enterNewNamespace(baseFile, requests);
            }
        });
    }

    /** {@code call} can load no class of the harness, since a sandbox hides the class path. */
    static String callInNamespace(int namespace, Callable<String> call) throws IOException {
        return callInNewThread(() -> {
            Libc.callFunction("unshare", CLONE_FS);
            Libc.callFunction("setns", namespace, CLONE_NEWNS);
            return call.call();
        });
    }

    /** Without root, a thread cannot return to the machine's namespace. */
    private static <T> T callInNewThread(Callable<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call);
        Thread.ofPlatform().start(task);
        try {
            return task.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static Request decodeMount(String word) {
        String[] fields = word.split(",", -1);
        return new Request(
                HelperProcess.decodeWord(fields[0]),
                HelperProcess.decodeWord(fields[1]),
                Boolean.parseBoolean(fields[2]),
                Boolean.parseBoolean(fields[3]));
    }

    private int enterNewNamespace(String baseFile, List<Request> requests) throws IOException {
        try {
            // The /proc of a sandbox does not list this process.
            int threadDirectory = openFile("/proc/thread-self");
            Libc.callFunction("unshare", CLONE_FS);
            Libc.callFunction("umask", 0);
            if (!baseFile.isEmpty()) {
                Libc.callFunction("setns", openFile(baseFile), CLONE_NEWNS);
            }
            Libc.callFunction("unshare", CLONE_NEWNS);
            // Otherwise the new mounts would propagate to the machine.
            Libc.callFunction("mount", 0, allocateText("/"), 0, MS_REC | MS_SLAVE, 0);
            applyMounts(requests);
            return Libc.callFunction("openat", threadDirectory, allocateText("ns/mnt"));
        } finally {
            for (int descriptor : openDescriptors) {
                Libc.callFunction("close", descriptor);
            }
        }
    }

    private void applyMounts(List<Request> requests) throws IOException {
        List<Integer> trees = new ArrayList<>();
        for (Request request : requests) {
            trees.add(cloneTree(request));
        }
        setReadOnly(openFile("/"));
        for (int index = 0; index < requests.size(); index++) {
            attachTree(trees.get(index), requests.get(index));
        }
    }

    private int cloneTree(Request request) throws IOException {
        try {
            int tree = Libc.callFunction(
                    "syscall", SYS_OPEN_TREE, AT_FDCWD, allocateText(request.source()), OPEN_TREE_CLONE | AT_RECURSIVE);
            openDescriptors.add(tree);
            if (!request.writable()) {
                setReadOnly(tree);
            }
            return tree;
        } catch (IOException e) {
            throw new IOException("cannot bind " + request.source() + ": " + e.getMessage(), e);
        }
    }

    private void attachTree(int tree, Request request) throws IOException {
        String target = request.target();
        for (int index = target.indexOf('/', 1); index > 0; index = target.indexOf('/', index + 1)) {
            createMountPoint(target.substring(0, index), true);
        }
        createMountPoint(target, request.isDirectory());
        try {
            Libc.callFunction(
                    "syscall",
                    SYS_MOVE_MOUNT,
                    tree,
                    allocateText(""),
                    AT_FDCWD,
                    allocateText(target),
                    MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS);
        } catch (IOException e) {
            throw new IOException("cannot mount on " + target + ": " + e.getMessage(), e);
        }
    }

    private void createMountPoint(String path, boolean isDirectory) {
        try {
            Libc.callFunction(
                    isDirectory ? "mkdir" : "mknod",
                    allocateText(path),
                    MOUNT_POINT_MODE | (isDirectory ? 0 : S_IFREG));
        } catch (IOException _) {
            // It exists, or else the mount fails and names it.
        }
    }

    private void setReadOnly(int tree) throws IOException {
        long attributes = arena.allocateFrom(ValueLayout.JAVA_LONG, MOUNT_ATTR_RDONLY, 0, 0, 0)
                .address();
        Libc.callFunction(
                "syscall",
                SYS_MOUNT_SETATTR,
                tree,
                allocateText(""),
                AT_EMPTY_PATH | AT_RECURSIVE,
                attributes,
                MOUNT_ATTR_BYTES);
    }

    private int openFile(String path) throws IOException {
        openDescriptors.add(Libc.callFunction("open", allocateText(path)));
        return openDescriptors.getLast();
    }

    private long allocateText(String text) {
        return arena.allocateFrom(text).address();
    }
}
