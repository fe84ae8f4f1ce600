package dev.effectcert.witness.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @Test
    void shouldLeaveTheReservedSpaceFreeAndStillDeleteARun(@TempDir Path directory) throws IOException {
        try (FileDisk disk = FileDisk.open(directory, () -> (64 << 20) + 100);
                Disk.WritableFile file = disk.openFile("run.agent0-lane0-shard0.stream")) {
            file.writeBytes(0, new byte[100]);
            assertThatThrownBy(() -> file.writeBytes(100, new byte[101])).hasMessageContaining("reserved");
            assertThat(file.getSize()).isEqualTo(100);

            assertThat(new StreamFiles(disk).deleteRun("run")).isOne();
        }
    }
}
