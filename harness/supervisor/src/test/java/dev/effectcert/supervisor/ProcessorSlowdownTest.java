package dev.effectcert.supervisor;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorSlowdownTest {
    @Test
    void shouldShowSessionsThatCompeteForTheProcessors() throws IOException {
        List<Process> competitors = new ArrayList<>();
        try {
            for (int index = 0; index < 2 * Machine.CURRENT.getCoreCount(); index++) {
                competitors.add(new ProcessBuilder("setsid", "bash", "-c", "while kill -0 $PPID; do :; done").start());
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> ProcessorSlowdown.INSTANCE.getAsDouble() > 1.5);
        } finally {
            competitors.forEach(Process::destroyForcibly);
        }
    }
}
