package dev.effectcert.supervisor.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Deletes the data of many processes. The kernel needs 0.2 s for one PostgreSQL cluster, and a run can leave hundreds. */
final class ParallelDeletion {
    /** The judge and other runs need processors at the same time. */
    private static final int THREAD_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    /** At depth 1, the scratch directories of all processes would be one subtree. */
    private static final int SUBTREE_DEPTH = 2;

    private ParallelDeletion() {}

    /** Follows no symbolic link, provided that no process modifies {@code directory} meanwhile. */
    static void deleteDirectory(Path directory) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (Path subtree : listSubtrees(directory)) {
                // The last call retries whatever a failure leaves, and throws.
                var _ = executor.submit(() -> PathUtils.deleteDirectory(subtree));
            }
        }
        PathUtils.deleteDirectory(directory);
    }

    private static List<Path> listSubtrees(Path directory) throws IOException {
        try (Stream<Path> subtrees = Files.find(
                directory,
                SUBTREE_DEPTH,
                (path, attributes) ->
                        attributes.isDirectory() && path.getNameCount() == directory.getNameCount() + SUBTREE_DEPTH)) {
            return subtrees.toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
