package dev.effectcert.witness.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

            assertThat(new StreamFiles(disk).deleteRun("run", List.of(StreamKey.parse("run.agent0-lane0-shard0"))))
                    .isOne();
            assertThat(disk.listFiles()).containsExactly("run.deleted");
        }
    }

    @Test
    void shouldLoadEveryStreamAndDropThoseOfADeletedRun(@TempDir Path directory) throws IOException {
        try (FileDisk disk = FileDisk.open(directory)) {
            StreamFiles files = new StreamFiles(disk);
            List<StreamState> expected = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                StreamKey key = StreamKey.parse("run-" + index + ".agent0-lane0-shard0");
                HashChain chain = new HashChain(key.runId(), key.stream());
                List<Batch> batches = List.of(
                        chain.createBatch(index + 1, List.of(new byte[1 + 250 * index])),
                        chain.createCloseBatch(index + 1));
                long endOffset = batches.getLast().getEndOffset();
                files.writeBatches(key, batches);
                if (index % 3 > 0) {
                    files.writeCompletion(key, endOffset);
                }
                expected.add(new StreamState(key, index + 1, false, List.of(new ByteRange(0, endOffset))));
            }
            // A crash has interrupted this deletion after its tombstone.
            assertThat(files.deleteRun(expected.removeLast().key().runId(), List.of()))
                    .isZero();

            assertThat(files.loadInventory().streams()).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(disk.listFiles())
                    .filteredOn(name -> name.startsWith("run-39."))
                    .containsExactly("run-39.deleted");
            assertThat(disk.listFiles())
                    .filteredOn(name -> name.endsWith(".complete"))
                    .hasSize(26);
        }
    }
}
