package dev.effectcert.supervisor.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncListenerTest {
    private static final int CALL_COUNT = 2000;

    /** Python's handlers lack SA_RESTART. A syncfs of no descriptor reaches the listener, and costs the machine nothing. */
    private static final String SCRIPT = """
            import ctypes, os, signal, time
            libc = ctypes.CDLL(None)
            signal.signal(signal.SIGALRM, lambda *_: None)
            for _ in range(%d):
                signal.setitimer(signal.ITIMER_REAL, 0.00002)
                libc.syncfs(-1)
            while not os.path.exists("exit"):
                time.sleep(0.01)
            """.formatted(CALL_COUNT);

    @Test
    void shouldSeeTheCallsThatASignalEnds(@TempDir Path directory) throws Exception {
        CountDownLatch remainingCalls = new CountDownLatch(CALL_COUNT);
        ProcessGroup group = ProcessGroup.start(SyncLauncher.wrapSpec(new ProcessSpec(
                List.of("/usr/bin/python3", "-c", SCRIPT), Map.of(), directory, directory.resolve("log"), 1 << 20)));
        FutureTask<Void> listener = new FutureTask<>(() -> {
            SyncListener.serveCalls(group, remainingCalls::countDown);
            return null;
        });
        Thread.ofPlatform().daemon().start(listener);

        boolean hasSeenAllCalls = remainingCalls.await(1, TimeUnit.MINUTES);
        Files.createFile(directory.resolve("exit"));

        assertThat(hasSeenAllCalls)
                .as("%d calls remain", remainingCalls.getCount())
                .isTrue();
        listener.get(1, TimeUnit.MINUTES);
    }
}
