package dev.effectcert.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ArchiveCacheTest {
    @TempDir
    Path directory;

    @Test
    void shouldShareOneLoadBetweenConcurrentRequests() throws Exception {
        ArchiveCache cache = new ArchiveCache(directory);
        FutureTask<Path> second = new FutureTask<>(() -> cache.loadArchive("key", createSource("second")));

        cache.loadArchive("key", (archive, _) -> {
            Thread thread = Thread.ofPlatform().start(second);
            await().forever().until(() -> thread.getState() == Thread.State.WAITING);
            Files.writeString(archive, "first");
        });

        assertThat(second.get()).hasContent("first");
    }

    @Test
    void shouldNotCacheAFailedLoad() throws Exception {
        ArchiveCache cache = new ArchiveCache(directory);
        assertThatThrownBy(() -> cache.loadArchive("key", (archive, _) -> {
                    Files.writeString(archive, "partial");
                    throw new IOException("unavailable");
                }))
                .hasMessage("unavailable");

        assertThat(cache.loadArchive("key", createSource("complete"))).hasContent("complete");
    }

    @Test
    void shouldEvictOnlyArchivesThatWereNotRequestedRecently() throws Exception {
        ArchiveCache cache = new ArchiveCache(directory);
        Path idle = Files.setLastModifiedTime(cache.loadArchive("idle", createSource("old")), FileTime.fromMillis(0));
        Files.setLastModifiedTime(cache.loadArchive("requested", createSource("old")), FileTime.fromMillis(0));
        Path requested = cache.loadArchive("requested", createSource("new"));

        cache.evictArchives();

        assertThat(idle).doesNotExist();
        assertThat(requested).hasContent("old");
    }

    private static ArchiveCache.Source createSource(String content) {
        return (archive, _) -> Files.writeString(archive, content);
    }
}
