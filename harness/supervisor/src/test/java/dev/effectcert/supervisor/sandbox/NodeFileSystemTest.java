package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeFileSystemTest extends SandboxFixture {
    /** Prints each directory in which a file can be created. */
    private static final String WRITE_FILES = """
            for directory in "$DATA" "$LOGS" /tmp /dev/shm . .. /usr; do
              touch "$directory/effectcert-test-$TEST_ID" && echo "${directory#"${DATA%/data/*}"/}"
            done
            """;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldShareNoFileBetweenTwoNodes(boolean usesSandbox) throws Exception {
        if (usesSandbox) {
            openSandbox("{}");
        }
        String setId = "TEST_ID=" + root.getFileName() + "; ";
        String listFiles =
                setId + "ls {$DATA/../%s,$LOGS/../%<s,/tmp,/dev/shm}/effectcert-test-$TEST_ID".formatted(NODE);

        assertThat(runScript(setId + WRITE_FILES)).isEqualTo("data/process\nlogs/process\n/tmp\n/dev/shm\n");

        assertThat(runScript(listFiles)).as("the same node after a restart").hasLineCount(4);
        assertThat(runInOtherNode(listFiles)).isEmpty();
        assertThat(Path.of("/tmp/effectcert-test-" + root.getFileName())).doesNotExist();
        assertThat(root.resolve("data/process/effectcert-test-" + root.getFileName()))
                .exists();
    }

    @Test
    void shouldKeepTheBuildAndItsSiblingsReadableBelowATemporaryDirectory() throws Exception {
        Files.writeString(createDirectory("build").resolve("file"), "build ");
        Files.writeString(createDirectory("a library").resolve("file"), "library");

        assertThat(runScript("cat file ../*library/file")).isEqualTo("build library");
    }

    @Test
    void shouldAddNoMountToTheMachine() throws Exception {
        assertThat(runScript("cat /proc/self/mountinfo | grep -c $DATA")).isNotEqualTo("0\n");

        assertThat(Path.of("/proc/self/mountinfo")).content().doesNotContain(root.toString());
    }

    private String runInOtherNode(String script) throws Exception {
        startInNode("other", null, "bash", "-c", "exec 2>/dev/null; " + script)
                .onExit()
                .get();
        return Files.readString(root.resolve("output"));
    }
}
