package dev.effectcert.supervisor.namespace;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.io.IOUtils;

/**
 * A small JVM that answers each line of words with one line, or with "error" and the cause. It exits when its input ends,
 * and so with this JVM. Thread-safe.
 */
public final class HelperProcess implements AutoCloseable {
    private static final String ERROR_PREFIX = "error ";
    private static final int SYS_PIDFD_OPEN = 434;
    private static final int SYS_PIDFD_GETFD = 438;

    private final String name;
    private final Process process;

    /** Fair, so that an event loop that needs a socket waits behind no burst of new namespaces that began later. */
    private final Lock lock = new ReentrantLock(true);

    /** The helper's side. */
    public interface RequestHandler {
        String handleRequest(String[] words) throws IOException;
    }

    /** {@code entryCommand} must not fork, so that the result is the helper itself. */
    public HelperProcess(String name, List<String> entryCommand, Class<?> mainClass, int maxHeapMib)
            throws IOException {
        this.name = name;
        List<String> command = new ArrayList<>(entryCommand);
        command.addAll(createCommand(mainClass, maxHeapMib));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().clear();
        builder.environment().put("LANG", "C.UTF-8");
        process = builder.start();
    }

    /** Returns the command of a small JVM with the class path of this one. */
    public static List<String> createCommand(Class<?> mainClass, int maxHeapMib) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms8m",
                "-Xmx" + maxHeapMib + "m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                // A class from the AOT cache may have no code source.
                "--class-path",
                System.getProperty("java.class.path"),
                mainClass.getName());
    }

    /** The main loop of a helper. */
    public static void serveRequests(RequestHandler handler) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            try {
                System.out.println(handler.handleRequest(line.split(" ", -1)));
            } catch (IOException e) {
                System.out.println(ERROR_PREFIX + String.valueOf(e.getMessage()).replace('\n', ' '));
            }
        }
    }

    public static String encodeWord(Path path) {
        return URLEncoder.encode(path.toString(), StandardCharsets.UTF_8);
    }

    public static String decodeWord(String word) {
        return URLDecoder.decode(word, StandardCharsets.UTF_8);
    }

    /** Adds to {@code copies} a copy of each of the {@code descriptors} of process {@code pid}, which are separated by spaces. */
    public static void copyDescriptors(long pid, String descriptors, Collection<Integer> copies) throws IOException {
        int process = Libc.callFunction("syscall", SYS_PIDFD_OPEN, pid);
        try {
            for (String descriptor : descriptors.split(" ", -1)) {
                copies.add(Libc.callFunction("syscall", SYS_PIDFD_GETFD, process, Integer.parseInt(descriptor)));
            }
        } finally {
            Libc.callFunction("close", process);
        }
    }

    public String sendRequest(String request) throws IOException {
        lock.lock();
        try {
            String reply = exchangeLines(request);
            if (reply.startsWith(ERROR_PREFIX)) {
                throw new IOException(reply.substring(ERROR_PREFIX.length()));
            }
            return reply;
        } finally {
            lock.unlock();
        }
    }

    public CompletableFuture<?> onExit() {
        return process.onExit();
    }

    @Override
    public void close() {
        // Unlike the process, its handle leaves the pipes open for a request in progress.
        process.toHandle().destroyForcibly();
    }

    /** Its holder can send several requests with none in between. */
    Lock getLock() {
        return lock;
    }

    long getPid() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    private String exchangeLines(String request) throws IOException {
        try {
            process.outputWriter(StandardCharsets.UTF_8).append(request + "\n").flush();
        } catch (IOException _) {
            // The helper has exited, and its error output says why.
        }
        String reply = process.inputReader(StandardCharsets.UTF_8).readLine();
        if (reply == null) {
            throw new IOException(
                    (name + " has exited. " + IOUtils.toString(process.getErrorStream(), StandardCharsets.UTF_8))
                            .strip());
        }
        return reply;
    }
}
