package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChildListsTest {
    /** Starts two children that live until standard input ends, and then short-lived ones without a break. */
    private static final String SCRIPT = """
            exec 3<&0
            true & true &
            cat <&3 & first=$!
            true & true &
            cat <&3 & echo $first $!
            while kill -0 $first; do /bin/true & /bin/true; done
            """;

    @Test
    void shouldListEveryLastingChildWhileOthersExit() throws IOException {
        Process parent = new ProcessBuilder("bash", "-c", SCRIPT).start();
        try {
            List<Integer> lastingPids = Stream.of(
                            parent.inputReader().readLine().split(" "))
                    .map(Integer::valueOf)
                    .toList();

            for (int index = 0; index < 200; index++) {
                assertThat(ChildLists.listChildPids((int) parent.pid())).containsAll(lastingPids);
            }
            assertThat(ChildLists.scanForChildPids((int) parent.pid()))
                    .containsAll(lastingPids)
                    .doesNotContain((int) parent.pid());
        } finally {
            parent.getOutputStream().close();
        }
    }
}
