package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times 200 concurrent runs of {@code true}, with and without a sandbox. It runs only when named with {@code -Dtest}. */
class SandboxBenchmark {
    @ParameterizedTest
    @ValueSource(booleans = {false, true, false, true, false, true})
    void measureStarts(boolean enabled, @TempDir Path root) throws IOException {
        Isolation isolation = enabled ? Isolation.verifySupport(null, root, List.of()) : Isolation.DISABLED;
        Path build = Files.createDirectory(root.resolve("build"));
        ProcessSpec spec = new ProcessSpec(List.of("true"), Map.of(), build, root.resolve("output"), 1000);
        long startNs = System.nanoTime();
        SandboxPaths paths = new SandboxPaths(
                build,
                Files.createDirectory(root.resolve("data")),
                Files.createDirectory(root.resolve("logs")),
                Files.createDirectory(root.resolve("scratch")));
        try (Sandbox sandbox = isolation.openSandbox(paths, List.of(), 200)) {
            long openedNs = System.nanoTime();
            List<ProcessGroup> groups = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
                groups.add(ProcessGroup.start(sandbox.confineProcess(spec, null, null)));
            }
            assertThat(groups).allMatch(group -> group.onExit().join() == 0);
            System.out.printf(
                    "sandbox %b: open %d ms, 200 commands %d ms%n",
                    enabled, (openedNs - startNs) / 1_000_000, (System.nanoTime() - openedNs) / 1_000_000);
        }
    }
}
