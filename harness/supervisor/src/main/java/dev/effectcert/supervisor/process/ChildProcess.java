package dev.effectcert.supervisor.process;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A child of this JVM that reads /dev/null, and writes its standard output and standard error to {@code output}.
 *
 * <p>A child of {@link ProcessBuilder} lists its inherited descriptors in /proc to close them, and the kernel discards those entries
 * when it is reaped. With the 15,000 descriptors of a full agent, that costs as much as the start of a small host.
 *
 * @param exitCode completes once the child is reaped, with 128 plus the number of a fatal signal
 */
record ChildProcess(int pid, InputStream output, CompletableFuture<Integer> exitCode) {
    /** It needs glibc 2.34. */
    private static final String ADD_CLOSE_FROM = "posix_spawn_file_actions_addclosefrom_np";

    private static final boolean CAN_CLOSE_FROM =
            Linker.nativeLinker().defaultLookup().find(ADD_CLOSE_FROM).isPresent();
    /** More than any of the C library's opaque structures needs. */
    private static final int STRUCTURE_BYTES = 1024;

    private static final int REAPER_STACK_BYTES = 256 << 10;
    private static final int FIRST_PRIVATE_DESCRIPTOR = 3;
    private static final int O_RDONLY = 0;
    private static final int O_CLOEXEC = 0x80000;
    private static final int POSIX_SPAWN_SETSIGMASK = 8;
    private static final int EINTR = 4;
    private static final int SIGNAL_MASK = 0x7F;
    private static final int SIGNAL_EXIT_BASE = 128;

    /** The first word of {@code command} is resolved against the PATH of this JVM. Nothing but {@code environment} is inherited. */
    static ChildProcess start(List<String> command, Map<String, String> environment, Path directory)
            throws IOException {
        return CAN_CLOSE_FROM
                ? startWithPosixSpawn(command, environment, directory)
                : startWithProcessBuilder(command, environment, directory);
    }

    boolean isAlive() {
        return !exitCode.isDone();
    }

    static ChildProcess startWithProcessBuilder(List<String> command, Map<String, String> environment, Path directory)
            throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(Path.of("/dev/null").toFile())
                .redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().putAll(environment);
        Process process = builder.start();
        // The JDK keeps a descriptor for this stream although it is redirected.
        process.getErrorStream().close();
        return new ChildProcess(
                Math.toIntExact(process.pid()),
                process.getInputStream(),
                process.onExit().thenApply(Process::exitValue));
    }

    private static ChildProcess startWithPosixSpawn(
            List<String> command, Map<String, String> environment, Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pipe = arena.allocate(ValueLayout.JAVA_INT, 2);
            Libc.callFunction("pipe2", pipe.address(), O_CLOEXEC);
            int readEnd = pipe.getAtIndex(ValueLayout.JAVA_INT, 0);
            int writeEnd = pipe.getAtIndex(ValueLayout.JAVA_INT, 1);
            try {
                InputStream output = new FileInputStream("/proc/self/fd/" + readEnd);
                try {
                    int pid = spawnProcess(arena, command, environment, directory, writeEnd);
                    return new ChildProcess(pid, output, startReaper(pid));
                } catch (IOException e) {
                    output.close();
                    throw new IOException(
                            "cannot run %s in the directory %s: %s"
                                    .formatted(command.getFirst(), directory, e.getMessage()),
                            e);
                }
            } finally {
                Libc.callFunction("close", readEnd);
                Libc.callFunction("close", writeEnd);
            }
        }
    }

    private static int spawnProcess(
            Arena arena, List<String> command, Map<String, String> environment, Path directory, int outputDescriptor)
            throws IOException {
        List<String> assignments = environment.entrySet().stream()
                .map(variable -> variable.getKey() + "=" + variable.getValue())
                .toList();
        long actions = allocateStructure(arena);
        long attributes = allocateStructure(arena);
        MemorySegment pid = arena.allocate(ValueLayout.JAVA_INT);
        callSpawnFunction("posix_spawnattr_init", attributes);
        // The JVM blocks SIGQUIT in its threads. A structure of zeros is the empty set.
        callSpawnFunction("posix_spawnattr_setsigmask", attributes, allocateStructure(arena));
        callSpawnFunction("posix_spawnattr_setflags", attributes, POSIX_SPAWN_SETSIGMASK);
        callSpawnFunction("posix_spawn_file_actions_init", actions);
        try {
            callSpawnFunction("posix_spawn_file_actions_adddup2", actions, outputDescriptor, 1);
            callSpawnFunction("posix_spawn_file_actions_adddup2", actions, outputDescriptor, 2);
            callSpawnFunction(ADD_CLOSE_FROM, actions, FIRST_PRIVATE_DESCRIPTOR);
            callSpawnFunction(
                    "posix_spawn_file_actions_addopen", actions, 0, Libc.allocateText(arena, "/dev/null"), O_RDONLY, 0);
            callSpawnFunction(
                    "posix_spawn_file_actions_addchdir_np",
                    actions,
                    Libc.allocateText(arena, directory.toAbsolutePath().toString()));
            callSpawnFunction(
                    "posix_spawnp",
                    pid.address(),
                    Libc.allocateText(arena, command.getFirst()),
                    actions,
                    attributes,
                    Libc.allocateTexts(arena, command),
                    Libc.allocateTexts(arena, assignments));
        } finally {
            callSpawnFunction("posix_spawn_file_actions_destroy", actions);
        }
        return pid.get(ValueLayout.JAVA_INT, 0);
    }

    /** These functions return the number of an error. */
    private static void callSpawnFunction(String name, long... arguments) throws IOException {
        int errno = Libc.callFunction(name, arguments);
        if (errno != 0) {
            throw new IOException(name + " failed with errno " + errno + " (" + Libc.describeError(errno) + ")");
        }
    }

    private static CompletableFuture<Integer> startReaper(int pid) {
        return CompletableFuture.supplyAsync(
                () -> reapProcess(pid),
                Thread.ofPlatform().daemon().name("reaper-" + pid).stackSize(REAPER_STACK_BYTES)::start);
    }

    private static int reapProcess(int pid) {
        while (true) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment result = arena.allocate(ValueLayout.JAVA_INT);
                Libc.callFunction("waitpid", pid, result.address(), 0);
                int status = result.get(ValueLayout.JAVA_INT, 0);
                int signal = status & SIGNAL_MASK;
                return signal == 0 ? status >> Byte.SIZE : SIGNAL_EXIT_BASE + signal;
            } catch (IOException e) {
                // If this JVM has inherited an ignored SIGCHLD, the kernel keeps no exit code. The JDK then reports 0
                // too.
                if (!(e instanceof Libc.CallException failure && failure.getErrno() == EINTR)) {
                    return 0;
                }
            }
        }
    }

    private static long allocateStructure(Arena arena) {
        return arena.allocate(STRUCTURE_BYTES, Long.BYTES).address();
    }
}
