package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/** Times 200 starts and 200 confirmed kills, one after another. It runs only when named with {@code -Dtest}. */
class ProcessGroupBenchmark {
    @RepeatedTest(3)
    void measureStartsAndKills(@TempDir Path directory) throws IOException {
        List<ProcessGroup> groups = new ArrayList<>();
        long startNs = System.nanoTime();
        for (int index = 0; index < 200; index++) {
            groups.add(ProcessGroup.start(new ProcessSpec(
                    List.of("sleep", "300"), Map.of(), directory, directory.resolve(index + ".log"), 1000)));
        }
        long startedNs = System.nanoTime();
        assertThat(groups).allMatch(ProcessGroup::isAlive).allMatch(ProcessGroup::kill);
        System.out.printf(
                "200 starts: %d ms; 200 kills: %d ms%n",
                (startedNs - startNs) / 1_000_000, (System.nanoTime() - startedNs) / 1_000_000);
    }
}
