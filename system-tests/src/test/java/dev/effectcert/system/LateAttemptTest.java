package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LateAttemptTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldLeaveNoHostAfterPublicationAndKeepTheVerdictBytes() throws Exception {
        Path first = directory.resolve("first");
        Path second = Files.createDirectory(directory.resolve("second"));
        // This output file cannot be written, so the execution ends after publication and releases nothing.
        Files.createDirectories(first.resolve("junit.xml/occupied"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            Set<ProcessHandle> hosts = ConcurrentHashMap.newKeySet();
            assertThatThrownBy(lab.takeOverRun(run, first, _ -> hosts.addAll(listHosts(lab)))::executeRun)
                    .hasMessageContaining("junit.xml");
            byte[] published = lab.readPublishedVerdict(run);
            assertThat(Verdict.decodeJson(published).outcome()).isEqualTo(Outcome.PASS);

            // A sealed task is stopped at once. Until then its gateway answers 410, as GatewaySealTest shows.
            assertThat(hosts).isNotEmpty();
            CommandProcess.awaitTermination(List.copyOf(hosts));

            lab.takeOverRun(run, second, _ -> {}).executeRun();
            assertThat(second.resolve("verdict.json")).hasBinaryContent(published);
        }

        // The second execution exported its evidence from the witness after the hosts had exited.
        CommandProcess.runCommand(directory, "verify second --allow-unauthenticated", 0);
    }

    private static List<ProcessHandle> listHosts(DaemonLab lab) {
        return lab.streamDescendants()
                .filter(process -> process.info().commandLine().orElse("").contains("@host.args"))
                .toList();
    }
}
