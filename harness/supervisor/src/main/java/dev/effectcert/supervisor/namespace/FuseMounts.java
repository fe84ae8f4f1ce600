package dev.effectcert.supervisor.namespace;

import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;

/**
 * The work of the {@link NamespaceBroker} on a node's FUSE mount. That exists only in the node's mount namespace, so it
 * ends with the broker and the node's processes, however they exit.
 */
final class FuseMounts {
    private static final int O_RDWR = 2;
    private static final int MS_NOSUID = 2;
    private static final int MS_NODEV = 4;
    private static final int PERMISSION_BITS = 07777;

    private FuseMounts() {}

    /** Returns the descriptor of /dev/fuse, and the permissions, user id and group id of the covered directory. */
    static String mountFileSystem(int namespace, Path target) throws IOException {
        try (Arena arena = Arena.ofShared()) {
            int device = openDevice(arena);
            try {
                return MountNamespaces.callInNamespace(namespace, () -> mountDevice(device, target, arena));
            } catch (IOException e) {
                Libc.callFunction("close", device);
                throw e;
            }
        }
    }

    /** Creates {@code file} with one byte that is synced and one that is not, and renames it without a sync. */
    static String plantFile(int namespace, Path file) throws IOException {
        Path renamedFile = locateRenamedFile(file);
        return MountNamespaces.callInNamespace(namespace, () -> {
            try (FileOutputStream output = new FileOutputStream(file.toFile())) {
                output.write('s');
                output.getFD().sync();
                output.write('u');
            }
            Files.move(file, renamedFile, StandardCopyOption.ATOMIC_MOVE);
            return "";
        });
    }

    /** Deletes the planted {@code file}, and returns whether it had its first name and only its synced byte. */
    static String verifyFile(int namespace, Path file) throws IOException {
        Path renamedFile = locateRenamedFile(file);
        return MountNamespaces.callInNamespace(namespace, () -> {
            if (Files.deleteIfExists(renamedFile)) {
                return Boolean.toString(false);
            }
            String content = Files.readString(file);
            Files.delete(file);
            return Boolean.toString(content.equals("s"));
        });
    }

    private static Path locateRenamedFile(Path file) {
        return file.resolveSibling(file.getFileName() + "-name");
    }

    private static int openDevice(Arena arena) throws IOException {
        try {
            return Libc.callFunction("open", arena.allocateFrom("/dev/fuse").address(), O_RDWR);
        } catch (Libc.CallException e) {
            throw new IOException("cannot open /dev/fuse (errno " + e.getErrno() + ")", e);
        }
    }

    private static String mountDevice(int device, Path target, Arena arena) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(target, "unix:mode,uid,gid");
        String options = "fd=%d,rootmode=40000,user_id=%s,group_id=%s,allow_other,default_permissions"
                .formatted(device, attributes.get("uid"), attributes.get("gid"));
        Libc.callFunction(
                "mount",
                arena.allocateFrom("effectcert").address(),
                arena.allocateFrom(target.toString()).address(),
                arena.allocateFrom("fuse").address(),
                MS_NOSUID | MS_NODEV,
                arena.allocateFrom(options).address());
        int permissions = (int) attributes.getOrDefault("mode", 0) & PERMISSION_BITS;
        return "%d %d %s %s".formatted(device, permissions, attributes.get("uid"), attributes.get("gid"));
    }
}
