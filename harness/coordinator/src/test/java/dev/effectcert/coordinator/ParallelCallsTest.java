package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ParallelCallsTest {
    @Test
    void shouldNotCountAPauseOfTheCallerAgainstTheTarget() throws Exception {
        Process process = TestProcesses.startJvm(PausedCaller.class);

        assertThat(process.inputReader().lines()).endsWith("SUCCESS");
    }

    static final class PausedCaller {
        private PausedCaller() {}

        static void main() throws InterruptedException {
            List<Future<Integer>> futures = ParallelCalls.callTargets(
                    List.of("kill -STOP $PPID; sleep 6; kill -CONT $PPID; sleep 0.5"),
                    Duration.ofSeconds(5),
                    script -> new ProcessBuilder("sh", "-c", script).start().waitFor());
            System.out.println(futures.getFirst().state());
        }
    }
}
