package dev.effectcert.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three disks are restored from a backup that lacks a verdict, and run. Member 0's newer disk then returns. */
@Execution(ExecutionMode.CONCURRENT)
class RegistryRestoreTest {
    private static final String RUN_ID = "run-1";
    private static final byte[] VERDICT = "pass".getBytes(UTF_8);

    private ProcessCluster cluster;
    private RegistryClient client;
    private Path newerDisk;
    private long restoredEpoch;

    @BeforeEach
    void restoreCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        client = cluster.client;
        long epoch = client.acquireEpoch(client.getLease(), "coordinator").epoch();
        client.createRun(epoch, ProcessCluster.createRegistration(RUN_ID, 1));
        cluster.awaitLogged(RUN_ID, 0, 1, 2);
        for (int index = 0; index < 3; index++) {
            cluster.backUpDisk(index);
        }
        client.publishVerdict(epoch, RUN_ID, VERDICT);
        client.getDocument("last-read");
        cluster.awaitLogged("last-read", 0);
        cluster.killMembers(0, 1, 2);

        newerDisk = Files.move(cluster.getDisk(0), directory.resolve("newer"));
        for (int index = 0; index < 3; index++) {
            cluster.restoreDisk(index);
        }
        cluster.startMembers(0, 1, 2);
        restoredEpoch = client.acquireEpoch(client.getLease(), "restored").epoch();
        assertThat(client.getVerdict(RUN_ID)).isEmpty();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldTakeTheNewerDiskIfTheRestoredOnesHaveNoWriteOfTheirOwn(boolean restartsPeers) throws IOException {
        if (restartsPeers) {
            cluster.killMembers(1, 2);
        }
        startNewerDisk();
        if (restartsPeers) {
            cluster.startMembers(1, 2);
        }

        cluster.awaitLogged("verdict/", 1, 2);
        cluster.awaitState(MemberState.CURRENT, 0, 1, 2);
        cluster.killMembers(0);
        assertThat(client.getVerdict(RUN_ID)).contains(VERDICT);
    }

    @Test
    void shouldKeepBothLogsIfEachHasAWriteOfItsOwn() throws IOException {
        client.putDocument(restoredEpoch, "after-restore", 0, "");
        cluster.awaitLogged("after-restore", 1, 2);
        cluster.killMembers(1, 2);
        startNewerDisk();
        cluster.startMembers(1, 2);

        assertThat(client.getDocument("after-restore")).isPresent();
        cluster.awaitState(MemberState.DIVERGED, 0);

        // The operator chooses the newer disk.
        cluster.killMembers(1, 2);
        cluster.eraseDisk(1);
        cluster.eraseDisk(2);
        cluster.startMembers(1, 2);
        assertThat(client.getVerdict(RUN_ID)).contains(VERDICT);
    }

    private void startNewerDisk() throws IOException {
        cluster.killMembers(0);
        cluster.eraseDisk(0);
        Files.move(newerDisk, cluster.getDisk(0));
        cluster.startMembers(0);
    }
}
