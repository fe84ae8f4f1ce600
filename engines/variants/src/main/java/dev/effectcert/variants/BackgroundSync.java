package dev.effectcert.variants;

import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.Threads;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** The store replies at once, and another thread syncs its log every few milliseconds. Only a slow disk shows that defect. */
final class BackgroundSync extends StorePolicy {
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(2);

    BackgroundSync() {
        File directory = HostEnvironment.readProcessEnvironment()
                .getDataDirectory()
                .resolve("rocksdb")
                .toFile();
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                for (File log : Objects.requireNonNullElse(
                        directory.listFiles((_, name) -> name.endsWith(".log")), new File[0])) {
                    syncFile(log);
                }
                Threads.sleep(SYNC_INTERVAL);
            }
        });
    }

    @Override
    public boolean syncsLog() {
        return false;
    }

    private static void syncFile(File log) {
        try (FileInputStream input = new FileInputStream(log)) {
            input.getFD().sync();
        } catch (IOException _) {
            // RocksDB has deleted a log that it no longer needs.
        }
    }
}
