package dev.effectcert.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WatchdogPidReuseTest {
    /** Exits 143 if the process that reused the pid survived the watchdog, and 137 if that killed it. */
    private static final String SCRIPT = """
            exec 3> >(exec bash "$0" UNUSED_MARKER=1 9999 2>/dev/null)
            watchdog=$!
            sleep 300 3>&- & root=$!
            echo "add $root" >&3
            # More than a pipe holds, so the watchdog has read the first line afterwards.
            yes 'remove 0' | head --lines=20000 >&3
            kill $root; wait $root
            sleep 0.05
            echo $((root - 1)) >/proc/sys/kernel/ns_last_pid
            sleep 300 3>&- &
            [[ $! == "$root" ]] || { echo "pid $root was not reused"; exit 1; }
            exec 3>&-
            wait $watchdog
            kill $root; wait $root
            """;

    @Test
    void shouldSpareAProcessThatReusedThePidOfAGroup() throws Exception {
        Path watchdog = Path.of(Watchdog.class.getResource("watchdog.bash").toURI());

        Process process = new ProcessBuilder(
                        "unshare",
                        "--user",
                        "--map-root-user",
                        "--pid",
                        "--mount-proc",
                        "--kill-child",
                        "bash",
                        "-c",
                        SCRIPT,
                        watchdog.toString())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(143);
    }
}
