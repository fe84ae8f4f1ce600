package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenDescriptorsTest {
    @Test
    void shouldCountTheDescriptorsOfAProcessUntilItExits() throws IOException {
        ChildProcess child = ChildProcess.start(
                List.of("sh", "-c", "exec 7</dev/null 8</dev/null; echo; kill -STOP $$"), Map.of(), Path.of("/"));
        Path directory = Path.of("/proc/" + child.pid());
        try (InputStream output = child.output()) {
            assertThat(output.read()).isEqualTo('\n');
            assertThat(OpenDescriptors.countDescriptors(directory)).isEqualTo(5);
        } finally {
            ProcessHandle.of(child.pid()).orElseThrow().destroyForcibly();
        }
        child.exitCode().join();

        assertThat(OpenDescriptors.countDescriptors(directory)).isZero();
    }
}
