package dev.effectcert.supervisor.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.effectcert.supervisor.namespace.HelperProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionWeightTest {
    private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

    static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws IOException {
            SessionWeight.raiseWeight(10);
            HelperProcess.serveRequests(_ -> Files.readString(AUTOGROUP_FILE).strip());
        }
    }

    @BeforeEach
    void requirePermission() throws IOException, InterruptedException {
        Process trial = new ProcessBuilder("setsid", "bash", "-c", "echo -1 >" + AUTOGROUP_FILE).start();
        assumeTrue(trial.waitFor() == 0, "this user cannot raise the weight of a session");
    }

    @Test
    void shouldRaiseOnlyTheSessionThatItLeads() throws IOException {
        assertThat(readAutogroup("nice", "-n", "-19", "setsid")).endsWith("nice -10");
        assertThat(readAutogroup("nice", "-n", "-19", "setsid", "bash", "-c", "\"$@\"; exit", "shell"))
                .endsWith("nice 0");
    }

    @Test
    void shouldNotRaiseAProcessWithLowPriority() throws IOException {
        assertThat(readAutogroup("nice", "-n", "5", "setsid")).endsWith("nice 0");
    }

    private static String readAutogroup(String... entryCommand) throws IOException {
        try (HelperProcess node = new HelperProcess("the node", List.of(entryCommand), Node.class, 16)) {
            return node.sendRequest("");
        }
    }
}
