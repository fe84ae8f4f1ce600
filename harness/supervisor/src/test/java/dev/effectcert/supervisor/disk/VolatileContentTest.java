package dev.effectcert.supervisor.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolatileContentTest {
    private static final int MAX_OFFSET = 20_000;

    @Test
    void shouldSaveNoHoleOfATruncatedFile(@TempDir Path directory) throws IOException {
        VolatileContent content = new VolatileContent(directory.resolve("file"));
        content.writeBytes(0, new byte[] {1});
        content.setSize(256 << 20);
        content.syncWrites();

        content.setSize(0);

        assertThat(directory.resolve("file.undo")).hasSize(4096);
        assertThat(content.dropUnsyncedWrites()).isTrue();
        assertThat(content.getSize()).isEqualTo(256 << 20);
        assertThat(content.readBytes(0, 2)).containsExactly(1, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldAgreeWithTwoArraysUnderRandomOperations(long seed, @TempDir Path directory) throws IOException {
        Random random = new Random(seed);
        VolatileContent content = new VolatileContent(directory.resolve("file"));
        byte[] current = {};
        byte[] synced = {};
        for (int index = 0; index < 3000; index++) {
            int offset = random.nextInt(MAX_OFFSET);
            switch (random.nextInt(9)) {
                case 0 -> {
                    content.syncWrites();
                    synced = current.clone();
                }
                case 1 -> {
                    boolean isChanged = content.dropUnsyncedWrites();
                    assertThat(isChanged || Arrays.equals(current, synced)).isTrue();
                    current = synced.clone();
                }
                case 2, 3 -> {
                    content.setSize(offset);
                    current = Arrays.copyOf(current, offset);
                }
                case 5 -> {
                    int end = offset + random.nextInt(10_000);
                    content.clearRange(offset, end);
                    Arrays.fill(current, Math.min(offset, current.length), Math.min(end, current.length), (byte) 0);
                }
                case 4 -> content.closeFiles();
                default -> {
                    byte[] bytes = new byte[1 + random.nextInt(6000)];
                    random.nextBytes(bytes);
                    content.writeBytes(offset, bytes);
                    current = Arrays.copyOf(current, Math.max(current.length, offset + bytes.length));
                    System.arraycopy(bytes, 0, current, offset, bytes.length);
                }
            }
            assertThat(content.readBytes(0, Integer.MAX_VALUE))
                    .as("after operation %d", index)
                    .isEqualTo(current);
        }
        content.deleteFiles();
        assertThat(directory).isEmptyDirectory();
    }
}
